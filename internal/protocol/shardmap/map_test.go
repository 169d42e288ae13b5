package shardmap

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func cluster(nodes, zones, shards int) *Map {
	var members []Member
	for i := range nodes {
		members = append(members, Member{ID: NodeID(i + 1), Addr: fmt.Sprint("node-", i+1), Zone: fmt.Sprint(i % zones)})
	}
	return Found(1, members, shards, Settings{Retention: time.Minute})
}

func apply(m *Map, c Command) *Map { return m.Apply(m.Version+1, m.Term, c) }

func change(m *Map, op Op, id NodeID) *Map {
	return apply(m, Command{Member: &MemberChange{Op: op, ID: id, Addr: fmt.Sprint("node-", id), Zone: "0"}})
}

// spread returns the gap between the most and the least used node, among the first n homes.
func spread(m *Map, n int) int {
	load := map[NodeID]int{}
	for _, member := range m.Members {
		if member.State == Active {
			load[member.ID] = 0
		}
	}
	for _, s := range m.Shards {
		for _, home := range s.Homes[:n] {
			load[home]++
		}
	}
	counts := slices.Collect(maps.Values(load))
	return slices.Max(counts) - slices.Min(counts)
}

func movedHomes(before, after *Map) (moved int) {
	for i, s := range after.Shards {
		for _, home := range s.Homes {
			if !slices.Contains(before.Shards[i].Homes, home) {
				moved++
			}
		}
	}
	return moved
}

func TestHomesAndWritersAreEven(t *testing.T) {
	for _, size := range [][2]int{{3, 256}, {5, 256}, {7, 64}, {15, 768}, {50, 2048}} {
		m := cluster(size[0], 1, size[1])
		if homes, writers := spread(m, Copies), spread(m, 1); homes > 1 || writers > 2 {
			t.Errorf("%d nodes: homes differ by %d and writers by %d", size[0], homes, writers)
		}
	}
}

func TestADeadNodesShardsGoToSeveralPartners(t *testing.T) {
	for _, nodes := range []int{5, 8, 15, 50} {
		m := cluster(nodes, 1, 41*nodes)
		for _, member := range m.Members {
			heirs := map[NodeID]bool{}
			for _, s := range m.Shards {
				if s.Homes[0] == member.ID {
					heirs[s.Homes[1]] = true
				}
			}
			if len(heirs) < 3 || len(heirs) >= SmallCluster || nodes <= SmallCluster && len(heirs) < nodes-1 {
				t.Errorf("%d nodes: %d would take over from node %d", nodes, len(heirs), member.ID)
			}
		}
	}
}

func TestALargeClusterGrowsAndShrinksCheaply(t *testing.T) {
	const shards = 2048
	m := cluster(SmallCluster+1, 1, shards)
	step := func(op Op, id NodeID) {
		before := m
		m = change(m, op, id)
		share := shards * Copies / min(len(before.Members), len(m.Members))
		if moved := movedHomes(before, m); moved > 2*share || spread(m, Copies) > Copies {
			t.Errorf("at %d nodes, %d homes moved and they differ by %d", len(m.Members), moved, spread(m, Copies))
		}
		for _, member := range m.Members {
			if partners := len(m.Partners(member.ID)); partners > SmallCluster {
				t.Errorf("at %d nodes, node %d has %d partners", len(m.Members), member.ID, partners-1)
			}
		}
	}
	for id := NodeID(SmallCluster + 2); id <= 50; id++ {
		step(Join, id)
	}
	for id := NodeID(4); len(m.Members) > SmallCluster+1; id++ {
		step(Remove, id)
	}
}

func TestHomesAndVotersAreInDifferentZones(t *testing.T) {
	checkZones(t, change(cluster(7, 3, 64), Drain, 2))
	checkZones(t, change(cluster(20, 3, 64), Drain, 2))
}

