package quota

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A countedShard has writes of some sizes, one at each offset. It has no exact count before countedAt.
type countedShard struct {
	now       *time.Duration
	sizes     []uint64
	countedAt time.Duration
}

func (s *countedShard) Applied() record.Offset { return record.Offset(len(s.sizes)) }

func (s *countedShard) RemovalsEnd() record.Offset { return 0 }

func (s *countedShard) TimeOfDay() time.Time { return time.Time{} }

func (s *countedShard) UsedFrom(_ string, from record.Offset, _ bool) (bytes uint64, known bool) {
	for _, size := range s.sizes[from:] {
		bytes += size
	}
	return bytes, true
}

func (s *countedShard) CountExactly(_ string, r record.Range) (count history.Count) {
	if *s.now < s.countedAt {
		return count
	}
	var bytes uint64
	for at := min(r.To, s.Applied()); at >= r.From; at-- {
		count.Cuts = append(count.Cuts, history.Cut{Offset: at, Bytes: bytes})
		if at == 0 {
			break
		}
		bytes += s.sizes[at-1]
	}
	slices.Reverse(count.Cuts)
	count.At = *s.now
	return count
}

// A shardView is a shard as one node has it.
type shardView struct {
	*countedShard
	serving bool
}

func (v *shardView) Serving() bool { return v.serving }

type trouble struct {
	// With blinks, a shard now and then doesn't serve for a sweep, so that its writer begins its survey again.
	blinks bool
}

// keptByATrim fills a namespace past its quota within a few seconds, and returns what its writers then leave.
// They sweep out of step, and the last shard of each is empty, or nearly, and slow to count.
func keptByATrim(random *rand.Rand, quota, full uint64, with trouble) (kept uint64) {
	const writers, count, tick = 3, 12, 10 * time.Millisecond
	const ticksPerSweep = int(timing.Sweep / tick)
	m := shardmap.Found(1, []shardmap.Member{{ID: 1}, {ID: 2}, {ID: 3}}, count, shardmap.Settings{Retention: time.Hour})
	apply := func(c shardmap.Command) { m = m.Apply(m.Version+1, 1, c) }
	now, shards, views := time.Minute, make([]*countedShard, count), make([][]Shard, writers)
	for id := range shards {
		shards[id] = &countedShard{now: &now}
		apply(shardmap.Command{Closes: []shardmap.Close{{Shard: record.ShardID(id), Replicas: []shardmap.Replica{
			{Node: shardmap.NodeID(1 + id%writers)}, {Node: shardmap.NodeID(1 + (id+1)%writers)},
		}}}})
		for w := range views {
			views[w] = append(views[w], &shardView{shards[id], id%writers == w})
		}
	}
	apply(shardmap.Command{Namespace: &shardmap.NamespaceChange{
		Revision: m.TableRevision, To: shardmap.Namespace{Retention: time.Hour, Quota: quota, WhenFull: api.WhenFull_TRIM},
	}})
	add := func(shard int) uint64 {
		size := quota/400 + random.Uint64N(quota/200)
		shards[shard].sizes = append(shards[shard].sizes, size)
		return size
	}
	var l Ledger
	meters, phases := make([]Meter, writers), random.Perm(2*ticksPerSweep)
	held := add(count-1) + add(count-2)
	for i := range 1500 {
		now += tick
		if i > phases[writers] && held < full {
			held += add(random.IntN(count - writers))
			for _, s := range shards[count-writers:] {
				s.countedAt = now + time.Duration(random.IntN(100))*tick
			}
		}
		for w := range meters {
			if i < phases[w] || (i-phases[w])%ticksPerSweep != 0 {
				continue
			}
			meters[w].Follow(m, now)
			views[w][count-writers+w].(*shardView).serving = !with.blinks || i > 600 || random.IntN(10) > 0
			if report := meters[w].Sweep(now, m, views[w]); report != nil {
				l.Hear(now, shardmap.NodeID(w+1), report)
			}
		}
		if random.IntN(ticksPerSweep) == 0 {
			l.Answer(now, m, func(to shardmap.NodeID, totals *peer.UseTotals) {
				apply(shardmap.Command{Trims: meters[to-1].Hear(now, totals, m, views[to-1])})
			})
		}
	}
	for id, s := range shards {
		bytes, _ := s.UsedFrom("", m.Shards[id].GivenUpIn(0), false)
		kept += bytes
	}
	return kept
}

func TestWritersThatCountAtDifferentMomentsLeaveFifteenSixteenths(t *testing.T) {
	const quota = 4_000_000
	for seed := range uint64(1000) {
		if kept := keptByATrim(rand.New(rand.NewPCG(seed, 0)), quota, quota/100*(101+seed/2%10), trouble{blinks: seed%2 == 1}); kept < quota/16*15 || kept > quota {
			t.Errorf("with seed %d, a trim left %d bytes of a quota of %d", seed, kept, quota)
		}
	}
}

// One answer has some shards give up more than their share, and the next, which keeps less, must allow for that.
func TestRoundingDoesNotAddUpOverTheAnswersOfARound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		a, whole := Account{decided: map[part]record.Offset{}}, make([]*countedShard, 2+random.IntN(4))
		var shards []Shard
		for id := range whole {
			s := &countedShard{now: new(time.Duration)}
			for range 1 + random.IntN(4) {
				s.sizes = append(s.sizes, 1+random.Uint64N(100))
			}
			cuts := s.CountExactly("", record.Range{To: history.Unbounded}).Cuts
			l := shardLadder{ladder{0, cuts[0].Bytes}, part{shard: record.ShardID(id)}, cuts}
			a.survey.ladders, a.survey.sum = append(a.survey.ladders, l), a.survey.sum.add(l.ladder)
			whole[id], shards = s, append(shards, &shardView{s, true})
		}
		keep := 0.5 + random.Float64()/2
		a.decideTrims(keep, shards)
		keep -= random.Float64() / 4
		a.decideTrims(keep, shards)
		var kept uint64
		for id, s := range whole {
			bytes, _ := s.UsedFrom("", a.decided[part{shard: record.ShardID(id)}], false)
			kept += bytes
		}
		if want := a.survey.sum.at(keep); kept < want {
			t.Fatalf("the shards keep %d bytes of %v, and their share is %d", kept, a.survey.sum, want)
		}
	}
}

func TestEveryWriterTakesItsPartOfATrim(t *testing.T) {
	const quota = 4_000_000
	for seed := range uint64(200) {
		// A write has at most 0.75%. Each writer may round up by one, and one more may follow the round's start.
		if kept := keptByATrim(rand.New(rand.NewPCG(seed, 0)), quota, quota+1, trouble{}); kept > quota/16*15+4*quota/400*3 {
			t.Errorf("with seed %d, a trim left %d bytes of a quota of %d", seed, kept, quota)
		}
	}
}
