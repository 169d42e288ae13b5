package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim/check"
)

func command(operation string, args interface{ MarshalVT() ([]byte, error) }) *api.Command {
	encoded, _ := args.MarshalVT() // It can't fail.
	return &api.Command{Operation: operation, Args: encoded}
}

// DefineGroup creates, resets, changes or deletes a group, and waits for that. It sets g's generation.
func (cl *Client) DefineGroup(operation string, g *api.GroupDefinition) *api.GroupDefinition {
	cl.cluster.t.Helper()
	cl.TryToDefineGroup(operation, g).Must()
	return g
}

// TryToDefineGroup is DefineGroup for a caller that judges the outcome itself.
func (cl *Client) TryToDefineGroup(operation string, g *api.GroupDefinition) *Op {
	cl.cluster.t.Helper()
	op := cl.Write(&api.Write{Name: g.Name, Command: command(operation, g)}).Wait()
	if op.Err == nil && operation != api.OpUpdateGroup {
		g.Generation = op.Response.Offset + 1
	}
	return op
}

func refTo(g *api.GroupDefinition) *api.GroupRef {
	return &api.GroupRef{Generation: g.Generation, Streams: g.Streams}
}

// Unpark has a group's parked events in a shard retried or discarded.
func (cl *Client) Unpark(operation string, g *api.GroupDefinition, shard record.ShardID) *Op {
	w := &api.Write{Name: g.Name, Command: command(operation, refTo(g))}
	cl.cluster.checker.Called(cl.number, w)
	return cl.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return cl.session.WriteTo(uint32(shard), w, deadline, done)
	}, nil)
}

// Lag waits for a group's lag in all shards.
func (cl *Client) Lag(g *api.GroupDefinition) *api.GroupLag {
	cl.cluster.t.Helper()
	return cl.lag(g, refTo(g))
}

// FixStart has every shard begin a group that has just been defined, as the Go client does.
func (cl *Client) FixStart(g *api.GroupDefinition) {
	cl.cluster.t.Helper()
	ref := refTo(g)
	ref.FixesStart = true
	cl.lag(g, ref)
}

func (cl *Client) lag(g *api.GroupDefinition, ref *api.GroupRef) *api.GroupLag {
	cl.cluster.t.Helper()
	sum := new(api.GroupLag)
	for shard := range record.ShardID(cl.session.Shards()) {
		lag, lookup := new(api.GroupLag), &api.Lookup{Filter: &api.Filter{Name: g.Name}, Command: command(api.OpGroupLag, ref)}
		if err := lag.UnmarshalVT(cl.LookupWith(shard, lookup).Must().Response.Result); err != nil {
			cl.cluster.Failf("the lag is garbled: %v", err)
		}
		sum.Add(lag)
	}
	return sum
}

// AwaitConsumed waits until a group's committed progress has passed all of its events.
func (c *Cluster) AwaitConsumed(g *api.GroupDefinition) {
	c.t.Helper()
	c.Await("the group "+g.Name, func() error {
		if task := c.checker.Unconsumed(g.Name, g.Generation); task != "" {
			return errors.New("it has yet to " + task)
		}
		return nil
	})
}

// A Consumer is a process that is a member of a group, and joins again whenever its lease ends.
type Consumer struct {
	// Handle says how long a batch takes, and how many of its events succeed. The next then fails.
	// By default all succeed in a millisecond.
	Handle func(*clientcore.Batch) (took time.Duration, succeeded int)
	// RetryAfter is the pause that its failures ask for, or 0.
	RetryAfter time.Duration
	// These count from the next time that it joins, or takes a batch.
	TTL                           time.Duration
	Window, Concurrency, MaxBatch int
	Budget                        int
	// Mute has it say nothing of its free slots, like a member of release 0.4.0.
	Mute bool
	// Handled has the events that have succeeded, in order, and Gaps counts the notices.
	Handled []*api.Entry
	// Leaves counts those that have ended.
	Leaves int
	Gaps   int
	// Err is why it has stopped for good, unless it was told to.
	Err error

	client  *Client
	group   *api.GroupDefinition
	current *membership // nil while it is no member
	// life rises when it is told to stop, which makes its work in hand void.
	life    int
	running bool
}

