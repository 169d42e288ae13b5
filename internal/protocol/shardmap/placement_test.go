package shardmap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomCluster has random identities, by which placement breaks its ties.
func randomCluster(random *rand.Rand, nodes, zones, shards int) *Map {
	var members []Member
	for i := range nodes {
		members = append(members, Member{ID: NodeID(random.Uint64()), Addr: fmt.Sprint("node-", i), Zone: fmt.Sprint(i % zones)})
	}
	return Found(1, members, shards, Settings{})
}

func TestAnAbsenceOrANewDiskGivesNoOtherNodeNewHomes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		before := randomCluster(random, 4+random.IntN(13), 1+random.IntN(4), 256)
		one := before.Members[len(before.Members)-1]
		if moved := movedHomes(before, change(change(before, MarkAway, one.ID), MarkBack, one.ID)); moved > 0 {
			t.Errorf("seed %d: an absence moved %d homes", seed, moved)
		}
		vacant := change(before, Replace, one.ID)
		if homesOf(vacant, one.ID) > 0 || movedHomes(before, vacant) != homesOf(before, one.ID) {
			t.Errorf("seed %d: a replaced disk had %d homes, and others cover for %d", seed, homesOf(before, one.ID), movedHomes(before, vacant))
		}
		after := apply(vacant, Command{Member: &MemberChange{Op: Join, ID: 1, Addr: one.Addr, Zone: one.Zone}})
		if moved := movedHomes(before, after); moved != homesOf(after, 1) || moved != homesOf(before, one.ID) {
			t.Errorf("seed %d: a new disk moved %d homes, and the old one had %d", seed, moved, homesOf(before, one.ID))
		}
	}
}

func TestUnderALimitOnlyTheNodeThatJoinsGetsNewHomes(t *testing.T) {
	const shards = 256
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		zones := 1 + random.IntN(4)
		m := apply(randomCluster(random, 3+random.IntN(8), zones, shards), Command{Limited: true})
		for len(m.Members) < 16 {
			join := MemberChange{Op: Join, ID: NodeID(random.Uint64()), Addr: fmt.Sprint("node-", len(m.Members)), Zone: fmt.Sprint(len(m.Members) % zones)}
			before := m
			m = apply(m, Command{Member: &join})
			share, mean := homesOf(m, join.ID), shards*Copies/len(m.Members)
			if moved := movedHomes(before, m); moved != share || share < mean*2/3 {
				t.Fatalf("seed %d: at %d nodes, %d homes moved, the new node has %d, and the mean is %d", seed, len(m.Members), moved, share, mean)
			}
		}
		if zones >= Copies {
			checkZones(t, m)
		}
		if mean := shards * Copies / len(m.Members); spread(m, Copies) > mean/3 {
			t.Errorf("seed %d: homes differ by %d, and the mean is %d", seed, spread(m, Copies), mean)
		}
		last := m.Members[15].ID
		if moved := movedHomes(m, change(m, Remove, last)); moved != homesOf(m, last) {
			t.Errorf("seed %d: removing a node with %d homes moved %d", seed, homesOf(m, last), moved)
		}
	}
}

func TestHomesStayDistinctCompleteAndSpreadThroughAnyChanges(t *testing.T) {
	ops := []Op{Join, Join, Remove, Replace, Drain, MarkAway, MarkAway, MarkBack}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		zones := 1 + random.IntN(4)
		m := apply(randomCluster(random, 3+random.IntN(10), zones, 32), Command{Limited: seed%2 == 0})
		for step := range 30 {
			c := MemberChange{Op: ops[random.IntN(len(ops))], ID: m.Members[random.IntN(len(m.Members))].ID}
			if c.Op == Join {
				c.ID, c.Addr, c.Zone = NodeID(random.Uint64()), fmt.Sprint("node-", random.IntN(16)), fmt.Sprint(random.IntN(zones))
			}
			m = apply(m, Command{Member: &c})
			if err := misplaced(m); err != nil {
				t.Fatalf("seed %d, step %d, %+v: %v", seed, step, c, err)
			}
		}
	}
}

// misplaced finds a shard whose homes are fewer, or in fewer zones, than the active members allow.
func misplaced(m *Map) error {
	active := m.newPlacement(Active)
	zonesOf := func(nodes []NodeID) int {
		zones := map[string]bool{}
		for _, n := range nodes {
			zones[active.zone[n]] = true
		}
		return min(len(zones), Copies)
	}
	for id, s := range m.Shards {
		homes := slices.Compact(slices.Sorted(slices.Values(active.kept(s.Homes))))
		if len(homes) != len(s.Homes) || len(homes) != min(Copies, len(active.nodes)) || zonesOf(homes) < zonesOf(active.nodes) {
			return fmt.Errorf("shard %d has %d homes, of which %d are distinct and active, in %d zones of %d", id, len(s.Homes), len(homes), zonesOf(homes), zonesOf(active.nodes))
		}
	}
	return nil
}

func TestANewClustersWritersAreEven(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var founders []Member
		for i := range 6 {
			founders = append(founders, Member{ID: NodeID(random.Uint64()), Zone: fmt.Sprint(i % 3)})
		}
		writers := map[NodeID]bool{}
		for _, s := range Found(1, founders, len(founders), Settings{}).Shards {
			writers[s.Homes[0]] = true
		}
		if len(writers) != len(founders) {
			t.Fatalf("with seed %d, %d of %d nodes write a shard", seed, len(writers), len(founders))
		}
	}
}