func checkZones(t *testing.T, m *Map) {
	for id, s := range m.Shards {
		zones := map[string]bool{}
		for _, home := range s.Homes {
			member, _ := m.Member(home)
			zones[member.Zone] = true
		}
		if len(zones) != Copies || slices.Contains(s.Homes, 2) {
			t.Fatalf("shard %d has homes %v", id, s.Homes)
		}
	}
	if v := m.VoterList(); v[0].Zone == v[1].Zone || v[1].Zone == v[2].Zone || v[0].Zone == v[2].Zone {
		t.Fatalf("the voters are %v", v)
	}
}

func TestFewHomesMove(t *testing.T) {
	before := cluster(5, 1, 256)
	if after := change(before, Join, 6); movedHomes(before, after) > 256*Copies/6+1 || spread(after, Copies) > 1 {
		t.Errorf("a sixth node moved %d homes", movedHomes(before, after))
	}
	if after := change(change(before, Replace, 5), Join, 6); movedHomes(before, after) > 256*Copies/5+2 {
		t.Errorf("a replaced node moved %d homes", movedHomes(before, after))
	}
}

func sameHomes(a, b *Map) bool {
	return slices.EqualFunc(a.Shards, b.Shards, func(a, b *Shard) bool { return slices.Equal(a.Homes, b.Homes) })
}

func homesOf(m *Map, id NodeID) (count int) {
	for _, s := range m.Shards {
		if slices.Contains(s.Homes, id) {
			count++
		}
	}
	return count
}

func TestNodesThatReturnGetTheirOwnHomesBack(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {5, 1}, {5, 3}, {6, 3}, {9, 3}, {20, 1}} {
		before := cluster(size[0], size[1], 256)
		away := change(before, MarkAway, 1)
		if moved := movedHomes(before, away); homesOf(away, 1) > 0 || (size[0] > Copies && moved != homesOf(before, 1)) {
			t.Errorf("%v: %d homes moved for a node that had %d, and it keeps %d", size, moved, homesOf(before, 1), homesOf(away, 1))
		}
		// The absences overlap, and the map passes through a snapshot.
		both, err := Decode(change(away, MarkAway, 2).Encode())
		if err != nil {
			t.Fatal(err)
		}
		back := change(change(both, MarkBack, 1), MarkBack, 2)
		if !sameHomes(before, back) {
			t.Errorf("%v: %d homes are new once both nodes are back", size, movedHomes(before, back))
		}
	}
}

func TestTemporaryHomesAreEvenAndKeepPartnersFew(t *testing.T) {
	if away := change(cluster(5, 1, 256), MarkAway, 1); spread(away, Copies) > 4 || spread(away, 1) > 2 {
		t.Errorf("homes differ by %d and writers by %d", spread(away, Copies), spread(away, 1))
	}
	checkZones(t, change(cluster(7, 3, 64), MarkAway, 2))
	away := change(cluster(50, 1, 2048), MarkAway, 1)
	for _, member := range away.Members {
		if partners := len(away.Partners(member.ID)) - 1; partners > SmallCluster+1 {
			t.Errorf("node %d has %d partners", member.ID, partners)
		}
	}
}

func TestTheHomesOfANodeThatNeverReturns(t *testing.T) {
	before := cluster(5, 1, 256)
	away := change(before, MarkAway, 5)
	if removed := change(away, Remove, 5); movedHomes(away, removed) > 2 {
		t.Errorf("its removal moved %d homes from the nodes that had copied them", movedHomes(away, removed))
	}
	if replaced := change(change(away, Replace, 5), Join, 6); movedHomes(before, replaced) > homesOf(before, 5)+2 {
		t.Errorf("its new disk moved %d homes, and the old one had %d", movedHomes(before, replaced), homesOf(before, 5))
	}
}