// A membership is one incarnation of a Consumer.
type membership struct {
	*clientcore.Member
	lease   *Lease
	checker *check.Member
	killed  bool
	in      *api.Instance
	ref     *api.GroupRef
	// inHand has the batches that are being handled, and done those that have been.
	inHand, done []*task
	// resuming is set while it takes no batches, since another session is about to take it over.
	resuming bool
}

// A task is a batch, and what it takes to adopt that.
type task struct {
	*clientcore.Batch
	receipt   *api.Receipt
	takenAt   time.Duration
	succeeded int
	// why is the failure of the next event, if there is one.
	why error
}

// NewConsumer returns a consumer that has yet to Start.
func (cl *Client) NewConsumer(g *api.GroupDefinition) *Consumer {
	return &Consumer{
		client: cl, group: g, TTL: 2 * time.Second, Window: 1 << 20, Budget: 256 << 20, Concurrency: 8, MaxBatch: 1,
		Handle: func(b *clientcore.Batch) (time.Duration, int) { return time.Millisecond, len(b.Entries) },
	}
}

// Start has it join, unless it is running. It doesn't wait.
func (k *Consumer) Start() {
	if !k.running {
		k.running = true
		k.join(k.life)
	}
}

// IsMember reports whether it is registered, as far as it knows.
func (k *Consumer) IsMember() bool { return k.current != nil }

func (k *Consumer) join(life int) {
	if life != k.life {
		return
	}
	cl, ref := k.client, refTo(k.group)
	in := &api.Instance{
		Service: api.MembersOf(k.group.Name), Instance: cl.Unique(), TtlMs: uint32(k.TTL.Milliseconds()), LingerMs: new(uint32(0)),
		Meta: map[string]string{api.GenerationKey: fmt.Sprint(ref.Generation)},
	}
	cl.Write(&api.Write{Name: in.Service, Register: in}).Then = func(op *Op) {
		if op.Err != nil || life != k.life {
			cl.after(100*time.Millisecond, func() { k.join(life) })
			return
		}
		ref.Incarnation = op.Renewal().Incarnation
		m := &membership{lease: cl.Keep(op), checker: cl.cluster.checker.Member(k.group.Name, ref), in: in, ref: ref}
		k.current = m
		k.seat(m)
	}
}

func (k *Consumer) seat(m *membership) {
	cl := k.client
	poke := func() { cl.after(0, func() { k.work(m) }) }
	config := clientcore.MemberConfig{Group: k.group.Name, Ref: m.ref, Lease: m.lease.lease, Window: k.Window, Budget: k.Budget}
	m.Member, m.lease.onChange = cl.session.Join(config, poke), poke
	poke()
}

// Resume has a new core take the member over, as another gateway would, with nothing but its receipts.
// The old one is told nothing, and goes on answering for the member until the nodes refuse it.
func (k *Consumer) Resume() {
	if m := k.current; m != nil && !m.resuming {
		m.resuming = true
		m.checker.Upset(k.client.cluster.Now() + recovery)
		k.raiseTerm(m, m.ref.Term+1)
	}
}

func (k *Consumer) raiseTerm(m *membership, term uint64) {
	in := proto.CloneOf(m.in)
	in.Incarnation = m.ref.Incarnation
	in.Meta[api.TermKey] = fmt.Sprint(term)
	k.client.Write(clientcore.Replacing(&api.Write{Name: in.Service, Update: in})).Then = func(op *Op) {
		switch {
		case m != k.current:
		case errors.Is(op.Err, clientcore.ErrNoLease):
			m.resuming = false
			m.End(op.Err)
			k.work(m)
		case op.Err != nil:
			k.client.after(100*time.Millisecond, func() { k.raiseTerm(m, term+1) })
		default:
			k.takeOver(m, term)
		}
	}
}

func (k *Consumer) takeOver(m *membership, term uint64) {
	m.resuming = false
	m.ref = proto.CloneOf(m.ref)
	m.ref.Term = term
	k.seat(m)
	for _, t := range m.done {
		m.AdoptDone(t.receipt, t.succeeded, t.why)
	}
	for _, t := range m.inHand {
		if b := m.Adopt(t.receipt, k.client.cluster.Now()-t.takenAt); b != nil {
			t.Batch = b
		} else {
			m.End(clientcore.ErrNoLease)
		}
	}
}

