package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/bench/draw"
)

// BenchmarkHerd reads what one node's watchers missed in 15 s of workloads/herd.json.
// The node holds three fifths of the shards, and serves the watchers of one fifth.
func BenchmarkHerd(b *testing.B) {
	const shards, streams, perMs, nodes = 256, 10_000, 150, 5
	m, rng := newBenchMachine(b), rand.New(rand.NewPCG(1, 2))
	m.tuning.scrubDelay = time.Hour
	m.restart()
	stream := func(ranks *draw.Zipf) (name string, shard uint32) {
		name = fmt.Sprint("stream-", ranks.Draw(rng))
		return name, api.ShardOf(name, shards)
	}
	var next [shards]record.Offset
	appends, payload := draw.NewZipf(streams, 0.9), make([]byte, 2*loadPayload)
	for range 15_000 {
		var runs [shards][]record.Record
		for range perMs {
			if name, shard := stream(appends); shard%nodes < 3 {
				runs[shard] = append(runs[shard], record.New(record.Event, name, record.Origin{Producer: 1}, false, payload[:rng.IntN(len(payload))]))
			}
		}
		for shard, records := range runs {
			m.store.Append(record.Run{Shard: record.ShardID(shard), Epoch: 1, First: next[shard], Records: records})
			next[shard] += record.Offset(len(records))
		}
	}
	m.await(m.store.Sync)
	m.restart() // So that every file has its sidecar.

	watch := func(qs []record.Query, shard uint32, f record.Filter) []record.Query {
		if shard%nodes != 0 {
			return qs
		}
		return append(qs, record.Query{
			Shard: record.ShardID(shard), Epoch: 1, Range: record.Range{To: next[shard]}, Filter: f, MaxRecords: 2048, MaxBytes: 128 << 10,
		})
	}
	watchStreams := func(count int, zipf float64) (qs []record.Query) {
		ranks := draw.NewZipf(streams, zipf)
		for range count {
			name, shard := stream(ranks)
			qs = watch(qs, shard, record.Filter{Class: record.Stream, Name: name})
		}
		return qs
	}
	var whole []record.Query
	for shard := range uint32(shards) {
		whole = watch(whole, shard, record.Filter{})
	}
	for name, queries := range map[string][]record.Query{"shards": whole, "streams": watchStreams(7950, 0.2), "hot": watchStreams(50, 1.2)} {
		b.Run(name, func(b *testing.B) {
			records := 0
			before, _ := resources()
			for b.Loop() {
				m.store.records.handles.close() // A herd finds no file open.
				for queue := queries[:len(queries):len(queries)]; len(queue) > 0; queue = queue[1:] {
					q := queue[0]
					page := m.store.records.read(q)
					if records, q.Range.From = records+len(page.Entries), page.Next; page.Next < q.Range.To {
						queue = append(queue, q)
					}
				}
			}
			after, _ := resources()
			b.ReportMetric(float64(after-before)/float64(records), "cpu-ns/record")
			b.ReportMetric(float64(records/b.N), "records")
		})
	}
}
