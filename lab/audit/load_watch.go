package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
)

// watchers is all the watches of a run. They outlast the load, to catch up with it.
type watchers struct {
	running  sync.WaitGroup
	stopping chan struct{}
	// These are set before stopping is closed.
	ends     map[uint32]uint64
	deadline time.Time
}

// A watch is one application's view, over any number of resumptions.
type watch struct {
	*load
	id     int
	filter filter
	shard  uint32 // If the filter is empty.
	slow   bool
	cursor client.Cursor
	next   map[uint32]uint64
}

func (l *load) startWatchers() *watchers {
	var watches []*watch
	// One for every shard, from its start, so that trimmed history is seen too.
	for shard := range uint32(l.cluster.Shards) {
		watches = append(watches, &watch{shard: shard, cursor: l.cluster.CursorAt(shard, 0)})
	}
	for i := range services {
		watches = append(watches,
			&watch{filter: filter{Stream: streamName(i)}, slow: i%4 == 0},
			&watch{filter: filter{Service: serviceName(i)}, slow: i%4 == 0})
	}
	watches = append(watches, &watch{filter: filter{Prefix: "service/"}}, &watch{filter: filter{Prefix: "service/0/"}, slow: true})

	all := &watchers{stopping: make(chan struct{})}
	for i, w := range watches {
		w.load, w.id, w.next = l, i+1, map[uint32]uint64{}
		all.running.Go(func() {
			if w.cursor == "" { // Start in the thick of things.
				sleep(l.running, rand.N(20*time.Second))
			}
			if w.filter.Service != "" && oneIn(2) {
				w.startAtListing()
			}
			for !w.done(all) {
				w.follow(all)
			}
		})
	}
	return all
}

// stopAt waits until each watcher has reached the ends of its shards, or has had its time.
func (all *watchers) stopAt(ends map[uint32]uint64) {
	all.ends, all.deadline = ends, time.Now().Add(settleLimit)
	close(all.stopping)
	all.running.Wait()
}

func (l *load) shardsOf(f filter) []uint32 {
	if f.Prefix == "" {
		return []uint32{l.cluster.ShardOf(f.Stream + f.Service)}
	}
	shards := make([]uint32, l.cluster.Shards)
	for i := range shards {
		shards[i] = uint32(i)
	}
	return shards
}

func (w *watch) shards() []uint32 {
	if w.filter == (filter{}) {
		return []uint32{w.shard}
	}
	return w.shardsOf(w.filter)
}

func (w *watch) done(all *watchers) bool {
	select {
	case <-all.stopping:
	default:
		return false
	}
	for _, shard := range w.shards() {
		if w.next[shard] < all.ends[shard] {
			return time.Now().After(all.deadline)
		}
	}
	return true
}

// startAtListing takes the watch's first cursor from a look-up, in place of a snapshot.
func (w *watch) startAtListing() {
	listing, err := w.discover(context.Background(), w.anyClient(), w.filter, client.DiscoverOptions{MaxStaleness: anyStaleness()})
	if err != nil {
		return
	}
	s := listing.Shards[0]
	w.cursor, w.next[s.Shard] = listing.Cursor(), s.Next
	w.finish(op{Kind: kindWatch, Watcher: w.id, Filter: w.filter, Spans: []span{{Shard: s.Shard, Next: s.Next}}}, nil)
}

// open starts or resumes the watch, on any client, at the writer or a follower.
func (w *watch) open() (watcher *client.Watcher, err error) {
	ctx, c := context.Background(), w.anyClient()
	o := op{Kind: kindWatch, Watcher: w.id, Filter: w.filter, Sent: w.now()}
	options := client.WatchOptions{After: w.cursor, Follower: oneIn(2)}
	if w.slow {
		options.BufferBytes = 4096
	}
	switch f := w.filter; {
	case f.Stream != "":
		watcher, err = c.WatchStream(ctx, f.Stream, options)
	case f.Service != "":
		watcher, err = c.WatchService(ctx, f.Service, options)
	case f.Prefix != "":
		watcher, err = c.WatchPrefix(ctx, f.Prefix, options)
	default:
		watcher, err = c.WatchShard(ctx, w.shard, options)
	}
	if err == nil && !w.filter.isRegistry() {
		var start span
		start.Shard, start.Next, err = w.cluster.Locate(watcher.Cursor())
		o.Spans, w.next[start.Shard] = []span{start}, start.Next
	}
	w.finish(o, err)
	return watcher, err
}

// follow reads the watch for a while, and keeps its cursor.
func (w *watch) follow(all *watchers) {
	watcher, err := w.open()
	if err != nil {
		time.Sleep(time.Second)
		return
	}
	defer watcher.Close()
	defer func() { w.cursor = watcher.Cursor() }()
	for until := time.Now().Add(rand.N(30 * time.Second)); time.Now().Before(until) && !w.done(all); {
		if w.slow && oneIn(200) {
			sleep(w.running, rand.N(8*time.Second))
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		sent := w.now()
		ev, err := watcher.Next(ctx)
		cancel()
		if err == nil {
			w.deliver(ev, sent)
		} else if !errors.Is(err, context.DeadlineExceeded) {
			w.finish(op{Kind: kindWatch, Watcher: w.id, Filter: w.filter, Sent: sent}, err)
			return
		}
	}
}

func (w *watch) deliver(ev client.Event, sent time.Duration) {
	o := op{Watcher: w.id, Sent: sent}
	marks := map[client.EventType]string{client.Snapshot: kindSnapshot, client.Resync: kindResync, client.Progress: kindProgress}
	if kind, ok := marks[ev.Type]; ok {
		o.Kind, o.Entries = kind, w.listed(ev.Instances)
		o.Spans = []span{{Shard: ev.Shard, Next: ev.Offset, Staleness: ev.Staleness}}
		w.next[ev.Shard] = ev.Offset
	} else {
		o.Kind, o.Entries = kindEntry, []entry{observedEntry(ev)}
		w.next[ev.Shard] = ev.Offset + 1
	}
	w.finish(o, nil)
}
