package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A fleet has machines of several speeds under a Balancer. Their costs differ from those that it assumes.
type fleet struct {
	Balancer
	m      *shardmap.Map
	random *rand.Rand
	now    time.Duration
	speeds []float64
	loads  []float64
	// use is what an equal share of the work would ask of a machine whose speed is 1.
	use float64
}

func newFleet(seed uint64, use float64, speeds ...float64) *fleet {
	random := rand.New(rand.NewPCG(seed, 0))
	return &fleet{m: found(random, len(speeds)), random: random, speeds: speeds, loads: skewed(random), use: use}
}

// asked returns the share of each node's time that its work would take, with one lost or none.
func (f *fleet) asked(lost shardmap.NodeID) (shares []float64) {
	const following = 0.2
	work, total := map[shardmap.NodeID]float64{}, 0.0
	for id, s := range f.m.Shards {
		homes := slices.DeleteFunc(slices.Clone(s.Homes), func(home shardmap.NodeID) bool { return home == lost })
		work[homes[0]] += f.loads[id]
		for _, follower := range homes[1:] {
			work[follower] += following * f.loads[id]
		}
		total += (1 + 2*following) * f.loads[id]
	}
	for i, member := range f.m.Members {
		shares = append(shares, f.use*work[member.ID]*float64(len(f.speeds))/total/f.speeds[i])
	}
	return shares
}

// run returns how many plans moved a writer.
func (f *fleet) run(d time.Duration) (moves int) {
	for end := f.now + d; f.now < end; f.now += timing.LoadReport {
		var view health.View
		for i, asked := range f.asked(0) {
			asked *= math.Exp(0.1 * f.random.NormFloat64())
			m := health.Member{Member: f.m.Members[i], Usable: true}
			m.Use, m.Said.Rationing = min(asked, 0.9), asked > 0.9
			view.Members = append(view.Members, m)
			report := peer.LoadReport{Over: timing.LoadReport}
			for id, s := range f.m.Shards {
				if s.Homes[0] == m.ID {
					served := f.use * f.loads[id] * m.Use / asked
					report.Shards = append(report.Shards, peer.ShardLoad{Shard: record.ShardID(id), Requests: uint64(served)})
				}
			}
			f.Add(m.ID, report)
		}
		f.Observe(&view)
		plan := f.Plan(f.now, f.m, false)
		if movesWriter(f.m, plan) {
			moves++
		}
		f.m = apply(f.m, plan)
	}
	return moves
}

func TestLoadLeavesSlowMachinesAndStaysAway(t *testing.T) {
	for name, c := range map[string]struct {
		use    float64
		speeds []float64
	}{
		"one of five":    {0.65, []float64{0.5, 1, 1, 1, 1}},
		"three of eight": {0.55, []float64{0.5, 0.5, 0.5, 1, 1, 1, 1, 1}},
		"none":           {0.75, []float64{1, 1, 1, 1, 1}},
	} {
		for seed := range uint64(5) {
			f := newFleet(seed, c.use, c.speeds...)
			f.run(45 * time.Second)
			if asked := f.asked(0); slices.Max(asked) > 0.9 {
				t.Errorf("%s, seed %d: the nodes are asked for %.2f of their time", name, seed, asked)
			}
			if moves := f.run(20 * time.Minute); moves > 5 {
				t.Errorf("%s, seed %d: writers moved %d more times", name, seed, moves)
			}
		}
	}
}

// Their time goes on other things than requests, such as a start.
func TestQuietMachinesKeepEqualShares(t *testing.T) {
	f := newFleet(1, 0.1, 0.5, 1, 1, 2, 2)
	for id := range f.loads {
		f.loads[id] = 10
	}
	if moves := f.run(time.Minute); moves > 0 {
		t.Errorf("writers moved %d times", moves)
	}
}

func TestNodesThatOnlyFollowTakeAHotShard(t *testing.T) {
	m := found(rand.New(rand.NewPCG(1, 0)), 3)
	loads, writer, hot := make([]float64, shards), m.Members[0].ID, 0
	crowded := &tally{use: 0.5, samples: 1, reports: 1, wrote: map[record.ShardID]int{}}
	for id, s := range m.Shards {
		if s.Homes[0] == writer && hot < 2 {
			loads[id], crowded.wrote[record.ShardID(id)] = 50_000, 1
			hot++
		}
	}
	strains := Strains{writer: crowded.fit(loads, 100_000)}
	for _, other := range m.Members[1:] {
		strains[other.ID] = (&tally{use: 0.25, samples: 1, reports: 1}).fit(loads, 100_000)
	}
	plan, _ := Balance(m, loads, strains, nil)
	if got := busiest(apply(m, plan), loads, 0); got > 1.5 {
		t.Errorf("the busiest node has %.2f times the mean", got)
	}
}

func TestASlowMachineInheritsLittle(t *testing.T) {
	f := newFleet(1, 0.55, 0.5, 1, 1, 1, 1)
	f.run(2 * time.Minute)
	for _, lost := range f.m.Members[1:] {
		if asked := f.asked(lost.ID); slices.Max(asked) > 1 {
			t.Errorf("with a node lost, the others are asked for %.2f of their time", asked)
		}
	}
}

func TestASlowMachineTakesItsShareAgain(t *testing.T) {
	for name, change := range map[string]func(*fleet){
		"the load has fallen": func(f *fleet) { f.use /= 3 },
		"it is mended":        func(f *fleet) { f.speeds[0] = 1.5 },
	} {
		f := newFleet(1, 0.65, 0.5, 1, 1, 1, 1)
		f.run(time.Minute)
		before := busiest(f.m, f.loads, 0)
		change(f)
		f.run(5 * time.Minute)
		if after := busiest(f.m, f.loads, 0); before < 1.12 || after > 1.12 {
			t.Errorf("%s: the busiest node had %.2f times the mean, and has %.2f", name, before, after)
		}
	}
}
