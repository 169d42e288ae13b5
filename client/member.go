package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

const (
	defaultMemberBuffer = 1 << 20
	defaultMemberBudget = 256 << 20
	defaultConcurrency  = 32
)

// ConsumeOptions adjusts Consume and Join. The zero value is fine.
type ConsumeOptions struct {
	// Start and ParkAfter are for a group that doesn't exist yet. See CreateGroup. With StartNow
	// no group is created, and joining fails with ErrInvalid unless CreateGroup has made it.
	Start     Start
	ParkAfter int
	// Generation is for a member that joins again: see [Member.Generation]. Unless it is 0, no group
	// is created, and joining fails with ErrConflict if the group has been reset or deleted since.
	Generation uint64
	// Name begins the member's name, which ends with random letters. The default is the host's name.
	Name string
	// TTL is how long the streams of a member that dies wait for it. The default is DefaultTTL.
	TTL time.Duration
	// Linger makes them wait that much longer, for a member that may only be cut off. It is 0 because the streams stand
	// still meanwhile: set it if a member is costly to replace (journal/consumer-groups.md).
	Linger time.Duration
	// BufferBytes is how much each node sends ahead of the handling. One stream gets a quarter of it. The default is 1 MiB.
	BufferBytes int
	// MaxBytesInHand bounds the events that are being handled. Beyond it they take room from BufferBytes,
	// so fewer than Concurrency may run. The default is 256 MiB.
	MaxBytesInHand int

	// Concurrency is how many streams the member handles at a time. Those that wait for it move to members with
	// room. For Consume the default is 32. For Join it is the batches in hand and the calls of Next that wait.
	Concurrency int
	// Drain is how long the handlers that are running may go on once Consume's context has ended. With 0 their contexts
	// end at once. Set it to the longest task, within the time that the process is given to stop. See [Draining].
	Drain time.Duration
	// OnResync is told by Consume that events of a shard may have been gone before the group got to them, as
	// when retention has overtaken it. One member is told. By default it logs a warning with package slog.
	OnResync func(Event)

	meta map[string]string
}

// A Member is one registration in a consumer group. It is safe for concurrent use.
type Member struct {
	client     *Client
	name       string
	generation uint64
	lease      *Lease
	wake       chan struct{} // there may be a batch or an error
	// slots is ConsumeOptions.Concurrency. term is as under api.TermKey.
	slots int
	term  uint64

	// Guarded by the client's lock.
	core *clientcore.Member
	// held lasts until the lease is next at risk. It is nil until a batch needs it.
	held context.Context
	risk context.CancelCauseFunc
	// draining is closed by Drain.
	draining chan struct{}
	// waiting counts the calls of Next that do.
	waiting int
}

// Join makes a member of a group, which it creates if need be. It is for those who want batches, or to do
// their own scheduling: most should use Consume. ctx covers only the joining.
func (c *Client) Join(ctx context.Context, group, streams string, o ConsumeOptions) (*Member, error) {
	for {
		g, err := c.groupToJoin(ctx, group, streams, o)
		if err != nil {
			return nil, err
		}
		if m, err := c.join(ctx, g, o); o.Generation != 0 || !errors.Is(err, errGroupReplaced) {
			return m, err
		}
	}
}

// groupToJoin finds or creates a group, unless the member would be refused for its options.
func (c *Client) groupToJoin(ctx context.Context, group, streams string, o ConsumeOptions) (*api.GroupDefinition, error) {
	_, err := Instance{Service: api.MembersOf(group), Name: uniqueName(o.Name), TTL: o.TTL, Linger: &o.Linger}.encode()
	if err = cmp.Or(checkGroupName(group), err); err != nil {
		return nil, err
	}
	if o.Generation == 0 {
		g, _, err := c.ensureGroup(ctx, Group{group, streams, o.ParkAfter}, o.Start, false)
		return g, err
	}
	g := &api.GroupDefinition{Name: group, Streams: streams, Generation: o.Generation}
	_, err = c.seeGeneration(ctx, g)
	return g, err
}

