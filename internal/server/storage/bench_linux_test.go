package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

var retainedGB = flag.Int("retained-gb", 1, "size of the log that BenchmarkRetained reads")

// One node's share of the Harborline workload.
const (
	loadShards       = 150
	loadRecordsPerMs = 90
	loadPayload      = 346
	loadStreams      = 100_000
)

// A load is runs of one or two records, spread evenly over shards and streams.
type load struct {
	rng *rand.Rand
	// records has, for each shard, one record of each of its streams.
	records [loadShards][]record.Record
	next    [loadShards]record.Offset
}

func newLoad() *load {
	l, payload := &load{rng: rand.New(rand.NewPCG(1, 2))}, make([]byte, loadPayload)
	for i := range loadStreams {
		r := record.New(record.Event, fmt.Sprintf("execution/%010d", i), record.Origin{Producer: 1, Sequence: 1 << 20, Floor: 1 << 20}, false, payload)
		l.records[i%loadShards] = append(l.records[i%loadShards], r)
	}
	return l
}

func (l *load) append(s *Store, records int) {
	for records > 0 {
		shard, n := l.rng.IntN(loadShards), min(1+l.rng.IntN(2), records)
		i := l.rng.IntN(len(l.records[shard]) - 1)
		s.Append(record.Run{Shard: record.ShardID(shard), Epoch: 1, First: l.next[shard], Records: l.records[shard][i : i+n]})
		l.next[shard] += record.Offset(n)
		records -= n
	}
}

// replay asks for the last limit events of a random stream, among the last
// window records of its shard.
func (l *load) replay(window record.Offset, limit int) record.Query {
	shard := l.rng.IntN(loadShards)
	name := l.records[shard][l.rng.IntN(len(l.records[shard]))].Name()
	return record.Query{
		Shard: record.ShardID(shard), Epoch: 1,
		Range:    record.Range{From: l.next[shard] - min(window, l.next[shard]), To: l.next[shard]},
		Filter:   record.Filter{Class: record.Stream, Name: string(name)},
		Backward: true, MaxRecords: limit, MaxBytes: 1 << 20,
	}
}

func newBenchMachine(b *testing.B) *machine {
	return newMachine(b, onRealDisk, func(m *machine) { m.tuning = defaultTuning })
}

// resources returns the process's CPU time, and the bytes it has sent to disk.
func resources() (cpu time.Duration, written int64) {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), int64(u.Oublock) * 512
}

func BenchmarkLoneAppend(b *testing.B) {
	m, l := newBenchMachine(b), newLoad()
	for b.Loop() {
		l.append(m.store, 1)
		m.await(m.store.Sync)
	}
}

// BenchmarkSteadyLoad offers a second of load in each iteration, and keeps four.
// Its cores include the goroutine that stands in for the node.
func BenchmarkSteadyLoad(b *testing.B) {
	m, l := newBenchMachine(b), newLoad()
	var waits []time.Duration
	var history [][loadShards]record.Offset
	second := func() {
		began := time.Now()
		for sent := 0; sent < 1000*loadRecordsPerMs; time.Sleep(time.Millisecond) {
			now := time.Now()
			due := min(int(now.Sub(began).Microseconds())*loadRecordsPerMs/1000, 1000*loadRecordsPerMs)
			l.append(m.store, due-sent)
			m.store.Sync(func() { waits = append(waits, time.Since(now)) })
			for sent = due; len(m.posted) > 0; {
				(<-m.posted)()
			}
		}
		if history = append(history, l.next); len(history) > 4 {
			var floors []disk.Floor
			for _, offset := range history[len(history)-5] {
				floors = append(floors, disk.Floor{Offset: offset})
			}
			m.store.Drop(floors)
		}
	}
	for range 9 {
		second()
	}
	waits = nil
	cpu, written := resources()
	before := m.store.Stats()
	for b.Loop() {
		second()
	}
	cpuAfter, writtenAfter := resources()
	after := m.store.Stats()
	syncs := float64(after.Syncs - before.Syncs)
	slices.Sort(waits)
	b.ReportMetric(float64(cpuAfter-cpu)/float64(b.Elapsed()), "cores")
	b.ReportMetric(float64(writtenAfter-written)/float64(b.N*1000*loadRecordsPerMs*loadPayload), "disk-B/payload-B")
	b.ReportMetric(syncs/b.Elapsed().Seconds(), "syncs/s")
	b.ReportMetric(float64((after.SyncTime-before.SyncTime).Microseconds())/syncs, "µs/sync")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkRetained(b *testing.B) {
	m, l := newBenchMachine(b), newLoad()
	m.tuning.scrubDelay = time.Hour
	m.restart()
	for m.store.Stats().WrittenBytes < uint64(*retainedGB)<<30 {
		l.append(m.store, 10_000)
		m.await(m.store.Sync)
	}
	evict := func(b *testing.B) {
		b.StopTimer()
		defer b.StartTimer()
		for _, path := range m.files(logDir, "") {
			if f, _, err := m.root().open(path); err == nil {
				m.must(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
				m.must(f.Close())
			}
		}
	}
	read := func(queries int, window record.Offset, limit int) (records int) {
		for range queries {
			m.store.Read(l.replay(window, limit), func(p record.Page) { records += len(p.Entries) })
		}
		for range queries {
			m.Step()
		}
		return records
	}

	// Watchers of 20,000 streams each catch up on 50 events.
	b.Run("Herd", func(b *testing.B) {
		records := 0
		for b.Loop() {
			records += read(20_000, 50*loadStreams/loadShards, 100)
		}
		b.ReportMetric(float64(records)/b.Elapsed().Seconds(), "records/s")
	})
	for _, cache := range []string{"cached", "uncached"} {
		run := func(name string, op func()) {
			b.Run(name+"/"+cache, func(b *testing.B) {
				for b.Loop() {
					if cache == "uncached" {
						evict(b)
					}
					op()
				}
			})
		}
		run("Reopen", m.restart)
		run("Last100", func() { read(1, 1<<62, 100) })
		// The worst case: a stream so cold that every file is searched.
		run("AbsentStream", func() {
			q := l.replay(1<<62, 100)
			q.Filter.Name += "-absent"
			m.await(func(done func()) { m.store.Read(q, func(record.Page) { done() }) })
		})
	}
}
