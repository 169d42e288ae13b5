package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// The default of WatchOptions.BufferBytes, and the least that counts.
const (
	defaultBuffer = 4 << 20
	minBuffer     = 4 << 10
)

// WatchOptions adjusts a watch. The zero value is fine.
type WatchOptions struct {
	// After is where to resume. By default the watch starts now, and for a service
	// or a prefix it begins with a Snapshot of each shard.
	After Cursor
	// Since starts a watch of events that has no After at the first whose Time is not before it. See Oldest.
	Since time.Time
	// Follower watches a replica other than the writer, where one can be reached.
	// That takes load off the writer, and delivers a little later.
	//
	// It is off because it saved no CPU that could be seen, and the p99 of delivery was 6 to 9 ms
	// beyond the acknowledgement's, against about 1 ms. Once a name has api.CrowdedAt watchers, further ones spread
	// over the replicas by themselves. Set it for a shard whose many names together have more watchers than
	// its writer can feed. That gain wasn't measured (journal/who-serves-watches.md).
	Follower bool
	// BufferBytes is roughly how much is fetched ahead of Next. The default is 4 MiB.
	// A watch that is behind gains at most this much in each round trip.
	BufferBytes int
	// Subset watches only a share of a service. Each change to it yields a new Snapshot, in place of the
	// changes themselves, and After is ignored. A reader that is slow skips to the latest.
	Subset Subset
}

// A Watcher yields what happens to a stream, a service, a prefix or a shard. Within
// each shard that is in order, complete and free of duplicates, through any
// failover; the only exception is announced by a Resync.
//
// A watcher that is not read holds a bounded buffer and delays nobody.
type Watcher struct {
	client   *Client
	registry bool          // it begins with snapshots
	subset   *api.Arc      // nil unless it has nothing but snapshots and marks
	machine  string        // whose those are, unless they are the registry's
	wake     chan struct{} // the queue or err may have changed
	begun    chan struct{} // closed when every shard has answered, or on an error

	// room is nil except in a gateway.
	room request.Room

	// Only Next and Cursor touch these, once the watch has begun.
	trail   place.Trail   // for ShortCursor
	place   place.Place   // after what Next has returned
	answer  *api.Response // the delivery that Next is reading
	entries []*api.Entry  // what is left of it
	shard   uint32        // whose those are
	history uint64        // and of which history
	reading int           // what that delivery has taken of room
	// consumed is the cost that Next has taken since it last gave credit back, which it does at creditAt.
	consumed, creditAt int

	// Guarded by the client's lock.
	subscription subscription
	feeds        []feed // one for each shard, from place.first
	pending      int    // feeds that must answer before the watch has begun

	// mu guards the rest. It is taken after the client's lock, so that Next seldom needs that: all of a
	// gateway's watchers share one client, and each would wake up only to wait for whoever woke it.
	mu    sync.Mutex
	queue queue[delivery]
	err   error // changed only under both locks
	// underWay is set once the reader has had an event, here or from the watch that gave it its cursor.
	underWay bool
	// done is of the context that signals wake, until unhook is called.
	done   <-chan struct{}
	unhook func() bool
}

// A subscription is to one shard, or to all.
type subscription interface {
	Consumed(cost int)
	Cancel()
}

// A feed is what a watcher has had from one shard.
type feed struct {
	answered bool
	mark     int // the ticket of its last delivery, if that is a progress mark
}

type delivery struct {
	clientcore.Delivery
	feed int
	// charge is what it has taken of the watcher's room.
	charge int
	// late means that the watch was under way, so a snapshot may stand for changes that the reader was owed.
	late bool
}

// WatchStream watches the events of a stream.
//
// Like the other Watch methods, it returns at once if it has a cursor. If not, it
// waits until its start is fixed, so whatever is written afterwards is delivered.
// ctx covers only that. The watcher lasts until it is closed.
func (c *Client) WatchStream(ctx context.Context, stream string, o WatchOptions) (*Watcher, error) {
	if err := checkName("stream", stream); err != nil {
		return nil, err
	}
	return c.watch(ctx, &api.Filter{Kind: api.Filter_STREAM, Name: stream}, 0, o)
}

