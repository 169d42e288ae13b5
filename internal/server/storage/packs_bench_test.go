package storage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// Harborline's load gives an average node of five about so many records a second, and packs a day.
const shardsPerNode, recordsPerSecond, packsPerDay = 154, 90_000, 490_000

// The manifest lists packs that are not there, which a start would not notice, since it opens none.
func BenchmarkOpenPacks(b *testing.B) {
	for _, days := range []int{1, 4} {
		b.Run(fmt.Sprint(days, "-days"), func(b *testing.B) {
			m := newMachine(b, onRealDisk)
			p := m.store.records.packs
			for id := packID(1); id <= packID(days*packsPerDay); id++ {
				from := record.Offset(id/shardsPerNode) * 18_000
				contents := pack.Contents{Shard: record.ShardID(id % shardsPerNode), Stretches: []record.Stretch{{Epoch: 1, Range: record.Range{From: from, To: from + 18_000}}}}
				info := infoOf(contents, 7e6, uint64(id)*180_000)
				info.id, p.nextID = id, id+1
				p.inspect(info.shard, func(s *shardPacks) { s.add(info, contents.Stretches) })
				if id%packsPerFolder == 1 {
					m.must(p.dir.sub(id.folder()).make())
				}
			}
			began := time.Now()
			m.must(p.saveManifest())
			save := time.Since(began)
			heap := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc) / 1e6
			}
			before, opened := heap(), p
			for b.Loop() {
				var err error
				opened, err = openPacks(p.env, p.handles)
				m.must(err)
			}
			b.ReportMetric(heap()-before, "MB")
			b.ReportMetric(save.Seconds(), "s/save")
			runtime.KeepAlive(opened)
		})
	}
}

// cpuTime returns what the process has used so far.
func cpuTime(m *machine) time.Duration {
	var usage unix.Rusage
	m.must(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// This has all the work of a pass and of the directory, with the log in the page cache. It then has retention purge every pack.
func BenchmarkPacking(b *testing.B) {
	const records = 2_500_000
	var cpu, wall, purgeCPU, purgeWall time.Duration
	for b.Loop() {
		m := newMachine(b, onRealDisk, func(m *machine) {
			m.tuning = defaultTuning
			m.tuning.packAfter, m.tuning.scrubDelay = time.Second, time.Hour
		})
		var ends [shardsPerNode]record.Offset
		payloads := make([]byte, 8<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payloads)
		for i := range records {
			shard, data := m.rng.IntN(shardsPerNode), payloads[m.rng.IntN(7<<20):][:int(64*math.Pow(16, m.rng.Float64()))]
			r := record.New(record.Event, fmt.Sprint("wf/", m.rng.IntN(1+m.rng.IntN(400))), record.Origin{Producer: 1, Sequence: uint64(i), Floor: uint64(i)}, false, data)
			m.store.Append(record.Run{Shard: record.ShardID(shard), Epoch: 1, First: ends[shard], Records: []record.Record{r}})
			if ends[shard]++; i%10_000 == 9_999 {
				m.await(m.store.Sync)
			}
		}
		before, began := cpuTime(m), time.Now()
		for m.store.Drop(nil); m.store.records.catalog.fileCount() > 0; {
			time.Sleep(100 * time.Millisecond)
		}
		cpu, wall = cpu+cpuTime(m)-before, wall+time.Since(began)

		before, began = cpuTime(m), time.Now()
		for shard, end := range ends {
			m.store.Remove(record.ShardID(shard), &record.Removal{Floors: record.Floors{{Offset: end}}, EndOf: someRemoval.EndOf})
		}
		for m.store.records.packs.size() > 16<<20 {
			time.Sleep(100 * time.Millisecond)
		}
		purgeCPU, purgeWall = purgeCPU+cpuTime(m)-before, purgeWall+time.Since(began)
		m.stop()
	}
	b.ReportMetric(cpu.Seconds()/float64(b.N)/records*recordsPerSecond, "cores/node")
	b.ReportMetric(float64(b.N)*records/wall.Seconds(), "records/s")
	b.ReportMetric(purgeCPU.Seconds()/float64(b.N)/records*recordsPerSecond, "purge-cores/node")
	b.ReportMetric(float64(b.N)*records/purgeWall.Seconds(), "purged/s")
}
