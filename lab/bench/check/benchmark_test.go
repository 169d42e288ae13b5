package check

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

type noTimings struct{ timings }

func (*noTimings) Delivery(history.Kind, time.Duration, time.Duration) {}

// BenchmarkAppend checks an append, with its delivery to a watcher of its stream
// and to one of its shard, at Harborline's rate.
func BenchmarkAppend(b *testing.B) {
	const shards, streams, gap = 256, 10_000, time.Second / 150_000
	c := New(Config{Timeout: 30 * time.Second, Retention: time.Minute}, &noTimings{})
	for id := range streams + shards {
		r := history.Record{Op: history.Attach, Role: history.Watcher, Reader: uint64(id), Topic: history.Everything}
		if id < streams {
			r.Topic = history.Stream(id)
		}
		c.Observe(&r)
	}
	var next [shards]uint64
	var now time.Duration
	for b.Loop() {
		stream := rand.IntN(streams)
		shard := stream % shards
		now += gap
		r := history.Record{
			Op: history.Write, Kind: history.Event, Outcome: history.Acked, Topic: history.Stream(stream), Shard: uint32(shard),
			Offset: next[shard], Epoch: 1, Hash: uint64(now), Due: now, Sent: now, Got: now,
		}
		next[shard]++
		c.Observe(&r)
		for _, reader := range []int{stream, streams + shard} {
			r.Op, r.Reader = history.Entry, uint64(reader)
			c.Observe(&r)
		}
		c.Advance(now)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-held")
	if found := c.Result().Examples; len(found) > 0 {
		b.Fatal(found)
	}
}
