package sim

import (
	"errors"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim/check"
)

// An Op is an operation that a Client has started. Its Result is set once it is Done.
type Op struct {
	clientcore.Result
	Done bool
	// Then, if set, is called when it is done.
	Then func(*Op)

	client *Client
	write  *api.Write
}

// Wait runs until the operation is done.
func (op *Op) Wait() *Op {
	op.client.cluster.t.Helper()
	op.client.cluster.RunUntil(op.client.Timeout+Patience, func() bool { return op.Done })
	return op
}

// Must waits, and fails the test unless the operation succeeded.
func (op *Op) Must() *Op {
	c := op.client.cluster
	c.t.Helper()
	if op.Wait().Err != nil {
		c.Failf("%v failed: %v\n%s", op.client, op.Err, c.Describe())
	}
	return op
}

// overdue is how long after its deadline an operation counts as hanging.
const overdue = 100 * time.Millisecond

// start calls begin with a deadline and a callback. check sees the result first.
func (cl *Client) start(begin func(time.Duration, func(clientcore.Result)) clientcore.Op, check func(clientcore.Result)) *Op {
	op, c := &Op{client: cl}, cl.cluster
	begin(cl.now()+cl.Timeout, func(r clientcore.Result) {
		if op.Done {
			c.Failf("%v finished an operation twice", cl)
		}
		if r.Err != nil {
			c.Tracef("%v gives up: %v", cl, r.Err)
		}
		op.Result, op.Done = r, true
		if check != nil {
			check(r)
		}
		if op.Then != nil {
			op.Then(op)
		}
	})
	cl.rearm()
	c.After(cl.Timeout+overdue, op.requireDone)
	return op
}

// requireDone fails the test if the operation hangs. A client that is or was just frozen is checked again later.
func (op *Op) requireDone() {
	switch cl, c := op.client, op.client.cluster; {
	case op.Done:
	case cl.frozen || c.Now() <= cl.thawedAt+overdue:
		c.After(overdue, op.requireDone)
	default:
		c.Failf("P4: an operation of %v hangs past its deadline", cl)
	}
}

// Write starts any write. Unless w says what it replaces, it is sent as the Go client would
// send it or, through a gateway, as a gRPC caller's would be. The session numbers it.
func (cl *Client) Write(w *api.Write) *Op {
	says := w.Revision != nil || w.IfAbsent
	creates := w.Cursor != nil && w.Revision != nil && *w.Revision == 0
	if creates || w.FenceChange.GetRemove() || !says && (w.Register != nil || (!cl.gateway && (w.Update != nil || w.Cursor != nil))) {
		clientcore.Replacing(w)
	}
	return cl.WriteAsIs(w)
}

// WriteAsIs is Write for a client that adds nothing.
func (cl *Client) WriteAsIs(w *api.Write) *Op {
	c := cl.cluster
	call := c.checker.Called(cl.number, w)
	if w.ChangesTimer() {
		c.checker.TimerCalled(w, c.clocks)
	}
	op := cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		op := cl.session.Write(w, deadline, done)
		clientcore.ShedAfter(op, cl.ShedAfter)
		return op
	}, func(r clientcore.Result) { c.judge(call, r) })
	op.write = w
	return op
}

// judge shows the checker what the caller of a write was told.
func (c *Cluster) judge(call *check.Call, r clientcore.Result) {
	if limit := r.Response.GetLimit(); limit != api.Response_NO_LIMIT {
		c.checker.OverLimit(call, limit)
	}
	switch refused := errors.Is(r.Err, clientcore.ErrRefused); {
	case r.Err == nil:
		call.Acknowledged(r.Response)
	case refused == errors.Is(r.Err, clientcore.ErrOutcomeUnknown):
		c.Failf("P1: %q must be either refused or of unknown outcome", r.Err)
	case refused:
		call.Refused(r.Response)
	}
}

func bytesOf(events []string) [][]byte {
	payloads := make([][]byte, len(events))
	for i, event := range events {
		payloads[i] = []byte(event)
	}
	return payloads
}

// Append starts an append of one event, or of a batch.
func (cl *Client) Append(stream string, events ...string) *Op {
	return cl.Write(&api.Write{Name: stream, Events: bytesOf(events)})
}

// AppendIf starts an append that wants the stream's last event to be at next-1.
func (cl *Client) AppendIf(stream string, next uint64, events ...string) *Op {
	return cl.Write(&api.Write{Name: stream, Events: bytesOf(events), IfNext: &next})
}

// Register starts a registration. Nothing renews it until it is passed to Keep or Renew.
func (cl *Client) Register(service, instance string, ttl time.Duration) *Op {
	return cl.Write(&api.Write{Name: service, Register: &api.Instance{
		Service: service, Instance: instance, Endpoint: cl.Unique(), TtlMs: uint32(ttl.Milliseconds()),
	}})
}