func (c *Client) join(ctx context.Context, g *api.GroupDefinition, o ConsumeOptions) (*Member, error) {
	in := Instance{
		Service: api.MembersOf(g.Name), Name: uniqueName(o.Name), TTL: o.TTL, Linger: &o.Linger,
		Meta: map[string]string{api.GenerationKey: strconv.FormatUint(g.Generation, 10)},
	}
	maps.Copy(in.Meta, o.meta)
	lease, err := c.Register(ctx, in, LeaseOptions{})
	if err != nil {
		return nil, err
	}
	if err = c.holdGeneration(ctx, g); err == nil {
		err = c.lock()
	}
	if err != nil {
		leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), leavingPatience)
		defer cancel()
		_ = lease.release(leaving) // If that fails, the lease expires.
		return nil, err
	}
	defer c.unlock()
	return c.newMember(g, lease, 0, o), nil
}

// newMember needs the client's lock.
func (c *Client) newMember(g *api.GroupDefinition, lease *Lease, term uint64, o ConsumeOptions) *Member {
	m := &Member{
		client: c, name: lease.instance.Name, generation: g.Generation, lease: lease, slots: o.Concurrency, term: term,
		wake: make(chan struct{}, 1), draining: make(chan struct{}),
	}
	config := clientcore.MemberConfig{
		Group: g.Name, Ref: refTo(g), Lease: lease.keeper,
		Window: max(cmp.Or(o.BufferBytes, defaultMemberBuffer), minBuffer), Budget: cmp.Or(o.MaxBytesInHand, defaultMemberBudget),
	}
	config.Ref.Incarnation, config.Ref.Term = lease.Incarnation(), term
	if meter := c.origin.Meter; meter != nil {
		config.OnHeld, config.Relays = meter.Add, true
	}
	lease.watcher = m.changed
	m.core = c.session.Join(config, m.changed)
	m.changed()
	return m
}

// uniqueName returns an instance's name that begins with stem, or else the host's. A second
// registration of a name would end the first at once, while its process was still at work.
func uniqueName(stem string) string {
	if host, _ := os.Hostname(); stem == "" && api.CheckName("host", host) == nil {
		stem = host
	}
	return stem + "-" + strings.ToLower(rand.Text()[:12])
}

// changed runs under the client's lock, after anything has happened to the member or its lease.
func (m *Member) changed() {
	status := m.lease.status
	if status.State == Ended {
		m.core.End(status.Err)
	}
	if err := m.core.Err(); m.held != nil && (err != nil || status.State != Held) {
		m.risk(cmp.Or(err, ErrAtRisk))
		m.held = nil
	}
	signal(m.wake)
}

// Name returns the member's name, as GroupStatus lists it.
func (m *Member) Name() string { return m.name }

// Generation returns that of the member's group. It changes when the group is reset, or deleted and made again.
func (m *Member) Generation() uint64 { return m.generation }

// LeaseStatus describes the member's lease.
func (m *Member) LeaseStatus() LeaseStatus { return m.lease.Status() }

// A Batch is consecutive events of one stream, or a single Resync. The member gets no more of
// that stream, and nor does any other, until Ack, Fail or Release has been called, once.
type Batch struct {
	Events []Event
	// Failures is how often the first event has failed.
	Failures int
	// WasParked says that the event is delivered again on request, out of its stream's order.
	WasParked bool

	ctx    context.Context
	member *Member
	core   *clientcore.Batch // nil once it is done
}

// Next waits for a batch of at most so many events. Any number of batches may be in hand at once.
//
// An error other than ctx's is final. ErrNoLease means that the member has been replaced, and
// may Join again. ErrConflict means that the group was reset or deleted.
func (m *Member) Next(ctx context.Context, most int) (*Batch, error) {
	m.client.mu.Lock()
	core, held, err := m.unlockAndTake(ctx, max(most, 1))
	if err != nil {
		return nil, err
	}
	return m.batchOf(held, core), nil
}

