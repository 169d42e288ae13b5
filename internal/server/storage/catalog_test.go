package storage

import (
	"runtime"
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

const manyShards = 256

func withFullSizeFiles(m *machine) { m.tuning.fileBytes = defaultTuning.fileBytes }

// appendEpochs gives each of manyShards some epochs, with one record in each.
func (m *machine) appendEpochs(epochs int) {
	records := []record.Record{record.New(record.Event, "stream", record.Origin{Producer: 1}, false, make([]byte, 100))}
	for i := range epochs {
		for shard := range record.ShardID(manyShards) {
			m.store.Append(record.Run{Shard: shard, Epoch: record.Epoch(i + 1), First: record.Offset(i), Records: records})
		}
		if i%16 == 15 || i == epochs-1 {
			m.await(m.store.Sync)
		}
	}
	m.store.records.finishFiles()
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // What a sync.Pool holds survives one collection.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func TestAnOldEpochTakesLittleMemory(t *testing.T) {
	// The buffers take 3 to 6 MB, depending on how the writes were batched. With fewer epochs, that would decide.
	const epochs, mostBytesEach = 3000, 22
	m := newMachine(t, onRealDisk, withFullSizeFiles)
	empty := liveHeap()
	check := func(when string) {
		if each := (liveHeap() - empty) / (manyShards * epochs); each > mostBytesEach {
			t.Errorf("%s, an epoch takes %.0f bytes", when, each)
		}
	}
	m.appendEpochs(epochs)
	check("once written")
	m.restart()
	check("after a restart")
}

func TestTheScrubMakesLittleGarbage(t *testing.T) {
	const epochs, mostBytesEach = 1000, 64
	m := newMachine(t, onRealDisk, withFullSizeFiles)
	m.appendEpochs(epochs)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reader := new(fileReader)
	for _, f := range m.store.records.catalog.list() {
		m.store.records.check(f, reader, m.store.records.countScrubbed)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / (manyShards * epochs); each > mostBytesEach {
		t.Errorf("the scrub allocates %d bytes for each epoch", each)
	}
}

// BenchmarkOldEpochs measures a log with 870,400 epochs.
func BenchmarkOldEpochs(b *testing.B) {
	const epochs = 3400
	m := newMachine(b, onRealDisk, withFullSizeFiles, func(m *machine) { m.tuning.tick = defaultTuning.tick })
	empty := liveHeap()
	m.appendEpochs(epochs)
	written := liveHeap()

	b.Run("restart", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			m.restart()
		}
		b.ReportMetric((written-empty)/(manyShards*epochs), "written-B/epoch")
		b.ReportMetric((liveHeap()-empty)/(manyShards*epochs), "restarted-B/epoch")
	})
	b.Run("collect garbage", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	b.Run("ask what every epoch holds", func(b *testing.B) {
		for b.Loop() {
			for i := range manyShards * epochs {
				m.store.Held(record.ShardID(i/epochs), record.Epoch(i%epochs+1))
			}
		}
	})
	b.Run("drop the older half", func(b *testing.B) {
		floors := make([]disk.Floor, manyShards)
		for shard := range floors {
			floors[shard] = disk.Floor{Epoch: epochs / 2, Offset: epochs/2 - 1}
		}
		m.store.records.drop(floors) // Only the first call deletes. The janitor repeats it at each tick.
		for b.Loop() {
			m.store.records.drop(floors)
		}
	})
}