// Renewal names the incarnation that an acknowledged registration began.
func (op *Op) Renewal() *api.Renew {
	in := op.write.Register
	return &api.Renew{Service: in.Service, Instance: in.Instance, Incarnation: op.Response.Offset + 1}
}

func (op *Op) instance() *api.Instance {
	r := op.Renewal()
	return &api.Instance{Service: r.Service, Instance: r.Instance, Incarnation: r.Incarnation}
}

// Update starts a change of a registration's endpoint.
func (cl *Client) Update(registration *Op) *Op { return cl.Write(cl.NewUpdate(registration)) }

// NewUpdate returns the write that Update starts.
func (cl *Client) NewUpdate(registration *Op) *api.Write {
	in := registration.instance()
	in.Endpoint = cl.Unique()
	return &api.Write{Name: in.Service, Update: in}
}

// CursorAt returns a cursor that a node can compare with others.
func CursorAt(shard uint32, next uint64) []byte {
	return []byte(place.Place{First: shard, Next: []uint64{next}}.String())
}

// Deregister starts the end of a registration.
func (cl *Client) Deregister(registration *Op) *Op {
	in := registration.instance()
	return cl.Write(&api.Write{Name: in.Service, Deregister: in})
}

// Renew starts one renewal of a registration.
func (cl *Client) Renew(registration *Op) *Op {
	return cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return cl.session.Renew(registration.Renewal(), deadline, done)
	}, nil)
}

// Lookup starts a look-up in one shard. A maxStaleness of 0 is linearizable.
func (cl *Client) Lookup(shard record.ShardID, filter *api.Filter, maxStaleness time.Duration) *Op {
	return cl.LookupWith(shard, &api.Lookup{Filter: filter, MaxStalenessUs: uint64(maxStaleness.Microseconds())})
}

// LookupWith starts any look-up in one shard.
func (cl *Client) LookupWith(shard record.ShardID, lookup *api.Lookup) *Op {
	return cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return cl.session.Lookup(uint32(shard), lookup, deadline, done)
	}, func(r clientcore.Result) {
		if r.Err == nil {
			cl.cluster.checker.Listed(shard, lookup, r.Response)
		}
	})
}

// Scan starts a read of one page.
func (cl *Client) Scan(shard record.ShardID, scan *api.Scan) *Op {
	return cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return cl.session.Scan(uint32(shard), scan, deadline, done)
	}, nil)
}

// Admin starts an operator's request to one node.
func (cl *Client) Admin(n *Node, admin *api.Admin) *Op {
	return cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return cl.session.Admin(n.Addr, admin, deadline, done)
	}, nil)
}

// Stream returns the filter for a stream's events.
func Stream(name string) *api.Filter { return &api.Filter{Kind: api.Filter_STREAM, Name: name} }

// Service returns the filter for a service's instances.
func Service(name string) *api.Filter { return &api.Filter{Kind: api.Filter_SERVICE, Name: name} }

// Read waits for the payloads of all of a stream's retained events.
func (cl *Client) Read(stream string) []string {
	cl.cluster.t.Helper()
	var events []string
	for _, e := range cl.ReadAll(cl.cluster.ShardOf(stream), Stream(stream)) {
		events = append(events, string(e.Data))
	}
	return events
}

// ReadAll waits for all the retained entries of a shard that a filter picks.
func (cl *Client) ReadAll(shard record.ShardID, filter *api.Filter) []*api.Entry {
	cl.cluster.t.Helper()
	var entries []*api.Entry
	for scan := (&api.Scan{Filter: filter}); ; {
		op := cl.Scan(shard, scan).Wait()
		if errors.Is(op.Err, clientcore.ErrTrimmed) {
			return cl.ReadAll(shard, filter)
		}
		r := op.Must().Response
		if entries = append(entries, r.Entries...); r.Next >= r.End {
			return entries
		}
		scan = &api.Scan{Filter: filter, From: &r.Next, To: &r.End}
	}
}

// Discover waits for the names of a service's instances that have not ended, heard or not, linearizably.
func (cl *Client) Discover(service string) []string {
	cl.cluster.t.Helper()
	return cl.list(&api.Lookup{Filter: Service(service), IncludeUnheard: true})
}

// Offered waits for the names of the instances that a service's callers are given, linearizably.
func (cl *Client) Offered(service string) []string {
	cl.cluster.t.Helper()
	return cl.list(&api.Lookup{Filter: Service(service)})
}

func (cl *Client) list(lookup *api.Lookup) []string {
	c := cl.cluster
	c.t.Helper()
	var names []string
	for _, encoded := range cl.LookupWith(c.ShardOf(lookup.Filter.Name), lookup).Must().Response.Snapshot {
		var list api.Instances
		if err := list.UnmarshalVT(encoded); err != nil {
			c.Failf("decode a snapshot: %v", err)
		}
		for _, in := range list.Instances {
			names = append(names, in.Instance)
		}
	}
	return names
}
