package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// healthy returns the answers of well nodes named a, b and so on, one for each zone given.
// The first three vote and hold the only shard, and a leads and writes.
func healthy(zones ...string) client.Status {
	addrs := strings.Split("abcdefgh", "")[:len(zones)]
	replicas := addrs[:min(len(addrs), 3)]
	var s client.Status
	for _, addr := range addrs {
		shard := &api.ShardStatus{Homes: replicas, Segments: []*api.SegmentStatus{{Epoch: 1, Replicas: replicas}}}
		n := &api.NodeStatus{Address: addr, Cluster: 7, MapVersion: 10, Ready: true, Leader: "a", Shards: []*api.ShardStatus{shard}}
		for i, member := range addrs {
			n.Members = append(n.Members, &api.MemberStatus{Address: member, Zone: zones[i], State: "active", Reachable: true, Voter: i < 3})
		}
		s.Nodes = append(s.Nodes, n)
	}
	s.Nodes[0].Shards[0].Serving, s.Nodes[0].Shards[0].InSync = true, replicas
	return s
}

func fiveInThreeZones() client.Status { return healthy("x", "y", "z", "x", "y") }

// expectProblems wants one problem for each text given, in that order.
func expectProblems(t *testing.T, s client.Status, want ...string) {
	t.Helper()
	if got := Summarize(s).Problems; !slices.EqualFunc(got, want, strings.Contains) {
		t.Errorf("the problems are %q, want %q", got, want)
	}
}

func TestAWholeClusterHasNoProblemWhateverItsZones(t *testing.T) {
	expectProblems(t, fiveInThreeZones())
	expectProblems(t, healthy("", "", ""))
	expectProblems(t, healthy("x", "y", "x", "y"))
	expectProblems(t, healthy("w", "x", "y", "z"))
}

// This is what `vouch` and then `node remove` leave of three nodes.
func TestAClusterOfTwoHasProblems(t *testing.T) {
	expectProblems(t, healthy("x", "y"), "only 2 voters", "1 of 1 shards have fewer than 3 replicas", "history on fewer than 3 nodes")
}

func TestAFollowerThatTakesNoRecordsIsNoReplica(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[0].Shards[0].InSync = []string{"a", "b"}
	expectProblems(t, s, "fewer than 3 replicas")
}

func TestTooFewZonesAreAProblem(t *testing.T) {
	s := healthy("x", "y", "x", "z")
	expectProblems(t, s, "voters are in too few zones", "1 of 1 shards have their replicas in too few zones")

	for _, n := range s.Nodes {
		n.Members[3].State = "draining"
	}
	expectProblems(t, s)
}

func TestABrokenLinkIsAProblem(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[3].Members[4].Reachable = false
	expectProblems(t, s, "d is running, but has no working link to e:")

	for i := range 4 {
		s.Nodes[i].Members[4].Reachable, s.Nodes[4].Members[i].Reachable = false, false
	}
	expectProblems(t, s, "e is running, but has no working link to a, b, c and 1 more:")
}

func TestOverloadTakesTheWordOfTwoNodes(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[1].Overloaded = true
	expectProblems(t, s)
	s.Nodes[2].Overloaded = true
	expectProblems(t, s, "overloaded")
}

func TestAPlannedMoveIsNoProblem(t *testing.T) {
	s := fiveInThreeZones()
	old := s.Nodes[0].Shards[0]
	old.Serving, old.InSync = false, nil
	expectProblems(t, s, "1 of 1 shards have no writer")
	old.Moving = true
	expectProblems(t, s)

	// The nodes answer at different moments: a after the move, and b before it.
	old.Moving, s.Nodes[0].MapVersion = false, 11
	old.Segments = append(old.Segments, &api.SegmentStatus{Epoch: 2, Replicas: []string{"b", "a", "c"}})
	expectProblems(t, s)
	if summary := Summarize(s); summary.ShardsServing != 0 || summary.ShardsMoving != 1 {
		t.Errorf("%d shards are serving and %d moving", summary.ShardsServing, summary.ShardsMoving)
	}

	// The new writer can commit, but its second follower has yet to answer.
	s.Nodes[1].Shards[0] = &api.ShardStatus{Homes: old.Homes, Segments: old.Segments, Serving: true, Moving: true, InSync: []string{"b", "a"}}
	expectProblems(t, s)
}