func TestOnlyTheFirstCloseCounts(t *testing.T) {
	replicas := []Replica{{1, 1}, {2, 1}, {3, 1}}
	first := apply(cluster(3, 1, 1), Command{Closes: []Close{{Replicas: replicas}}})
	m := apply(first, Command{Closes: []Close{{Epoch: 1, End: 7, Replicas: replicas}, {Epoch: 1, End: 9, Replicas: replicas}}})
	if open := m.Shards[0].Open(); open.Epoch != 2 || open.Start != 7 {
		t.Fatalf("the open segment is %+v", open)
	}
	if first.Shards[0].Open().Epoch != 1 {
		t.Fatal("Apply changed the map that it was called on")
	}
}

func TestTheHorizonWaitsForAgeAndForCheckpoints(t *testing.T) {
	m := apply(cluster(3, 1, 1), Command{Progress: []Progress{{Commit: 100}}})
	for m.Aging() {
		advance := Command{Advance: &Advance{From: m.Age}}
		m = apply(apply(m, advance), advance) // A repeat must not count.
	}
	if m.Age < m.Settings.Retention+timing.CursorSlack || m.Age > 2*m.Settings.Retention || m.Shards[0].Horizon != 0 {
		t.Fatalf("at age %v, with no checkpoint, the horizon is %d", m.Age, m.Shards[0].Horizon)
	}
	for saved, want := range map[record.Offset]record.Offset{40: 40, 150: 100} {
		if got := apply(m, Command{Progress: []Progress{{Saved: saved}}}).Shards[0].Horizon; got != want {
			t.Errorf("with checkpoints at %d the horizon is %d, want %d", saved, got, want)
		}
	}
}

func TestAShardIsShortenedUntilTheRetentionOvertakesItsLimit(t *testing.T) {
	m := apply(cluster(3, 1, 1), Command{Progress: []Progress{{Commit: 100, Saved: 100}}})
	if m.Shards[0].Shortened {
		t.Fatal("the shard is shortened with no limit")
	}
	m = apply(m, Command{Progress: []Progress{{Excess: 40}}})
	for m.Aging() {
		if !m.Shards[0].Shortened {
			t.Fatalf("at age %v, the shard is not shortened", m.Age)
		}
		m = apply(m, Command{Advance: &Advance{From: m.Age}})
	}
	if m.Shards[0].Shortened {
		t.Fatal("the shard is still shortened")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(cluster(3, 1, 2).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		m = change(apply(m, Command{Advance: &Advance{From: m.Age}}), Join, 99)
		if again, err := Decode(m.Encode()); err != nil || !reflect.DeepEqual(again.Encode(), m.Encode()) {
			t.Fatalf("the map doesn't survive encoding: %v", err)
		}
	})
}

func TestARevokedTokenMakesAndRevokesNoOther(t *testing.T) {
	m := &Map{Tokens: access.Tokens{Issued: 2, Live: []access.Token{{Serial: 2}}}}
	change := &access.Change{Create: &access.Token{Serial: 3, Name: "new"}, Revoke: 2}
	if next := m.Apply(1, 1, Command{Tokens: change, By: 1}); next.Version != 1 || next.Tokens.Issued != 2 || next.Tokens.Find(2) == nil {
		t.Errorf("a revoked token led to %+v", next)
	}
	if next := m.Apply(1, 1, Command{Tokens: change, By: 2}); next.Tokens.Find(3) == nil || next.Tokens.Find(2) != nil {
		t.Errorf("a live token led to %+v", next)
	}
}

func TestTheLongestRetentionKeepsEverything(t *testing.T) {
	m := cluster(3, 1, 1)
	m.Settings.Retention = math.MaxInt64
	m = apply(m, Command{Progress: []Progress{{Commit: 100, Saved: 100}}})
	for range 10 {
		m = apply(m, Command{Advance: &Advance{From: m.Age}})
	}
	if horizon := m.Shards[0].Horizon; horizon != 0 {
		t.Fatalf("at age %v the horizon is %d", m.Age, horizon)
	}
}
