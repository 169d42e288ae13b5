package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

const (
	defaultBatches, defaultBatchEvents = 32, 100
	maxBatches                         = 1000
	// memberBufferBytes is what each node may send a member ahead of its caller.
	memberBufferBytes = 128 << 10
)

var (
	errNoMember     = status.Error(codes.NotFound, "this node has no such member: its Consume call has ended, or is at another node")
	errSilentMember = status.Error(codes.NotFound, "no Acknowledge has come for a whole TTL, so the member has ended")
	errNoRoom       = status.Error(codes.ResourceExhausted, "the token has no room on this node for another member, or for its events")
	errCannotRenew  = status.Error(codes.Unavailable, "this node can't renew the member's lease: call another")
	errLeft         = errors.New("the member has left")
)

// A member is a group's, on behalf of one call of Consume. The gateway renews its lease for as
// long as the caller is heard from, and tells the caller how long it may rely on that.
type member struct {
	*client.Member
	ttl time.Duration
	end context.CancelCauseFunc
	// room has a token for each batch in batches.
	room chan struct{}

	mu      sync.Mutex
	batches map[uint64]*client.Batch
	silence *time.Timer
}

// Consume implements api.TidelineServer.
func (g *Gateway) Consume(r *api.ConsumeRequest, stream api.Tideline_ConsumeServer) error {
	asked := countFrom(r.From, askedAt(time.Now(), r.WaitedMs), r.AskedUnixMs)
	return g.follow(stream.Context(), func(ctx context.Context, t *tenant) error {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		m, err := join(ctx, t.client, r, asked, end)
		if err != nil {
			return forbidden(err)
		}
		name := r.Group + "#" + m.Name()
		t.members.Store(name, m)
		defer t.members.Delete(name)
		err = m.relay(ctx, int(cmp.Or(r.MaxEvents, defaultBatchEvents)), func(b *api.Batch) error {
			b.Member, b.Node, b.Generation = memberAt(name, g.addr), g.addr, m.Generation()
			return stream.Send(b)
		})
		return m.finish(cmp.Or(context.Cause(ctx), forbidden(err)))
	})
}

func join(ctx context.Context, c *client.Client, r *api.ConsumeRequest, asked time.Time, end context.CancelCauseFunc) (*member, error) {
	start, startErr := client.ParseStartAsOf(cmp.Or(r.From, "oldest"), asked)
	cluster, err := c.Cluster(ctx)
	switch err := cmp.Or(startErr, err); {
	case err != nil:
		return nil, err
	case r.Streams == nil:
		return nil, errNoStreams
	case r.MaxBatches > maxBatches || r.MaxEvents > api.MaxBatchEvents:
		return nil, badRequest("max_batches and max_events may be 1000 at most")
	}
	buffers := guard.PassOf(ctx).NewReservation(guard.Watches, func() { end(errNoRoom) })
	windows, held := memberBufferBytes*len(cluster.Nodes), 0
	if context.AfterFunc(ctx, buffers.Close); !buffers.Take(windows) {
		return nil, errNoRoom
	}
	meter := request.MeterFunc(func(change int) { // A window admits a whole event, however large.
		before := max(held, windows)
		if held += change; max(held, windows) != before && !buffers.Resize(max(held, windows)) {
			end(errNoRoom)
		}
	})
	m := &member{
		ttl: cmp.Or(duration(r.TtlMs), client.DefaultTTL), end: end,
		room: make(chan struct{}, cmp.Or(r.MaxBatches, defaultBatches)), batches: map[uint64]*client.Batch{},
	}
	options := client.ConsumeOptions{Start: start, ParkAfter: int(r.ParkAfter), Generation: r.Generation, Name: "caller", TTL: m.ttl, BufferBytes: memberBufferBytes}
	if m.Member, err = client.OnBehalfOf(c, request.Origin{Meter: meter}).Join(ctx, r.Group, *r.Streams, options); err != nil {
		return nil, err
	}
	m.silence = time.AfterFunc(host.Padded(m.ttl), func() { m.leave(errSilentMember) })
	return m, nil
}