// If one more of its disks were lost before the move ended, so might its last records be.
func TestAMoveHidesNoEpochThatHasLostAReplica(t *testing.T) {
	for _, replicas := range [][]string{{"a", "b"}, {"removed", "a", "b"}} {
		s := fiveInThreeZones()
		shard := s.Nodes[0].Shards[0]
		shard.Serving, shard.InSync, shard.Moving, shard.Segments[0].Replicas = false, nil, true, replicas
		expectProblems(t, s, "1 of 1 shards have no writer")
	}
}

func TestAHomeWithAnOldMapIsNotTakenAtItsWord(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[0].MapVersion++
	s.Nodes[0].Shards[0].Homes = []string{"a", "b", "d"}
	expectProblems(t, s, "d has yet to hear of the newest map")

	// It knows that it is a home, but not that an epoch with records has closed.
	s.Nodes[3].Shards[0].Homes = []string{"a", "b", "d"}
	for _, n := range s.Nodes[:3] {
		n.Shards[0].Segments[0].Start = 5
	}
	expectProblems(t, s, "d has yet to hear of the newest map")
}

func TestStandInsDoNotMakeUpForAHome(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[0].Shards[0].Homes = []string{"a", "b"}
	expectProblems(t, s, "1 of 1 shards have their history on fewer than 3 nodes")
}

func TestRepairIsCountedInShardsAndRecords(t *testing.T) {
	s := fiveInThreeZones()
	s.Nodes[1].RepairShards = 128
	s.Nodes[2].RepairShards, s.Nodes[2].RepairBacklog = 2, 50
	expectProblems(t, s, "b is catching up on 128 shards:", "c is catching up on 2 shards, with 50 records left to copy:")

	n := s.Nodes[2]
	n.RepairLimitedBy = api.RepairLimitRoom
	expectProblems(t, s, "128 shards:", "50 records left to copy (waiting for room):")
	n.RepairLimitedBy, n.RepairBytesPerSecond, n.RepairLeftMs = api.RepairLimitRate, 3<<19, 89_500
	expectProblems(t, s, "128 shards:", "50 records left to copy (1.50 MiB/s, limited by --repair-rate, about 1m30s left):")
}

func TestHealthIsTheLeadersOpinion(t *testing.T) {
	s := fiveInThreeZones()
	// e was cut off, and blames those that it couldn't hear.
	s.Nodes[4].Members[1].ProbationMs = 16_000
	s.Nodes[4].Members[2].Fault, s.Nodes[4].Members[2].FaultMs = "silent", 30_000
	onC := s.Nodes[0].Members[2]
	onC.Fault, onC.FaultMs, onC.Relieved = "slow disk", 11_500, true

	if got := Health(Summarize(s).Nodes[1]); got != "well" {
		t.Errorf("b is %q", got)
	}
	expectProblems(t, s, "c has a fault (slow disk for 12s): other nodes write its shards")
}

func TestARelievedNodeIsNotSaidToHaveNoShardsWhileItWritesSome(t *testing.T) {
	s := fiveInThreeZones()
	writer := s.Nodes[0].Members[0]
	writer.Fault = "slow network"
	writer.Relieved = true
	expectProblems(t, s, "but it still writes 1")
}

func TestAdviceOnTwoAbsentNodesSaysWhatLosesData(t *testing.T) {
	for _, leader := range []string{"a", ""} {
		s := fiveInThreeZones()
		s.Nodes = s.Nodes[:3]
		for _, n := range s.Nodes {
			n.Leader = leader
		}
		expectProblems(t, s, "d doesn't answer", "e doesn't answer", "can lose acknowledged writes")
		if advice := Summarize(s).Problems[0]; strings.Contains(advice, "empty") || strings.Contains(advice, "remove") {
			t.Errorf("with two nodes absent, the advice is %q", advice)
		}
	}
}

func TestASecondClusterOrStoreIsAProblem(t *testing.T) {
	s := healthy("", "", "")
	s.Nodes[2].Cluster++
	expectProblems(t, s, "not all of one cluster")

	s = healthy("", "", "")
	s.Nodes[2].History++
	expectProblems(t, s, "not all of one cluster")

	s = healthy("", "", "")
	s.Nodes = append(s.Nodes, &api.NodeStatus{Address: "z", Cluster: 7, MapVersion: 9, Members: []*api.MemberStatus{{Address: "z"}}})
	expectProblems(t, s, "not all of one cluster")

	s = healthy("", "", "")
	s.Silent = map[string]error{"removed": client.ErrRefused}
	expectProblems(t, s)
	s.Silent["foreign"] = client.ErrInvalid
	expectProblems(t, s, "not all of one cluster")
}