// unlockAndTake waits for a batch, and returns it with its context. It must be called with the client's lock.
func (m *Member) unlockAndTake(ctx context.Context, most int) (*clientcore.Batch, context.Context, error) {
	c := m.client
	m.waiting++
	for ctx.Err() == nil && m.core.Err() == nil {
		if core := m.core.Take(most); core != nil {
			held := m.heldContext()
			m.stopWaiting(m.core.HasReady())
			c.unlock()
			return core, held, nil
		}
		m.noteFreeSlots()
		c.unlock()
		select {
		case <-m.wake:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	defer c.unlock()
	m.stopWaiting(true) // This call may have taken a signal that another needs.
	return nil, nil, cmp.Or(ctx.Err(), m.core.Err())
}

// stopWaiting ends a call of Next, and may wake the next that waits. It needs the client's lock, as the next two do.
func (m *Member) stopWaiting(wakeAnother bool) {
	m.waiting--
	m.noteFreeSlots()
	if wakeAnother {
		signal(m.wake)
	}
}

func (m *Member) noteFreeSlots() {
	if m.slots > 0 {
		m.core.SetFree(m.slots - m.core.InHand())
	} else {
		m.core.SetFree(m.waiting)
	}
}

func (m *Member) heldContext() context.Context {
	if m.held == nil {
		m.held, m.risk = context.WithCancelCause(context.WithValue(context.Background(), drainingKey{}, m.draining))
	}
	return m.held
}

func (m *Member) batchOf(held context.Context, core *clientcore.Batch) *Batch {
	b := &Batch{Events: make([]Event, len(core.Entries)), Failures: int(core.Failures), WasParked: core.Kind == api.Run_PARKED, ctx: held, member: m, core: core}
	for i := range core.Entries {
		b.Events[i] = m.eventOf(core, i)
	}
	return b
}

func (m *Member) eventOf(b *clientcore.Batch, index int) Event {
	e, _ := m.client.decodeEntry(b.Shard, b.History, b.Entries[index]) // An event always decodes.
	e.WasParked, e.Attempt = b.Kind == api.Run_PARKED, 1
	if index == 0 {
		e.Attempt += int(b.Failures)
	}
	if b.Kind == api.Run_GAP {
		e.Type = Resync
	}
	return e
}

// Context ends when the member's lease is at risk or has ended. Another member may then get the batch, so work on it should stop.
func (b *Batch) Context() context.Context { return b.ctx }

// Ack says that all the events have been handled. It doesn't wait: if the member dies within a moment, they come again.
func (b *Batch) Ack() { b.done(math.MaxInt, nil) }

// Fail says that the first so many events have been handled, and the next has failed. That one is tried again, or parked.
// See also [RetryAfter].
func (b *Batch) Fail(handled int, why error) { b.done(handled, cmp.Or(why, errors.New("failed"))) }

// Release says that the first so many events have been handled. The rest come again, and count as no failure.
func (b *Batch) Release(handled int) { b.done(handled, nil) }

func (b *Batch) done(handled int, failure error) {
	c := b.member.client
	c.mu.Lock()
	defer c.unlock()
	if b.core != nil {
		b.member.core.Done(b.core, min(max(handled, 0), len(b.core.Entries)), failure)
		b.core = nil
		b.member.noteFreeSlots()
	}
}

// Drain has Next return no more batches. The streams that are not in hand pass to other members
// at once, and each of the rest when its batch is done. The lease goes on until Leave.
func (m *Member) Drain() {
	m.client.mu.Lock()
	defer m.client.unlock()
	select {
	case <-m.draining:
	default:
		close(m.draining)
		m.core.Drain()
	}
}

// Leave drains the member, waits for the batches in hand, and then ends it. Next returns ErrClosed
// from then on. If ctx or Config.Timeout ends first, the streams pass on when the lease has expired.
func (m *Member) Leave(ctx context.Context) error {
	ctx, cancel := m.client.until(ctx, m.client.deadline(ctx))
	defer cancel()
	if err := m.finish(ctx); err != nil {
		m.Abandon()
		return err
	}
	return m.lease.release(ctx)
}

// finish is Leave, but for the deregistration.
func (m *Member) finish(ctx context.Context) error {
	c, left := m.client, make(chan struct{})
	m.Drain()
	c.mu.Lock()
	m.core.Leave(func() { close(left) })
	c.unlock()
	select {
	case <-left:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Abandon ends the member as a crash would. Its streams pass on when the lease has expired.
func (m *Member) Abandon() { m.lease.Abandon() }
