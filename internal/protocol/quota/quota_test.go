package quota

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// mapWith has two shards, which the nodes 1 and 2 write.
func mapWith(namespaces ...shardmap.Namespace) *shardmap.Map {
	m := shardmap.Found(1, []shardmap.Member{{ID: 1}, {ID: 2}, {ID: 3}}, 2, shardmap.Settings{Retention: time.Hour})
	m = m.Apply(2, 1, shardmap.Command{Closes: []shardmap.Close{
		{Shard: 0, Replicas: []shardmap.Replica{{Node: 1}, {Node: 2}}}, {Shard: 1, Replicas: []shardmap.Replica{{Node: 2}, {Node: 1}}},
	}})
	for _, n := range namespaces {
		m = m.Apply(m.Version+1, 1, shardmap.Command{Namespace: &shardmap.NamespaceChange{Revision: m.TableRevision, To: n}})
	}
	return m
}

func TestAShardThatHasMovedIsNotCountedTwice(t *testing.T) {
	m := mapWith(shardmap.Namespace{Retention: time.Hour, Quota: 100, WhenFull: api.WhenFull_TRIM})
	var l Ledger
	for node, shard := range map[shardmap.NodeID]record.ShardID{1: 0, 2: 1, 3: 1} {
		l.Hear(1, node, &peer.UseReport{Revision: 1, Shards: []record.ShardID{shard}, Uses: []peer.Use{{Bytes: 40, Newer: []uint64{0, 40}}}})
	}
	answers := 0
	l.Answer(1, m, func(_ shardmap.NodeID, got *peer.UseTotals) {
		if answers++; got.Totals[0] != (peer.UseTotal{Bytes: 80}) {
			t.Errorf("the total is %+v", got.Totals[0])
		}
	})
	if answers != 3 {
		t.Errorf("%d writers were answered", answers)
	}
}

func TestWhatEachShardKeepsAddsUpToTheTarget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		shards, sum := make([]ladder, 1+random.IntN(8)), ladder(nil)
		for i := range shards {
			for shards[i] = (ladder{0}); random.IntN(10) > 0; {
				shards[i] = append(shards[i], shards[i].rung(rungs)+random.Uint64N(2)*random.Uint64N(1<<40))
			}
			sum = sum.add(shards[i])
		}
		target, kept := 1+random.Uint64N(sum.rung(rungs)+1), uint64(0)
		place := sum.placeOf(target)
		for _, l := range shards {
			kept += l.at(place)
		}
		if fits := sum.rung(rungs) <= target; fits != (place == 0) || !fits && math.Abs(float64(kept)-float64(target)) > 16 {
			t.Fatalf("for %d of %v, the place is %v, which keeps %d", target, shards, place, kept)
		}
	}
}

// Three streams have 20%, 5% and 2% of the appends, and each other append is to a stream of its own.
func TestHotStreamsAreFoundAmongMillionsAndForgottenOnceQuiet(t *testing.T) {
	const perSweep = 10_000
	var h HotStreams
	now, shares := time.Second, []float64{0.2, 0.05, 0.02}
	for i := range 80 * perSweep {
		if i%perSweep == 0 {
			h.sweep(now)
			now += timing.Sweep
		}
		name := fmt.Sprint("cold/", i)
		switch turn := i % 100; { // A fixed order, which a fixed stride would misjudge.
		case turn < 20:
			name = "hot/0"
		case turn < 25:
			name = "hot/1"
		case turn < 27:
			name = "hot/2"
		}
		h.note(name, 1, 300)
	}
	for i, got := range h.Busiest(now)[:len(shares)] {
		want := shares[i] * perSweep / timing.Sweep.Seconds()
		if got.Stream != fmt.Sprint("hot/", i) || math.Abs(got.EventsPerSecond/want-1) > 0.2 {
			t.Errorf("place %d has %v, want %.0f a second", i, got, want)
		}
	}
	for end := now + 2*timing.HotStreamsWindow; now <= end; now += timing.Sweep {
		h.sweep(now)
	}
	if h.note("rare", 1, 1); len(h.Busiest(now)) != 1 {
		t.Errorf("after a quiet time and one append, the busiest are %v", h.Busiest(now))
	}
}

// meterWith returns one with so many namespaces, which have limits that are never reached, and appends to all of them.
func meterWith(namespaces int) (*Meter, []*api.Write) {
	var table []shardmap.Namespace
	for i := 1; i < namespaces; i++ {
		table = append(table, shardmap.Namespace{Prefix: fmt.Sprintf("tenant-%d/", i), Retention: time.Hour, Rate: 1 << 50})
	}
	m, writes := new(Meter), make([]*api.Write, 1024)
	m.Follow(mapWith(table...), 1)
	m.Refill(time.Second)
	m.Hot.sweep(1)
	for i := range writes {
		writes[i] = &api.Write{Name: fmt.Sprintf("tenant-%d/orders/%d", rand.N(namespaces), i), Events: [][]byte{make([]byte, 300)}}
	}
	return m, writes
}

func TestAnAppendAllocatesNothing(t *testing.T) {
	m, writes := meterWith(10)
	if allocations := testing.AllocsPerRun(100, func() {
		for _, w := range writes {
			m.Take(w)
		}
	}); allocations > 0 || m.Of("tenant-3/").Events == 0 {
		t.Errorf("%v allocations, for %d events", allocations, m.Of("tenant-3/").Events)
	}
}

func BenchmarkTake(b *testing.B) {
	for _, namespaces := range []int{1, 10, api.MaxNamespaces} {
		b.Run(fmt.Sprint(namespaces, " namespaces"), func(b *testing.B) {
			m, writes := meterWith(namespaces)
			for i := 0; b.Loop(); i++ {
				if m.Take(writes[i%1024]); i%8192 == 0 { // That is a sweep at 80,000 appends a second.
					m.Hot.sweep(1)
				}
			}
		})
	}
}

// Node 1 has the whole rate, and then no longer reaches the leader, while node 2 begins to take appends.
func TestAWriterThatCannotReachTheLeaderGivesUpItsShare(t *testing.T) {
	const rate, seconds, cutAt = 10, 60, 5 * time.Second
	m := mapWith(shardmap.Namespace{Retention: time.Hour, Rate: rate})
	var l Ledger
	meters, taken := make([]Meter, 2), 0
	for now := time.Millisecond; now < seconds*time.Second; now += 20 * time.Millisecond {
		for i := range meters {
			w := &meters[i]
			w.Follow(m, now)
			w.Refill(now)
			if (i == 0 || now > cutAt) && w.Take(&api.Write{Name: "a", Events: [][]byte{nil}}) == Admitted {
				taken++
			}
			if report := w.Sweep(now, m, nil); report != nil && (i == 1 || now < cutAt) {
				l.Hear(now, shardmap.NodeID(i+1), report)
			}
		}
		l.Answer(now, m, func(to shardmap.NodeID, totals *peer.UseTotals) { meters[to-1].Hear(now, totals, m, nil) })
	}
	if taken > rate*(seconds+len(m.Members)) {
		t.Errorf("%d appends were taken in %d s", taken, seconds)
	}
}
