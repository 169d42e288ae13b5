package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// An Ack says where a write is stored. It is on the disks of two nodes, and keeps
// this position for good.
type Ack struct {
	Shard uint32
	Epoch uint64
	// Offset is that of the first record. The others follow it without a gap.
	Offset uint64
	Count  int
	// Writer is the address of the epoch's writer, and WriterBoot tells its restarts apart.
	Writer     string
	WriterBoot uint64
	// Revision is that of the instance or the saved cursor after the write, or 0 if there is none.
	Revision uint64

	cluster, history uint64
	source           place.Source
}

// Cursor returns the cursor after the write's last record.
func (a Ack) Cursor() Cursor {
	return cursorAt(a.cluster, a.history, a.source, a.Shard, a.Offset+uint64(a.Count))
}

// Incarnation returns the incarnation that a registration began.
func (a Ack) Incarnation() uint64 { return a.Offset + 1 }

// Append adds events to a stream, all or none, and waits until they are stored.
// The caller may reuse the events once it returns.
func (c *Client) Append(ctx context.Context, stream string, events ...[]byte) (Ack, error) {
	return c.AppendWith(ctx, stream, AppendOptions{}, events...)
}

// AppendIf is Append, provided that last is the cursor of the stream's last event,
// or is empty and the stream is new or deleted. Otherwise it is refused with
// ErrConflict. The cursor must be an Event's or an Ack's, not a Page's.
//
// The cluster remembers that cursor for api.HeadsKeptFor after retention has removed the event, and
// ReadLast gives it. After that the stream counts as new, and the cursor is refused with ErrTrimmed.
// If a rebuild has left the last event unsure, last must be the Resume of the GapError after it.
func (c *Client) AppendIf(ctx context.Context, stream string, last Cursor, events ...[]byte) (Ack, error) {
	return c.AppendWith(ctx, stream, AppendOptions{IfLast: &last}, events...)
}

// AppendOptions adjusts an append. The zero value gives a plain one.
type AppendOptions struct {
	// IfLast, unless it is nil, is the condition that AppendIf describes.
	//
	// It keeps writers that race from appending on an old view. It is off because all but one are then
	// refused: set it when an event depends on those before it. The gain wasn't measured
	// (journal/protocol.md, "A failed condition is a record").
	IfLast *Cursor
	// IdempotencyKey makes the call safe to repeat, also from another client or process.
	// Calls with the same key, token and stream store the events once, and all get the
	// first answer, for at least api.KeyLifetime. With other events or another condition,
	// the call is refused with ErrKeyReused. It has at most api.MaxKeyBytes.
	//
	// The client's own retries need no key. With one, a failure is ErrRefused only if it
	// holds for every call with that key, so most are ErrOutcomeUnknown: call again. The
	// call ends after 30 s whatever its deadline. One that began within the key's lifetime
	// is never stored a second time, however late its attempts arrive.
	//
	// While the shard has no room for a new key, the append waits for up to 25 s, and later
	// ones to its stream wait behind it.
	//
	// Without keys, a gRPC caller stored 9, 1 and 16 duplicates in three freezes. It is off because
	// only the caller knows which calls are the same, and each key takes memory on every replica: set
	// it if you repeat calls yourself (journal/idempotency-keys.md).
	IdempotencyKey string
	// Mark, with a key, is a KeyMark from before the first call with that key. A call that begins
	// too late for the key then fails with ErrKeyOutdated, instead of being a new write.
	//
	// It is off because the caller must keep it with the key: set it if you may be paused between
	// deciding to repeat a call and making it (journal/late-keyed-attempts.md).
	Mark *Mark
	// Fence, unless it is zero, refuses with ErrFenced once a later holder of its lock has appended
	// to the stream. It is no part of what a key stands for, so the next holder can repeat a call.
	//
	// It is off because each fence takes room until it is removed: set it when a lock guards the
	// stream (journal/fences.md).
	Fence Fence
	// Headers are stored with each of the events. api.MaxHeaders and api.MaxHeaderBytes limit them, and they
	// count towards api.MaxBatchBytes for each event. A name has no spaces, control characters or "=",
	// and a value is UTF-8.
	Headers map[string]string
	// Time, unless it is nil, is for events that are copied from elsewhere, as by a restore. It is moved to no
	// earlier than the shard's last event, and no later than now. The zero time stores them without one.
	Time *time.Time
	// ShedAfter, if it is positive, refuses the append with ErrOverloaded once it has waited for so long because its
	// writer has more than it can take. Nothing was stored then. It applies only once an overload has lasted
	// 3 s, and not to the backlog of a failover or an outage, which drains by itself.
	//
	// After a long overload, waits are then back to normal in about a second instead of a minute. It is off
	// because it refuses appends that could have waited: set it if your events keep coming whether or not
	// earlier ones are acknowledged, and late ones are of no use (journal/shedding.md).
	ShedAfter time.Duration
}

