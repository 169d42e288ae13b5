// Package feed presents a watch as the command line and the gateway show it:
// whatever is watched, one sequence of events with one cursor and one pulse.
//
// A prefix watch hears a progress mark from every shard, hundreds at a time. A
// Feed merges them into one for each interval, which states the worst staleness.
package feed

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/host"
)

// ErrNoSource is returned by Open for a Source with nothing set.
var ErrNoSource = errors.New("say what to watch: a stream, streams, a service, a prefix, values or a shard")

// A Source is what to watch. It sets one field.
type Source struct {
	Stream, Streams, Service, Prefix, Values *string
	Shard                                    *uint32
}

// A Feed is a client.Watcher with fewer progress marks. Only one goroutine may use it.
type Feed struct {
	*client.Watcher
	shards int
	// asOf has, for each shard heard from, a time before which nothing is missing.
	asOf map[uint32]time.Time
	// lastMark is when the last mark was given, or the watch was opened, and
	// markedAllShards whether every shard had answered by then.
	lastMark        time.Time
	markedAllShards bool
	// held has, for each shard heard from, why it last held expiry, if it did.
	held map[uint32]api.HoldReason
}

// Open starts a watch. ctx covers only the start.
func Open(ctx context.Context, c *client.Client, s Source, options client.WatchOptions) (*Feed, error) {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	f := &Feed{shards: 1, asOf: make(map[uint32]time.Time), held: make(map[uint32]api.HoldReason), lastMark: time.Now()}
	switch {
	case s.Stream != nil:
		f.Watcher, err = c.WatchStream(ctx, *s.Stream, options)
	case s.Streams != nil:
		f.shards = cluster.Shards
		f.Watcher, err = c.WatchStreams(ctx, *s.Streams, options)
	case s.Service != nil:
		f.Watcher, err = c.WatchService(ctx, *s.Service, options)
	case s.Prefix != nil:
		f.shards = cluster.Shards
		f.Watcher, err = c.WatchPrefix(ctx, *s.Prefix, options)
	case s.Values != nil:
		f.shards = cluster.Shards
		f.Watcher, err = c.WatchValues(ctx, *s.Values, options)
	case s.Shard != nil:
		f.Watcher, err = c.WatchShard(ctx, *s.Shard, options)
	default:
		err = ErrNoSource
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Next is the Watcher's Next, but a progress mark speaks for all the shards.
func (f *Feed) Next(ctx context.Context) (client.Event, error) {
	for ctx.Err() == nil {
		e, err := f.Watcher.Next(ctx)
		if err != nil || f.shards == 1 {
			return e, err
		}
		if !e.AsOf.IsZero() {
			f.asOf[e.Shard] = e.AsOf
		}
		if e.Type == client.Snapshot || e.Type == client.Resync || e.Type == client.Progress {
			f.held[e.Shard] = e.ExpiryHeldReason
		}
		if e.Type != client.Progress {
			return e, nil
		}
		if f.markDue() {
			return f.mark(), nil
		}
	}
	return client.Event{}, ctx.Err()
}

// markDue doesn't wait for shards that have yet to answer, or one that is down
// would silence the watch. Silence is kept to mean that no shard is heard at all,
// which is when the reader should try another node.
func (f *Feed) markDue() bool {
	firstOfAllShards := !f.markedAllShards && len(f.asOf) == f.shards
	return firstOfAllShards || time.Since(f.lastMark) >= api.ProgressInterval
}

// mark returns a progress mark that is as stale as the stalest shard.
func (f *Feed) mark() client.Event {
	now := time.Now()
	f.lastMark = now
	f.markedAllShards = len(f.asOf) == f.shards
	staleness := client.UnknownStaleness
	if f.markedAllShards {
		oldest := slices.MinFunc(slices.Collect(maps.Values(f.asOf)), time.Time.Compare)
		staleness = min(now.Sub(oldest), client.UnknownStaleness)
	}
	e := client.Event{Type: client.Progress, Staleness: staleness, AsOf: now.Add(-staleness)}
	for _, reason := range f.held {
		e.ExpiryHeldReason = max(e.ExpiryHeldReason, reason) // Any will do, if it is always the same.
	}
	e.ExpiryHeld = e.ExpiryHeldReason != ""
	return e
}

// Millis rounds a staleness up to milliseconds, so that it stays an upper bound.
func Millis(staleness time.Duration) uint64 {
	ms := staleness / time.Millisecond
	if staleness%time.Millisecond > 0 {
		ms++
	}
	return uint64(ms)
}

// StalenessNow returns the staleness, in milliseconds, of an answer that is about to be
// passed on. The one that it came with leaves out the time that has gone by since.
func StalenessNow(asOf time.Time) uint64 {
	return Millis(min(host.Padded(min(time.Since(asOf), client.UnknownStaleness)), client.UnknownStaleness)) // Padding the age of the zero time would overflow.
}