// WatchStreams watches the events of every stream whose name starts with prefix, which may be empty.
// It needs the right to read only that prefix. Each stream's events are in order, and each shard has
// its own Resync and Progress events. Watcher.Cursor is the one cursor for all of them.
func (c *Client) WatchStreams(ctx context.Context, prefix string, o WatchOptions) (*Watcher, error) {
	if err := checkPrefix(prefix); err != nil {
		return nil, err
	}
	return c.watch(ctx, &api.Filter{Kind: api.Filter_STREAMS, Name: prefix}, 0, o)
}

// WatchService watches the instances of a service. See also View.
func (c *Client) WatchService(ctx context.Context, service string, o WatchOptions) (*Watcher, error) {
	if err := checkName("service", service); err != nil {
		return nil, err
	}
	return c.watch(ctx, &api.Filter{Kind: api.Filter_SERVICE, Name: service}, 0, o)
}

// WatchPrefix watches every service whose name starts with prefix, which may be
// empty. Each shard has its own Snapshot, Resync and Progress events.
func (c *Client) WatchPrefix(ctx context.Context, prefix string, o WatchOptions) (*Watcher, error) {
	if err := checkPrefix(prefix); err != nil {
		return nil, err
	}
	return c.watch(ctx, &api.Filter{Kind: api.Filter_PREFIX, Name: prefix}, 0, o)
}

// WatchShard watches all the events and registry changes of a shard.
func (c *Client) WatchShard(ctx context.Context, shard uint32, o WatchOptions) (*Watcher, error) {
	return c.watch(ctx, &api.Filter{Kind: api.Filter_SHARD}, shard, o)
}

