package shardmap

import (
	"fmt"
	"math/rand/v2"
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