// AppendWith is Append with options.
func (c *Client) AppendWith(ctx context.Context, stream string, o AppendOptions, events ...[]byte) (Ack, error) {
	a, err := c.admit(ctx, stream, o, events)
	if err != nil {
		return Ack{}, unsent(o.IdempotencyKey, err)
	}
	defer c.pending.Release(a.weight)
	// The first try doesn't wait for room, so that a repeat needn't queue behind new keys.
	r := c.writeOrShed(ctx, &a.write, a.called, a.deadline, o.ShedAfter)
	if r.Response.GetCode() == api.Code_KEYS_FULL && c.awaitingKeys.TryAcquire(1) {
		defer c.awaitingKeys.Release(1)
		w := &a.write
		again := &api.Write{Name: w.Name, Events: w.Events, Headers: w.Headers, TimeMs: w.TimeMs, IfNext: w.IfNext, Fence: w.Fence, IdempotencyKey: w.IdempotencyKey, WaitForKey: true}
		if o.Mark != nil {
			again.KeyMark = w.KeyMark
		}
		r = c.writeOrShed(ctx, again, a.called, a.deadline, o.ShedAfter)
	}
	return c.ack(r, len(events))
}

// maxAwaitingKeys bounds the calls of AppendWith that wait for room for their keys. A token's gRPC
// and HTTP calls share a client and a budget, and would otherwise leave none of it for registrations.
const maxAwaitingKeys = 1024

// AppendAsync is Append without the wait for the answer, so that many appends can
// be in flight. Those to one stream that succeed are stored in the order of the
// calls. One that fails does not stop those after it.
//
// It blocks only until the client is connected and below Config.MaxPendingBytes.
// If it returns an error, the append is refused. Otherwise done is called exactly
// once, by ctx's deadline; cancelling ctx no longer has any effect.
func (c *Client) AppendAsync(ctx context.Context, stream string, done func(Ack, error), events ...[]byte) error {
	return c.AppendAsyncWith(ctx, stream, AppendOptions{}, done, events...)
}

// AppendAsyncWith is AppendAsync with options. If it returns an error, this call
// stores nothing. A repeat of an earlier call keeps that call's place in the order.
func (c *Client) AppendAsyncWith(ctx context.Context, stream string, o AppendOptions, done func(Ack, error), events ...[]byte) error {
	a, err := c.admit(ctx, stream, o, events)
	if err != nil {
		return unsent(o.IdempotencyKey, err)
	}
	a.done, a.write.WaitForKey = done, o.IdempotencyKey != ""
	if err := c.lockToWrite(ctx, &a.write); err != nil {
		c.pending.Release(a.weight)
		return err
	}
	if a.onResult == nil {
		a.onResult, a.memory = a.finish, new(clientcore.WriteMemory)
	}
	op := c.session.WriteIn(a.memory, a.called, &a.write, a.deadline, a.onResult)
	clientcore.ShedAfter(op, o.ShedAfter)
	c.unlock()
	return nil
}

// Rationed reports whether appends are waiting in this client because a node has more than it
// can take. A caller that has events which it can do without may drop them meanwhile.
func (c *Client) Rationed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.Rationed()
}

// An admitted append holds its weight of Client.pending. What it needs is in one
// struct, to save allocations.
type admitted struct {
	appendCall
	copied   []byte                  // holds the events
	onResult func(clientcore.Result) // finish, bound once
	memory   *clientcore.WriteMemory // made with onResult
}

// An appendCall is the part of an admitted append that the next one keeps nothing of.
type appendCall struct {
	client   *Client
	write    api.Write
	single   [1][]byte // backs write.Events in the usual case
	weight   int64
	called   time.Duration // only with a key
	deadline time.Duration
	done     func(Ack, error)
	result   clientcore.Result
}

