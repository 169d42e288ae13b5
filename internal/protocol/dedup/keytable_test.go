package dedup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

const testKeySeed = 0x9e3779b97f4a7c15

func randomKey(random *rand.Rand) (key record.Key) {
	binary.LittleEndian.PutUint64(key[:], random.Uint64())
	binary.LittleEndian.PutUint64(key[8:], random.Uint64())
	return key
}

func TestTheKeyTableAgreesWithAList(t *testing.T) {
	type added struct {
		key     record.Key
		outcome Outcome
		ticks   int
	}
	var (
		random = rand.New(rand.NewPCG(1, 2))
		// The twin is never restored or searched, like a follower that stays up.
		table, twin keyTable
		list        []added
		ticks       int
	)
	for round := range 60 {
		for range random.IntN(200) * (round / 15 % 2) { // Every other stretch lets the table run empty.
			a := added{randomKey(random), Outcome{Committed, byte(random.IntN(256)), record.Epoch(random.Uint64()), record.Offset(random.Uint64() >> 8)}, ticks}
			tenant := access.Tenant(random.Uint64N(3))
			table.add(a.key, tenant, a.outcome, testKeySeed)
			twin.add(a.key, tenant, a.outcome, testKeySeed)
			list = append(list, a)
		}
		live := 0
		for _, a := range list {
			key, outcome, found := table.find(a.key, false, testKeySeed)
			_, _, foundAfterTick := table.find(a.key, true, testKeySeed)
			if age := ticks - a.ticks; found != (age <= keyTicks) || foundAfterTick != (age < keyTicks) {
				t.Fatalf("a key that is %d ticks old: found %t, and %t after the next", age, found, foundAfterTick)
			}
			if found {
				live++
			}
			if found && (key != a.key || outcome != a.outcome) {
				t.Fatalf("found %v, want %v", outcome, a.outcome)
			}
		}
		if table.held.Total() != live {
			t.Fatalf("%d keys are charged, and %d are live", table.held.Total(), live)
		}
		if round%7 == 0 {
			encoded := codec.Append(nil, table.save())
			if !bytes.Equal(encoded, codec.Append(nil, twin.save())) {
				t.Fatal("two replicas encode the same keys differently")
			}
			table = decodeKeys(t, encoded)
		}
		table.tick()
		twin.tick()
		ticks++
	}
}

// The table is restored once in the middle of a chunk, and once with its last chunk full.
func TestALargeGenerationKeepsItsKeysInChunks(t *testing.T) {
	const chunkKeys = keyChunkBytes / keyEntryBytes
	random := rand.New(rand.NewPCG(1, 2))
	var table keyTable
	var keys []record.Key
	for _, count := range []int{chunkKeys + 10, 2 * chunkKeys, 2*chunkKeys + 10} {
		for i := len(keys); i < count; i++ {
			keys = append(keys, randomKey(random))
			table.add(keys[i], 1, Outcome{Offset: record.Offset(i)}, testKeySeed)
		}
		for _, c := range table.generations[0].chunks {
			if len(c.entries) > keyChunkBytes || len(c.entries) == keyChunkBytes && c.indexed != chunkKeys {
				t.Fatalf("with %d keys, a chunk has %d bytes, and %d keys in its index", count, len(c.entries), c.indexed)
			}
		}
		for i, key := range keys {
			if _, outcome, found := table.find(key, false, testKeySeed); !found || outcome.Offset != record.Offset(i) {
				t.Fatalf("key %d of %d: found %t, with offset %d", i, count, found, outcome.Offset)
			}
		}
		table = decodeKeys(t, codec.Append(nil, table.save()))
	}
}

func decodeKeys(t testing.TB, encoded []byte) keyTable {
	var saved []savedKeys
	if err := codec.Decode(encoded, &saved); err != nil {
		t.Fatal(err)
	}
	table, err := restoreKeys(saved, testKeySeed)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestMalformedKeysAreNotRestored(t *testing.T) {
	one := savedChunks{make([]byte, keyEntryBytes)}
	for name, saved := range map[string][]savedKeys{
		"part of an entry":     {{Entries: savedChunks{one[0][1:]}}},
		"a tenant, no count":   {{Entries: one, Tenants: []uint64{1}}},
		"a key with no tenant": {{Entries: one}},
		"too high a count":     {{Entries: one, Tenants: []uint64{1, 2}}},
		"too many generations": make([]savedKeys, keyTicks+2),
	} {
		if _, err := restoreKeys(saved, testKeySeed); err == nil {
			t.Errorf("%s was restored", name)
		}
	}
}

// BenchmarkKeys measures a shard that takes 5,250 keys a second, just before a tick.
func BenchmarkKeys(b *testing.B) {
	const perGeneration = 5250 * 15
	random := rand.New(rand.NewPCG(1, 2))
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var table keyTable
	empty := heap()
	for range keyTicks + 1 {
		table.tick()
		for range perGeneration {
			table.add(randomKey(random), 1, Outcome{}, testKeySeed)
		}
	}
	follower := heap()
	table.find(record.Key{}, false, testKeySeed)
	writer, keys := heap(), float64(table.held.Total())
	encode := func() []byte {
		return codec.Append(make([]byte, 0, int(keys)*keyEntryBytes+framing), table.save())
	}

	b.Run("miss", func(b *testing.B) {
		for b.Loop() {
			table.find(randomKey(random), false, testKeySeed)
		}
		b.ReportMetric((follower-empty)/keys, "follower-B/key")
		b.ReportMetric((writer-empty)/keys, "writer-B/key")
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			b.SetBytes(int64(len(encode())))
		}
	})
	b.Run("decode", func(b *testing.B) {
		encoded := encode()
		for b.Loop() {
			decodeKeys(b, encoded)
		}
	})
	b.Run("first look-up of a new writer", func(b *testing.B) {
		for b.Loop() {
			table.forgetIndexes()
			table.find(record.Key{}, false, testKeySeed)
		}
	})
}

// forgetIndexes leaves only those that a follower has.
func (t *keyTable) forgetIndexes() {
	for _, g := range t.generations {
		for i := range g.chunks {
			if c := &g.chunks[i]; len(c.entries) < keyChunkBytes {
				c.index = nil
			}
		}
	}
}

// BenchmarkLargestGeneration gives one generation all the keys that a shard may have, and
// reports the longest that any one took. A writer looks each key up first.
func BenchmarkLargestGeneration(b *testing.B) {
	for _, role := range []string{"follower", "writer"} {
		b.Run(role, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			var longest time.Duration
			var table keyTable
			for b.Loop() {
				table = keyTable{}
				for range api.MaxShardKeys {
					key, began := randomKey(random), time.Now()
					if role == "writer" {
						table.find(key, false, testKeySeed)
					}
					table.add(key, 1, Outcome{}, testKeySeed)
					longest = max(longest, time.Since(began))
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
			table.forgetIndexes()
			began := time.Now()
			table.find(record.Key{}, false, testKeySeed)
			b.ReportMetric(time.Since(began).Seconds()*1000, "new-writer-ms")
		})
	}
}

// framing is what a checkpoint allows for beside its tables.
const framing = 512
