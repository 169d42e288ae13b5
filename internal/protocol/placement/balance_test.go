package placement

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const shards = 256

func found(random *rand.Rand, nodes int) *shardmap.Map {
	var founders []shardmap.Member
	for range nodes {
		founders = append(founders, shardmap.Member{ID: shardmap.NodeID(random.Uint64())})
	}
	return shardmap.Found(1, founders, shards, shardmap.Settings{})
}

// skewed returns the loads of shards that share 10,000 streams with a Zipf exponent of 0.9.
func skewed(random *rand.Rand) []float64 {
	loads := make([]float64, shards)
	for rank := 1.0; rank <= 10_000; rank++ {
		loads[random.IntN(shards)] += 10_000 / math.Pow(rank, 0.9)
	}
	return loads
}

func apply(m *shardmap.Map, plan []shardmap.Reorder) *shardmap.Map {
	return m.Apply(m.Version+1, m.Term, shardmap.Command{Reorders: plan})
}

// balance knows nothing of the nodes' strains.
func balance(m *shardmap.Map, loads []float64) []shardmap.Reorder {
	plan, _ := Balance(m, loads, nil, nil)
	return plan
}

// busiest returns the busiest writer's load against the mean, without one node.
func busiest(m *shardmap.Map, loads []float64, lost shardmap.NodeID) float64 {
	byNode, total := map[shardmap.NodeID]float64{}, 0.0
	for id, s := range m.Shards {
		writer := s.Homes[0]
		if writer == lost {
			writer = s.Homes[1]
		}
		byNode[writer] += loads[id]
		total += loads[id]
	}
	return slices.Max(slices.Collect(maps.Values(byNode))) * float64(len(byNode)) / total
}

func TestBalanceEvensTheLoadAndThenLeavesItAlone(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, loads := found(random, 5), skewed(random)
		m = apply(m, balance(m, loads))
		if got := busiest(m, loads, 0); got > 1.12 {
			t.Errorf("seed %d: the busiest node has %.2f times the mean", seed, got)
		}
		for _, lost := range m.Members {
			if got := busiest(m, loads, lost.ID); got > 1.2 {
				t.Errorf("seed %d: with a node lost, the busiest has %.2f times the mean", seed, got)
			}
		}

		// Measurements waver. One more plan may settle a load that was at the limit, and then no writer moves.
		moves := 0
		for range 20 {
			measured := slices.Clone(loads)
			for i := range measured {
				measured[i] *= 1 + 0.02*random.NormFloat64()
			}
			plan := balance(m, measured)
			if movesWriter(m, plan) {
				moves++
			}
			m = apply(m, plan)
		}
		if moves > 1 {
			t.Errorf("seed %d: writers moved %d more times", seed, moves)
		}
	}
}

func TestALightLoadMovesNothing(t *testing.T) {
	loads := make([]float64, shards)
	loads[7] = 30
	m := found(rand.New(rand.NewPCG(1, 0)), 5)
	if plan := balance(m, loads); movesWriter(m, plan) {
		t.Errorf("got %v", plan)
	}
}

// movesInAnHour counts the plans that move a writer, given the loads in each second.
func movesInAnHour(loadsAt func(second int) []float64, overloaded bool) (moves int) {
	m := found(rand.New(rand.NewPCG(1, 0)), 5)
	var b Balancer
	for second := range 3600 {
		report := peer.LoadReport{Over: timing.LoadReport}
		for id, load := range loadsAt(second) {
			report.Shards = append(report.Shards, peer.ShardLoad{Shard: record.ShardID(id), Requests: uint64(load)})
		}
		b.Add(m.Members[0].ID, report)
		plan := b.Plan(time.Duration(second)*time.Second, m, overloaded)
		if movesWriter(m, plan) {
			moves++
		}
		m = apply(m, plan)
	}
	return moves
}

func TestWhenTheBalancerMovesWriters(t *testing.T) {
	steady := make([]float64, shards)
	steady[0] = 50_000
	wandering := func(second int) []float64 {
		loads := make([]float64, shards)
		loads[second/10%shards] = 50_000
		return loads
	}
	for _, test := range []struct {
		name        string
		loadsAt     func(int) []float64
		overloaded  bool
		least, most int
	}{
		{"a steady load", func(int) []float64 { return steady }, false, 1, 1},
		{"overload", func(int) []float64 { return steady }, true, 0, 0},
		{"a shard whose load is not known", func(int) []float64 { return steady[:shards-1] }, false, 0, 0},
		{"a hot stream that wanders", wandering, false, 1, 15},
	} {
		if got := movesInAnHour(test.loadsAt, test.overloaded); got < test.least || got > test.most {
			t.Errorf("%s: writers moved %d times, want %d to %d", test.name, got, test.least, test.most)
		}
	}
}