// watch starts a watch. shard counts only for a filter of a whole shard.
func (c *Client) watch(ctx context.Context, filter *api.Filter, shard uint32, o WatchOptions) (*Watcher, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	count := 1
	switch {
	case filter.Kind == api.Filter_SHARD:
		if err := c.checkShard(shard); err != nil {
			return nil, err
		}
	case filter.SpansShards():
		count = c.cluster.Shards
	default:
		shard = c.cluster.ShardOf(filter.Name)
	}
	if o.After == "" && !o.Since.IsZero() {
		searching, giveBack := c.borrowingRoom()
		o.After, err = searching.seek(ctx, filter, shard, count, o.Since)
		if giveBack(); err != nil {
			return nil, err
		}
	}
	w := &Watcher{
		client: c, room: c.origin.Room, registry: filter.HasState(), machine: filter.Machine,
		wake: make(chan struct{}, 1), begun: make(chan struct{}), unhook: func() bool { return false },
		place: place.Place{Cluster: c.cluster.ID, Source: sourceOf(filter), First: shard}, feeds: make([]feed, count),
	}
	if w.subset, err = o.Subset.arc(filter); err != nil {
		return nil, err
	} else if w.subset != nil {
		o.After, w.place.Source = "", subsetSource
	}
	if o.After == "" {
		w.place.Next, w.pending = slices.Repeat([]uint64{place.NotBegun}, count), count
	} else if err := w.resumeAfter(o.After, filter); err != nil {
		return nil, err
	}
	if err := w.subscribe(filter, o); err != nil {
		return nil, err
	}
	if o.After != "" {
		return w, nil
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	if c.config.local != nil && filter.SpansShards() && filter.HasState() {
		// A gateway's caller needs a pulse even while a shard is down. That shard's snapshot comes later.
		defer time.AfterFunc(api.ProgressInterval/2, w.beginAnyway).Stop()
	}
	if err := w.awaitStart(ctx); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Watcher) beginAnyway() {
	w.client.mu.Lock()
	defer w.client.mu.Unlock()
	w.stopWaiting()
}

// stopWaiting runs under the client's lock.
func (w *Watcher) stopWaiting() {
	if w.pending > 0 {
		w.pending = 0
		close(w.begun)
	}
}

func (w *Watcher) subscribe(filter *api.Filter, o WatchOptions) error {
	c := w.client
	if err := c.lock(); err != nil {
		return err
	}
	defer c.unlock()
	window := max(cmp.Or(o.BufferBytes, defaultBuffer), minBuffer)
	w.creditAt = creditStep(window)
	deliver := func(d clientcore.Delivery) { w.deliver(delivery{Delivery: d, feed: int(d.Shard - w.place.First)}) }
	if filter.SpansShards() {
		w.subscription = c.session.SubscribePrefix(clientcore.PrefixConfig{Filter: filter, Start: w.start, Window: window, Follower: o.Follower}, deliver)
		return nil
	}
	config := clientcore.WatchConfig{Shard: w.place.First, Filter: filter, Window: window, Follower: o.Follower, Subset: w.subset}
	config.From, config.History = w.start(config.Shard)
	w.subscription = c.session.Subscribe(config, deliver)
	return nil
}

// start returns where the watch begins in a shard, or nil for now.
func (w *Watcher) start(shard uint32) (from, history *uint64) {
	i := int(shard - w.place.First)
	if w.place.Next[i] == place.NotBegun {
		return nil, nil
	}
	return new(w.place.Next[i]), new(w.place.History(i))
}

func (w *Watcher) awaitStart(ctx context.Context) error {
	select {
	case <-w.begun:
	case <-ctx.Done():
	}
	w.client.mu.Lock()
	defer w.client.unlock()
	if w.pending > 0 {
		w.end(fmt.Errorf("%d of %d shards did not answer: %w", w.pending, len(w.feeds), ctx.Err()))
	}
	return w.err
}

// deliver runs under the client's lock. Next may reuse d's response as soon as it returns.
func (w *Watcher) deliver(d delivery) {
	if d.Err != nil {
		w.end(d.Err)
		return
	}
	if w.subset != nil && d.Response.Restart != api.Restart_RESTART_NONE {
		w.dropUnread() // Snapshots spend no credit, so they would pile up behind a reader that has stopped.
	}
	if w.room != nil {
		d.charge = d.memory()
	}
	if d.charge > 0 && !w.room.Take(d.charge) {
		w.end(errNoRoom)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	f, r := &w.feeds[d.feed], d.Response
	d.late = w.underWay && w.subset == nil
	isMark := len(r.Entries) == 0 && r.Restart == api.Restart_RESTART_NONE
	// Marks spend no credit, so they would pile up behind a reader that has stopped.
	switch unread := w.queue.at(f.mark); {
	case !isMark:
		w.queue.push(d)
		f.mark = 0
	case unread != nil:
		*unread = d
	default:
		f.mark = w.queue.push(d)
	}
	signal(w.wake)

	if w.pending > 0 && !f.answered {
		f.answered = true
		if !w.registry {
			w.place.Set(d.feed, r.CursorHistory(), r.Next) // Cursor is good even before the first Next.
		}
		if w.pending--; w.pending == 0 {
			close(w.begun)
		}
	}
}

func (w *Watcher) dropUnread() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for d, ok := w.queue.pop(); ok; d, ok = w.queue.pop() {
		if d.charge > 0 {
			w.room.Give(d.charge)
		}
	}
}

// end runs under the client's lock. Next returns err once the queue is empty.
func (w *Watcher) end(err error) {
	w.mu.Lock()
	w.err = cmp.Or(w.err, err)
	w.unhook()
	w.mu.Unlock()
	w.subscription.Cancel()
	w.stopWaiting()
	signal(w.wake)
}

// Next waits for the next event, for as long as ctx allows. After an error the
// cursor has not moved. An error other than ctx's is final.
//
// Next and Cursor are for one goroutine at a time.
func (w *Watcher) Next(ctx context.Context) (Event, error) {
	if err := ctx.Err(); err != nil {
		return Event{}, err
	}
	for len(w.entries) == 0 {
		if w.reading > 0 {
			w.room.Give(w.reading)
		}
		d, err := w.take(ctx)
		w.reading = d.charge
		if err != nil {
			return Event{}, err
		}
		w.shard, w.history, w.entries = w.place.First+uint32(d.feed), d.Response.CursorHistory(), d.Response.Entries
		if w.answer = d.Response; len(w.entries) == 0 {
			return w.yield(w.decodeNotice(d))
		}
		if since := w.place.NotBefore; since != 0 { // The next progress mark moves the cursor past these.
			w.entries = slices.DeleteFunc(slices.Clone(w.entries), func(e *api.Entry) bool { return e.IsBefore(since) })
		}
	}
	entry := w.entries[0]
	w.entries = w.entries[1:]
	return w.yield(w.client.decodeEntry(w.shard, w.history, entry))
}

// take waits for a delivery, and gives its credit back.
func (w *Watcher) take(ctx context.Context) (delivery, error) {
	for {
		w.mu.Lock()
		if d, ok := w.queue.pop(); ok {
			w.underWay = true
			w.mu.Unlock()
			w.giveCredit(d.Cost)
			return d, nil
		}
		err := cmp.Or(w.err, ctx.Err())
		if err == nil {
			w.wakeWhenDone(ctx)
		}
		w.mu.Unlock()
		if err != nil {
			return delivery{}, err
		}
		<-w.wake
	}
}

// creditStep returns how much Next takes before it gives credit back. The session caps a huge buffer,
// and a watcher that waited for a part of the uncapped size would never give any, and would stop for good.
func creditStep(bufferBytes int) int { return min(bufferBytes, defaultBuffer) / 16 }

func (w *Watcher) giveCredit(cost int) {
	if w.consumed += cost; w.consumed >= w.creditAt {
		w.client.mu.Lock()
		defer w.client.unlock()
		w.subscription.Consumed(w.consumed)
		w.consumed = 0
	}
}

// wakeWhenDone has ctx signal w.wake. Most callers pass the same one each time,
// and waiting on one channel costs half as much as on two.
func (w *Watcher) wakeWhenDone(ctx context.Context) {
	if done := ctx.Done(); done != w.done {
		w.unhook()
		w.done, w.unhook = done, context.AfterFunc(ctx, func() { signal(w.wake) })
	}
}

// signal leaves a token in a channel with room for one, without waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// decodeNotice decodes a delivery that has no entries.
func (w *Watcher) decodeNotice(d delivery) (e Event, err error) {
	r := d.Response
	e = Event{Type: Progress, Shard: w.shard, Offset: r.Next, cluster: w.place.Cluster, history: r.CursorHistory(), source: w.place.Source}
	e.ExpiryHeld, e.ExpiryHeldReason = r.ExpiryHeld, api.HoldReason(r.ExpiryHeldReason)
	if r.Restart != api.Restart_RESTART_NONE {
		e.Type = Resync
		if r.Restart == api.Restart_RESTART_FIRST && w.place.Missed == place.MissedNothing && !d.late {
			e.Type = Snapshot
		}
		switch w.machine {
		case "":
			if e.Instances, err = decodeSnapshot(r.Snapshot); w.subset != nil {
				sortInstances(e.Instances) // They come in the order of the ring.
			}
		case api.ValuesMachine:
			e.Values, err = decodeValues(r.Snapshot)
		default:
			e.State = r.Snapshot
		}
	}
	e.AsOf = w.client.born.Add(d.AsOf)
	e.Staleness = min(w.client.now()-d.AsOf, UnknownStaleness)
	return e, err
}

// yield moves the cursor past e. An event that can't be decoded ends the watch,
// since going on would skip it.
func (w *Watcher) yield(e Event, err error) (Event, error) {
	if err != nil {
		w.entries = nil
		w.abort(err)
		return Event{}, err
	}
	if len(w.entries) == 0 {
		w.client.recycle(w.answer)
		w.answer, w.entries = nil, nil
	}
	if e.Time.IsZero() {
		e.notBefore = w.place.NotBefore
	}
	i := int(e.Shard - w.place.First)
	w.trail.Moved(i, e.history == w.place.History(i) && w.place.Missed == place.MissedNothing)
	w.place.Set(i, e.history, e.next())
	if w.place.Missed != place.MissedNothing && !slices.Contains(w.place.Next, place.NotBegun) && (w.registry || i == len(w.feeds)-1) {
		w.place.Missed = place.MissedNothing // Every shard has said Resync.
	}
	return e, nil
}

// Cursor returns the cursor after the last event that Next returned. A watch that
// resumes from it misses nothing in silence. If only some of the shards' Snapshots had been returned,
// it gets the others as Resyncs.
func (w *Watcher) Cursor() Cursor { return Cursor(w.place.String()) }

// ShortCursor is Cursor for those who send or store a cursor with every event of a watch by prefix,
// where a whole one has an offset for each shard. Call it once after each Next. A result that begins with
// a dot has about ten bytes, and is to be added to the end of the cursor so far. Any other replaces that.
// The sum is a cursor like any other, and at most five times as long as a whole one.
func (w *Watcher) ShortCursor() Cursor { return Cursor(w.trail.Next(w.place)) }

// Close ends the watch. Next soon returns ErrClosed. Any goroutine may call it.
func (w *Watcher) Close() { w.abort(ErrClosed) }

func (w *Watcher) abort(err error) {
	w.client.mu.Lock()
	defer w.client.unlock()
	w.end(err)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = queue[delivery]{}
}
