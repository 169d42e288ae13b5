package timers

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestASortedSetIsASortedSliceAndItsSnapshotsStay(t *testing.T) {
	for seed := range uint64(10) {
		var s sortedSet
		var want []string
		var snapshot [][]byte
		var snapped []byte
		random := rand.New(rand.NewPCG(seed, 0))
		for step := range 4000 {
			item := fmt.Sprint(random.IntN(1e6)) + strings.Repeat(".", random.IntN([]int{20, 200, 3 * pageBytes}[random.IntN(21)/10]))
			i, found := slices.BinarySearch(want, item)
			if shrinking := step%2000 > 1000; i < len(want) && (found || shrinking || random.IntN(5) == 0) {
				s.remove(want[i])
				want = slices.Delete(want, i, i+1)
			} else if !shrinking {
				s.add(item)
				want = slices.Insert(want, i, item)
			}
			if step%50 != 0 {
				continue
			}
			var got []string
			for item := range s.from(item) {
				got = append(got, string(item))
			}
			if !slices.Equal(got, want[i:]) || s.len != len(want) || !bytes.Equal(slices.Concat(snapshot...), snapped) {
				t.Fatalf("seed %d, step %d: it has %d of %d items, or its snapshot has changed", seed, step, len(got), len(want)-i)
			}
			snapshot = s.snapshot()
			snapped = slices.Concat(snapshot...)
		}
	}
}

// BenchmarkAMillionTimers has them in 64 shards, with names of 29 bytes and payloads of 32.
func BenchmarkAMillionTimers(b *testing.B) {
	for b.Loop() {
		tables := make([]table, 64)
		for i := range uint64(1_000_000) {
			t := Timer{Stream: fmt.Sprintf("crowd/%016x", i*0x9e3779b97f4a7c15), ID: "timeout", AtMs: epochMs + int64(i), Data: strings.Repeat(".", 32), revision: 1 << 47}
			tables[i%64].add(t.encode())
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
		runtime.KeepAlive(tables)
	}
}
