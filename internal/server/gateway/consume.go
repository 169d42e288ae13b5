package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	// termShift puts a member's term in the high bits of its batches' ids, so that those of two calls differ.
	termShift = 40
)

var (
	errNoMember     = status.Error(codes.NotFound, "this node has no such member: its Consume call has ended, or is at another node")
	errSilentMember = status.Error(codes.NotFound, "no Acknowledge has come for a whole TTL, so the member has ended")
	errNoRoom       = status.Error(codes.ResourceExhausted, "the token has no room on this node for another member, or for its events")
	errCannotRenew  = status.Error(codes.Unavailable, "this node can't renew the member's lease: call another")
	errResumed      = status.Error(codes.NotFound, "the member has been resumed by a later call")
	errLeft         = errors.New("the member has left")
)

// A member is a group's, on behalf of one call of Consume. The gateway renews its lease for as
// long as the caller is heard from, and tells the caller how long it may rely on that.
type member struct {
	*client.Member
	limits limits
	ttl    time.Duration
	term   uint64
	end    context.CancelCauseFunc
	// room has a token for each batch in batches, but for excess of them.
	room chan struct{}

	mu      sync.Mutex
	batches map[uint64]*client.Batch
	excess  int
	size    batchSize
	// sent has each batch of this call that has had no acknowledgement.
	sent    map[uint64]sentBatch
	silence *time.Timer
	// mayWork is set once the caller may have begun some batch: it has acknowledged, or has come from another call.
	mayWork bool
}

// Consume implements api.TidelineServer.
func (g *Gateway) Consume(r *api.ConsumeRequest, stream api.Tideline_ConsumeServer) error {
	asked := countFrom(r.From, askedAt(time.Now(), r.WaitedMs), r.AskedUnixMs)
	return g.follow(stream.Context(), func(ctx context.Context, t *tenant) error {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		if r.Resume != nil && g.ClusterVersion() < api.ClusterVersion4 {
			return errCannotResume
		}
		m, err := join(ctx, t.client, r, asked, end)
		if err != nil {
			return forbidden(err)
		}
		name := r.Group + "#" + m.Name()
		defer t.members.CompareAndDelete(name, m)
		if !t.seat(name, m) {
			return m.finish(errResumed)
		}
		err = m.relay(ctx, func(b *api.Batch) error {
			b.Member, b.Node, b.Generation = memberAt(name, g.addr), g.addr, m.Generation()
			b.Resumable = g.ClusterVersion() >= api.ClusterVersion4
			return stream.Send(b)
		})
		return m.finish(cmp.Or(context.Cause(ctx), forbidden(err)))
	})
}

// seat lists a member under its name, in place of any of an earlier term. It reports false if there is a later one.
func (t *tenant) seat(name string, m *member) bool {
	for {
		found, taken := t.members.LoadOrStore(name, m)
		if !taken {
			return true
		}
		other := found.(*member)
		if other.term > m.term {
			return false
		}
		other.end(errResumed)
		t.members.CompareAndDelete(name, other)
	}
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
		limits: limits{batches: r.MaxBatches, events: r.MaxEvents, bytes: r.MaxBytes}, term: r.Resume.GetTerm(), end: end, mayWork: r.Resume != nil,
		batches: map[uint64]*client.Batch{}, sent: map[uint64]sentBatch{},
	}
	c = client.OnBehalfOf(c, request.Origin{Meter: meter})
	if r.Resume != nil {
		err = m.resume(ctx, c, r)
	} else {
		o := client.Resumable(m.configure(cmp.Or(duration(r.TtlMs), client.DefaultTTL)), m.limits.meta())
		o.Start, o.ParkAfter, o.Generation = start, int(r.ParkAfter), r.Generation
		m.Member, err = c.Join(ctx, r.Group, *r.Streams, o)
	}
	if err != nil {
		return nil, err
	}
	m.silence = time.AfterFunc(host.Padded(m.ttl), m.dismiss)
	return m, nil
}

// configure applies a TTL and the member's limits, and returns them as options.
func (m *member) configure(ttl time.Duration) client.ConsumeOptions {
	m.ttl, m.room = ttl, make(chan struct{}, cmp.Or(m.limits.batches, defaultBatches))
	return client.ConsumeOptions{
		Name: "caller", TTL: ttl, BufferBytes: memberBufferBytes, MaxBytesInHand: int(min(m.limits.bytes, math.MaxInt/2)), Concurrency: cap(m.room),
	}
}

// relay sends batches until ctx or the member ends.
func (m *member) relay(ctx context.Context, send func(*api.Batch) error) error {
	var b *client.Batch
	for id, next := m.term<<termShift+1, new(api.Batch); ; id++ {
		if m.LeaseStatus().State == client.AtRisk {
			return errCannotRenew
		}
		if err := send(next); err != nil {
			return err
		}
		if b != nil {
			client.Relayed(b)
		}
		pulse, cancel := context.WithTimeout(ctx, min(api.ProgressInterval, m.ttl/4))
		var err error
		b, next, err = m.take(pulse, id)
		if cancel(); err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return err
		}
	}
}

