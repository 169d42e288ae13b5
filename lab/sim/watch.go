package sim

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim/check"
)

// A Watch is a Client's subscription to one shard, over all its reconnects.
type Watch struct {
	Config clientcore.WatchConfig
	// Entries is all that was delivered, and Resyncs how often it had to start again.
	Entries []*api.Entry
	Resyncs int
	// Snapshots counts those that were no resync.
	Snapshots int
	// Started is set by the first delivery, and FirstNext is its cursor.
	Started   bool
	FirstNext uint64
	// Err is why it ended, which fails the run unless the promises were waived.
	Err error

	client       *Client
	checker      *check.Watch
	subscription interface {
		Consumed(cost int)
		Cancel()
	}
	stalled bool
	unread  int // The cost of what was delivered while it was stalled.
}

// Watch subscribes to a stream or service from now on, and waits until that start is fixed.
func (cl *Client) Watch(filter *api.Filter) *Watch {
	c := cl.cluster
	c.t.Helper()
	w := cl.Subscribe(clientcore.WatchConfig{Shard: uint32(c.ShardOf(filter.Name)), Filter: filter, Window: 1 << 20})
	c.RunUntil(Patience, func() bool { return w.Started })
	return w
}

// Subscribe starts any subscription. It doesn't wait.
func (cl *Client) Subscribe(config clientcore.WatchConfig) *Watch {
	w := &Watch{Config: config, client: cl}
	w.checker = cl.cluster.checker.Watch(record.ShardID(config.Shard), config.Filter, config.From)
	w.checker.Subset = config.Subset
	w.subscription = cl.session.Subscribe(config, w.deliver)
	cl.rearm()
	return w
}

// SubscribePrefix starts one subscription to every shard, from these offsets, and returns a Watch
// for each. To stall or cancel one of them is to do so to all. It doesn't wait.
func (cl *Client) SubscribePrefix(config clientcore.PrefixConfig, from func(record.ShardID) *uint64) (watches []*Watch) {
	for shard := range record.ShardID(cl.session.Shards()) {
		w := &Watch{Config: clientcore.WatchConfig{Shard: uint32(shard), Filter: config.Filter, From: from(shard)}, client: cl}
		w.checker = cl.cluster.checker.Watch(shard, config.Filter, w.Config.From)
		watches = append(watches, w)
	}
	config.Start = func(shard uint32) (from, history *uint64) { return watches[shard].Config.From, nil }
	subscription := cl.session.SubscribePrefix(config, func(d clientcore.Delivery) { watches[d.Shard].deliver(d) })
	for _, w := range watches {
		w.subscription = subscription
	}
	cl.rearm()
	return watches
}

func (w *Watch) deliver(d clientcore.Delivery) {
	cl := w.client
	if w.Err = d.Err; d.Err != nil {
		if cl.cluster.checker.Waived() {
			return
		}
		cl.cluster.Failf("P3: a watch of %v ended: %v", cl, d.Err)
	}
	w.checker.Delivered(d.Response, cl.clock.when(d.AsOf))
	if !w.Started {
		w.FirstNext = d.Response.Next
	}
	w.Started, w.Entries = true, append(w.Entries, d.Response.Entries...)
	if d.Response.Restart == api.Restart_RESTART_RESYNC {
		w.Resyncs++
	} else if d.Response.Restart == api.Restart_RESTART_FIRST {
		w.Snapshots++
	}
	if w.unread += d.Cost; !w.stalled {
		w.Resume()
	}
}

// Cursor returns the offset from which another watch would go on.
func (w *Watch) Cursor() uint64 { return w.checker.Cursor() }

// Events returns the payloads of Entries.
func (w *Watch) Events() []string {
	var events []string
	for _, e := range w.Entries {
		events = append(events, string(e.Data))
	}
	return events
}

// Stall stops giving credit back, like a reader that has stopped reading.
func (w *Watch) Stall() { w.stalled = true }

// Resume ends a Stall.
func (w *Watch) Resume() {
	unread := w.unread
	w.stalled, w.unread = false, 0
	w.subscription.Consumed(unread)
	w.client.rearm()
}

// Cancel ends the watch.
func (w *Watch) Cancel() {
	w.subscription.Cancel()
	w.client.rearm()
}

// Current reports whether the watch has been delivered all that is committed.
func (w *Watch) Current() bool { return w.Started && w.checker.Current() }