func (k *Consumer) work(m *membership) {
	if m != k.current || m.resuming {
		return
	}
	if m.lease.Status.State == clientcore.Ended {
		m.End(m.lease.Status.Err)
	}
	if err := m.Err(); err != nil {
		m.checker.Upset(never)
		m.lease.Abandon()
		if k.current = nil; errors.Is(err, clientcore.ErrNoLease) {
			k.join(k.life)
		} else {
			k.Err, k.running = err, false
		}
	}
	for len(m.inHand) < k.Concurrency {
		b := m.Take(k.MaxBatch)
		if b == nil {
			break
		}
		m.checker.Took(b.Kind, record.ShardID(b.Shard), b.Entries)
		m.checker.Began(b.Kind, record.ShardID(b.Shard), b.Entries[0], b.Failures)
		t := &task{Batch: b, receipt: m.Receipt(b), takenAt: k.client.cluster.Now()}
		m.inHand = append(m.inHand, t)
		var took time.Duration
		took, t.succeeded = k.Handle(b)
		k.client.after(took, func() { k.finish(m, t, b) })
	}
	if !k.Mute {
		m.SetFree(k.Concurrency - len(m.inHand))
	}
}

var errPoison = errors.New("the handler has failed")

// finish ends a task, which began as the batch b.
func (k *Consumer) finish(m *membership, t *task, b *clientcore.Batch) {
	if m.killed {
		m.checker.Finished(b.Kind, record.ShardID(b.Shard), b.Entries, 0, false)
		return
	}
	if m.resuming && m == k.current { // There is nobody to tell yet.
		k.client.after(10*time.Millisecond, func() { k.finish(m, t, b) })
		return
	}
	m.checker.Finished(b.Kind, record.ShardID(b.Shard), b.Entries, t.succeeded, true)
	if t.succeeded < len(b.Entries) && k.client.cluster.Map().ClusterVersion() >= api.ClusterVersion4 {
		m.checker.Failed(b.Kind, record.ShardID(b.Shard), b.Entries[t.succeeded], k.RetryAfter)
	}
	if b.Kind == api.Run_GAP {
		k.Gaps += t.succeeded
	} else {
		k.Handled = append(k.Handled, b.Entries[:t.succeeded]...)
	}
	m.inHand = slices.DeleteFunc(m.inHand, func(other *task) bool { return other == t })
	m.keepReceipt(t)
	if t.why = errPoison; k.RetryAfter > 0 {
		t.why = &clientcore.RetryError{After: k.RetryAfter, Err: errPoison}
	}
	m.Done(t.Batch, t.succeeded, t.why)
	k.work(m)
}

// keepReceipt keeps the last of each stream, up to a bound.
func (m *membership) keepReceipt(t *task) {
	const most = 256
	m.done = slices.DeleteFunc(m.done, func(old *task) bool { return old.receipt.Stream == t.receipt.Stream })
	m.done = append(m.done[max(len(m.done)-most, 0):], t)
}

func (k *Consumer) stop() (m *membership) {
	if k.current != nil {
		k.current.checker.Upset(never)
	}
	m, k.current, k.running = k.current, nil, false
	k.life++
	return m
}

// Leave has it finish what it has in hand, and then deregister.
func (k *Consumer) Leave() {
	if m, cl := k.stop(), k.client; m != nil {
		cl.after(0, func() {
			began := cl.cluster.Now()
			m.Leave(func() {
				const drift = 100 * time.Millisecond
				if errors.Is(m.Err(), clientcore.ErrClosed) && !m.resuming && cl.cluster.Now()-began < timing.LongestLeave-drift {
					m.checker.Left()
				}
				k.Leaves++
				m.lease.Abandon()
				cl.Deregister(m.lease.Registration)
			})
		})
	}
}

// Drain has it begin no more batches, and stay a member.
func (k *Consumer) Drain() {
	if m := k.current; m != nil {
		k.client.after(0, func() {
			m.Drain()
			m.checker.Drained()
		})
	}
}

// Kill ends it without a word.
func (k *Consumer) Kill() {
	if m := k.stop(); m != nil {
		m.killed = true
		m.End(clientcore.ErrClosed)
		m.lease.Abandon()
	}
}

// Remembered returns how many streams its membership keeps in memory.
func (k *Consumer) Remembered() int { return k.current.Remembered() }