func fromBatch(b *client.Batch, id uint64) *api.Batch {
	batch := &api.Batch{Id: id, Failures: uint32(b.Failures), WasParked: b.WasParked}
	for _, e := range b.Events {
		batch.Events = append(batch.Events, fromEvent(e, e.Cursor()))
	}
	receipt := client.ReceiptOf(b)
	receipt.Id = id
	batch.Receipt, _ = receipt.MarshalVT() // It can't fail.
	return batch
}

// take waits for a batch, and returns it with its message. That is a pulse if there is none.
func (m *member) take(ctx context.Context, id uint64) (*client.Batch, *api.Batch, error) {
	select {
	case m.room <- struct{}{}:
	case <-ctx.Done():
		return nil, new(api.Batch), ctx.Err()
	}
	m.mu.Lock()
	most := m.size.within(int(cmp.Or(m.limits.events, defaultBatchEvents)))
	m.mu.Unlock()
	b, err := m.Next(ctx, most)
	if err != nil {
		<-m.room
		return nil, new(api.Batch), err
	}
	message := fromBatch(b, id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.batches == nil {
		b.Release(0)
		return nil, new(api.Batch), context.Cause(ctx)
	}
	m.batches[id], m.sent[id] = b, sentBatch{len(b.Events), time.Now()}
	return b, message, nil
}

// leave is for a caller that has said that it has stopped work. It doesn't wait for the call, which may be stuck in sending.
// The channel is closed once the leave has ended. That can take the client's whole timeout, so a
// handler must also wait for its own context, or it would outlast its deadline and hold up the node's exit.
func (m *member) leave() <-chan struct{} {
	m.end(errLeft)
	m.Drain()
	for _, b := range m.close() {
		b.Release(0)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = client.LeaveUnlessResumed(context.Background(), m.Member) // If that fails, the lease expires or is another node's.
	}()
	return ended
}

// dismiss is for a caller that has fallen silent. It releases no batch, since the caller may be at work on it through another node.
func (m *member) dismiss() {
	m.end(errSilentMember)
	m.close()
	_ = client.Dismiss(context.Background(), m.Member) // If that fails, the lease expires or is another node's.
}

// close takes no more acknowledgements, and returns the batches that have had none.
func (m *member) close() map[uint64]*client.Batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	batches := m.batches
	m.batches = nil
	return batches
}

// finish ends the call. Unless the member is leaving, its caller may still be at work, and so its lease must run out.
func (m *member) finish(why error) error {
	m.silence.Stop()
	if why == errLeft {
		return nil
	}
	m.Abandon()
	if errors.Is(why, context.Canceled) && m.closeIfIdle() {
		// Its caller may never have learnt its name, and so can't leave. Its streams would wait for a whole TTL.
		go m.dismiss()
	}
	return why
}

// closeIfIdle is close, unless the caller may be at work. It reports whether it has closed.
func (m *member) closeIfIdle() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.mayWork {
		m.batches = nil
	}
	return !m.mayWork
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
			case <-m.leave():
				return new(api.AcknowledgeResponse), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		lease := m.LeaseStatus()
		if lease.State == client.Ended {
			return nil, errNoMember
		}
		return &api.AcknowledgeResponse{ValidMs: uint32(max(min(time.Until(lease.Until), m.ttl).Milliseconds(), 0))}, nil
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
	m.mayWork = true
	if r.Drain {
		m.Drain()
	}
	settle := func(id uint64, how func(*client.Batch)) {
		if b := m.batches[id]; b != nil {
			how(b)
			delete(m.batches, id)
			delete(m.sent, id)
			m.freeSlot()
		}
	}
	for _, f := range r.Failures {
		if f.Interrupted {
			settle(f.Id, func(b *client.Batch) {
				b.Release(int(f.Handled))
				m.size.givenBack(int(f.Handled))
			})
		} else {
			settle(f.Id, func(b *client.Batch) { b.Fail(int(f.Handled), failureOf(f)) })
		}
	}
	for _, id := range r.Ids {
		if sent, ok := m.sent[id]; ok {
			m.size.acknowledged(sent.events, time.Since(sent.at))
		}
		settle(id, (*client.Batch).Ack)
	}
	return true
}

func (m *member) freeSlot() {
	if m.excess > 0 {
		m.excess--
	} else {
		<-m.room
	}
}

func failureOf(f *api.AcknowledgeRequest_Failure) error {
	if f.RetryAfterMs > 0 {
		return client.RetryAfter(duration(f.RetryAfterMs), errors.New(f.Error))
	}
	return errors.New(f.Error)
}