// relay sends batches until ctx or the member ends.
func (m *member) relay(ctx context.Context, maxEvents int, send func(*api.Batch) error) error {
	for id, next := uint64(1), new(api.Batch); ; id++ {
		if m.LeaseStatus().State == client.AtRisk {
			return errCannotRenew
		}
		if err := send(next); err != nil {
			return err
		}
		pulse, cancel := context.WithTimeout(ctx, min(api.ProgressInterval, m.ttl/4))
		b, err := m.take(pulse, id, maxEvents)
		if cancel(); err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return err
		}
		if next = new(api.Batch); b != nil {
			next.Id, next.Failures, next.WasParked = id, uint32(b.Failures), b.WasParked
			for _, e := range b.Events {
				next.Events = append(next.Events, fromEvent(e, e.Cursor()))
			}
		}
	}
}

func (m *member) take(ctx context.Context, id uint64, maxEvents int) (*client.Batch, error) {
	select {
	case m.room <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	b, err := m.Next(ctx, maxEvents)
	if err != nil {
		<-m.room
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.batches == nil {
		b.Release(0)
		return nil, context.Cause(ctx)
	}
	m.batches[id] = b
	return b, nil
}

// leave is for a caller that is known to have stopped work. It doesn't wait for the call, which may be stuck in sending.
// The channel is closed once the leave has ended. That can take the client's whole timeout, so a
// handler must also wait for its own context, or it would outlast its deadline and hold up the node's exit.
func (m *member) leave(why error) <-chan struct{} {
	m.end(why)
	m.mu.Lock()
	for _, b := range m.batches {
		b.Release(0)
	}
	m.batches = nil
	m.mu.Unlock()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = m.Leave(context.Background()) // If that fails, the lease expires.
	}()
	return ended
}

// finish ends the call. Unless the member is leaving, its caller may still be at work, and so its lease must run out.
func (m *member) finish(why error) error {
	m.silence.Stop()
	switch why {
	case errLeft:
		return nil
	case errSilentMember:
	default:
		m.Abandon()
	}
	return why
}

// Acknowledge implements api.TidelineServer.
func (g *Gateway) Acknowledge(ctx context.Context, r *api.AcknowledgeRequest) (*api.AcknowledgeResponse, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (*api.AcknowledgeResponse, error) {
		var addr string
		if r.Member, addr = splitMember(r.Member); addr != "" && addr != g.addr {
			return g.passOn(ctx, t, addr, r)
		}
		found, _ := t.members.Load(r.Member)
		m, _ := found.(*member)
		if m == nil || !m.acknowledge(r) {
			return nil, errNoMember
		}
		if r.Leave {
			select {
			case <-m.leave(errLeft):
				return new(api.AcknowledgeResponse), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		lease := m.LeaseStatus()
		if lease.State == client.Ended {
			return nil, errNoMember
		}
		return &api.AcknowledgeResponse{ValidMs: uint32(max(time.Until(lease.Until).Milliseconds(), 0))}, nil
	})
}

// acknowledge reports whether the caller has been heard from in time.
func (m *member) acknowledge(r *api.AcknowledgeRequest) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.batches == nil || !m.silence.Stop() {
		return false
	}
	m.silence.Reset(host.Padded(m.ttl))
	settle := func(id uint64, how func(*client.Batch)) {
		if b := m.batches[id]; b != nil {
			how(b)
			delete(m.batches, id)
			<-m.room
		}
	}
	for _, f := range r.Failures {
		if f.Interrupted {
			settle(f.Id, func(b *client.Batch) { b.Release(int(f.Handled)) })
		} else {
			settle(f.Id, func(b *client.Batch) { b.Fail(int(f.Handled), errors.New(f.Error)) })
		}
	}
	for _, id := range r.Ids {
		settle(id, (*client.Batch).Ack)
	}
	return true
}
