package storage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// BenchmarkSteadyPacking gives one Store a node's share of Harborline's load in real time, with a sync each millisecond and
// a minute of retention. An operation is ten seconds, and each prints a line. Run it with -benchtime 60x for ten minutes.
func BenchmarkSteadyPacking(b *testing.B) {
	const period, retainedPeriods = 10 * time.Second, 6
	m := newMachine(b, onRealDisk, func(m *machine) { m.tuning = defaultTuning })
	m.store.Drop(nil)
	load := newSteadyLoad()
	var ends [][shardsPerNode]record.Offset
	fmt.Println("    s  cores  sync ms: p50    p99  p99.9 longest  garbage MB/s  unpacked MB  on disk MB")
	for b.Loop() {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		cpu, syncs := cpuTime(m), load.play(m, period)
		cpu = cpuTime(m) - cpu
		runtime.ReadMemStats(&after)
		slices.Sort(syncs)
		ms := func(q float64) float64 { return syncs[int(q*float64(len(syncs)-1))].Seconds() * 1e3 }
		ends = append(ends, load.ends)
		fmt.Printf("%5d %6.3f %13.2f %6.2f %6.2f %7.2f %13.1f %12d %11d\n", 10*len(ends), cpu.Seconds()/period.Seconds(), ms(0.5), ms(0.99), ms(0.999), ms(1),
			float64(after.TotalAlloc-before.TotalAlloc)/1e6/period.Seconds(), m.store.unpackedBytes.Load()/1e6, m.store.Usage().LogBytes/1e6)
		if len(ends) <= retainedPeriods {
			continue
		}
		// Only stubs are left of what is older than the retention, and nothing of what is twice as old.
		floors := make([]disk.Floor, shardsPerNode)
		for shard := range floors {
			if len(ends) > 2*retainedPeriods {
				floors[shard] = disk.Floor{Epoch: 1, Offset: ends[len(ends)-1-2*retainedPeriods][shard]}
			}
			m.store.Remove(record.ShardID(shard), &record.Removal{Floors: record.Floors{{Offset: ends[len(ends)-1-retainedPeriods][shard]}}, EndOf: someRemoval.EndOf})
		}
		m.store.Drop(floors)
	}
}

// A steadyLoad appends the same few thousand events again and again, so that making them costs nothing.
type steadyLoad struct {
	rng    *rand.Rand
	events []record.Record
	ends   [shardsPerNode]record.Offset
}

func newSteadyLoad() *steadyLoad {
	l := &steadyLoad{rng: rand.New(rand.NewPCG(1, 2)), events: make([]record.Record, 1<<12)}
	payloads := rand.NewChaCha8([32]byte{})
	for i := range l.events {
		data := make([]byte, int(64*math.Pow(16, l.rng.Float64())))
		_, _ = payloads.Read(data)
		l.events[i] = record.New(record.Event, fmt.Sprint("wf/", l.rng.IntN(1+l.rng.IntN(100))), record.Origin{Producer: 1, Sequence: uint64(i), Floor: uint64(i)}, false, data)
	}
	return l
}

// play returns how long each sync took.
func (l *steadyLoad) play(m *machine, d time.Duration) (syncs []time.Duration) {
	for began, sent := time.Now(), 0; time.Since(began) < d; {
		round := time.Now()
		for due := int(time.Since(began).Seconds() * recordsPerSecond); sent < due; sent++ {
			shard := l.rng.IntN(shardsPerNode)
			event := (int(l.ends[shard]) + 61*shard) % len(l.events)
			m.store.Append(record.Run{Shard: record.ShardID(shard), Epoch: 1, First: l.ends[shard], Records: l.events[event : event+1]})
			l.ends[shard]++
		}
		asked := time.Now()
		m.store.Sync(func() {})
		<-m.posted
		syncs = append(syncs, time.Since(asked))
		time.Sleep(time.Millisecond - time.Since(round))
	}
	return syncs
}