func (a *admitted) finish(r clientcore.Result) {
	a.result = r
	a.client.callbacks = append(a.client.callbacks, a)
}

func (a *admitted) run() {
	a.client.pending.Release(a.weight)
	a.done(a.client.ack(a.result, len(a.write.Events)))
	if a.result.Err == nil {
		a.client.recycle(a.result.Response)
	}
	a.recycle()
}

// admit validates an append, waits until there is room for it, and copies it.
func (c *Client) admit(ctx context.Context, stream string, o AppendOptions, events [][]byte) (*admitted, error) {
	if o.IdempotencyKey == "" {
		o.Headers = c.config.Tracing.headers(ctx, o.Headers)
	}
	call := request.Append{
		Stream: stream, IfLast: (*string)(o.IfLast), IdempotencyKey: o.IdempotencyKey, Mark: o.Mark.contents(),
		Fence: request.Fence(o.Fence), Headers: o.Headers, Time: o.Time,
	}
	if err := call.Check(); err != nil {
		return nil, err
	}
	var called time.Duration
	if o.IdempotencyKey != "" {
		called = c.now()
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	a := appends.Get()
	if err := cmp.Or(call.Encode(&a.write, c.cluster.fixed(), events), c.checkNodesTake(&a.write)); err != nil {
		return nil, err
	}
	if o.IfLast != nil {
		if err := c.checkHistory(*o.IfLast); err != nil {
			return nil, err
		}
	}
	a.client, a.called, a.deadline, a.weight = c, called, deadline, int64(min(weigh(events, a.write.Headers), c.config.MaxPendingBytes))
	if !c.pending.TryAcquire(a.weight) {
		ctx, cancel := c.until(ctx, deadline)
		defer cancel()
		if err := c.pending.Acquire(ctx, a.weight); err != nil {
			return nil, &clientcore.Error{Cause: err, Detail: "too many earlier appends are unanswered"}
		}
	}
	a.copyEvents(events)
	return a, nil
}

func (a *admitted) copyEvents(events [][]byte) {
	size := 0
	for _, e := range events {
		size += len(e)
	}
	a.copied, a.write.Events = slices.Grow(a.copied, size), slices.Grow(a.single[:0], len(events))
	for _, e := range events {
		a.copied = append(a.copied, e...)
		a.write.Events = append(a.write.Events, slices.Clip(a.copied[len(a.copied)-len(e):]))
	}
}

// weigh estimates the memory that a pending write holds.
func weigh(events [][]byte, headers []byte) int {
	const perWrite, perEvent = 768, 24
	weight := perWrite + len(headers)
	for _, e := range events {
		weight += perEvent + len(e)
	}
	return weight
}

// write makes one write for a call that began at called, which matters only with an idempotency key.
func (c *Client) write(ctx context.Context, w *api.Write, called, deadline time.Duration) clientcore.Result {
	return c.writeOrShed(ctx, w, called, deadline, 0)
}

// writeOrShed is write with an AppendOptions.ShedAfter.
func (c *Client) writeOrShed(ctx context.Context, w *api.Write, called, deadline, shedAfter time.Duration) clientcore.Result {
	if err := c.lockToWrite(ctx, w); err != nil {
		return clientcore.Result{Err: err}
	}
	return c.unlockAndAwait(ctx, func(done func(clientcore.Result)) clientcore.Op {
		op := c.session.WriteCalledAt(called, w, deadline, done)
		clientcore.ShedAfter(op, shedAfter)
		return op
	})
}

// lockToWrite is lock for a write that is about to start.
func (c *Client) lockToWrite(ctx context.Context, w *api.Write) error {
	if err := c.lockInTurn(ctx, w); err != nil {
		return unsent(string(w.IdempotencyKey), err)
	}
	err := c.session.AdmitWrite(w)
	if err != nil {
		c.mu.Unlock()
	}
	return err
}

func (c *Client) ack(r clientcore.Result, count int) (Ack, error) {
	if r.Err != nil {
		return Ack{}, withConflict(r, api.Code_FENCED)
	}
	return Ack{
		Shard: r.Shard, Epoch: r.Response.Epoch, Offset: r.Response.Offset, Count: count,
		Writer: r.Response.Writer, WriterBoot: r.Response.WriterBoot, cluster: c.cluster.ID, history: r.Response.History, source: place.LogSource,
	}, nil
}
