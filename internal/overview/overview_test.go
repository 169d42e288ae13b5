package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// cluster returns the answers of nodes a to d, where d holds nothing.
func cluster() client.Status {
	var s client.Status
	for _, addr := range []string{"a", "b", "c", "d"} {
		s.Nodes = append(s.Nodes, &api.NodeStatus{
			Address: addr, Cluster: 7, MapVersion: 10, Ready: true,
			Members: []*api.MemberStatus{{Address: "a"}, {Address: "b"}, {Address: "c"}, {Address: "d"}},
			Shards: []*api.ShardStatus{{
				Homes:    []string{"a", "b", "c"},
				Segments: []*api.SegmentStatus{{Replicas: []string{"d", "a", "b"}}, {Replicas: []string{"a", "b", "c"}}},
				Serving:  addr == "a",
			}},
		})
	}
	return s
}

func TestADrainWaitsForEachThingThatCouldCostACopy(t *testing.T) {
	if remaining := DrainRemaining(cluster(), "d"); remaining != "" {
		t.Fatalf("a drained node still waits: %s", remaining)
	}
	for want, change := range map[string]func(*client.Status){
		"a home of 1":      func(s *client.Status) { s.Nodes[0].Shards[0].Homes[2] = "d" },
		"open epoch of 1":  func(s *client.Status) { s.Nodes[0].Shards[0].Segments[1].Replicas[2] = "d" },
		"voter":            func(s *client.Status) { s.Nodes[0].Members[3].Voter = true },
		"5 records":        func(s *client.Status) { s.Nodes[2].RepairBacklog = 5 },
		"yet to reach":     func(s *client.Status) { s.Nodes[2].MapVersion-- },
		"a doesn't answer": func(s *client.Status) { s.Nodes = s.Nodes[1:] },
	} {
		s := cluster()
		change(&s)
		if remaining := DrainRemaining(s, "d"); !strings.Contains(remaining, want) {
			t.Errorf("remaining is %q, want %q in it", remaining, want)
		}
	}
}

func TestADeposedWriterDoesNotCountAsServing(t *testing.T) {
	s := cluster()
	if summary := Summarize(s); summary.ShardsServing != 1 || len(summary.Problems) > 0 {
		t.Fatalf("a healthy cluster is summed up as %v", summary)
	}
	s.Nodes[1].MapVersion++
	s.Nodes[1].Shards[0].Segments[1].Replicas = []string{"b", "c", "d"}
	if summary := Summarize(s); summary.ShardsServing != 0 || len(summary.Problems) != 1 {
		t.Errorf("a shard between writers is summed up as %v", summary)
	}
}

func TestAdviceOnAnAbsentNodeIsWhatCanWork(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(survivor *api.NodeStatus)
		first, none string
	}{
		"a leader can remove it": {
			func(n *api.NodeStatus) { n.Leader = "a" }, "node remove d", "vouch"},
		"without a leader it can only be started": {
			func(*api.NodeStatus) {}, "start it", "node remove"},
		"vouching would end the wait": {
			func(n *api.NodeStatus) { n.VouchableWait = []string{"d"} }, "tideline vouch", "node remove"},
		"the awaited node is running": {
			func(n *api.NodeStatus) { n.VouchableWait = []string{"c"} }, "start it", "vouch"},
		"a running node is cut off": {
			func(n *api.NodeStatus) { n.VouchableWait, n.Members[2].Reachable = []string{"d"}, false }, "start it", "vouch"},
	} {
		s := cluster()
		s.Nodes = s.Nodes[:3]
		for _, n := range s.Nodes {
			for _, m := range n.Members {
				m.Reachable = m.Address != "d"
			}
		}
		c.change(s.Nodes[0])
		problems := Summarize(s).Problems
		if !strings.Contains(problems[0], c.first) || strings.Contains(strings.Join(problems, " "), c.none) {
			t.Errorf("%s: got %q, want %q first and no %q", name, problems, c.first, c.none)
		}
	}
}

func TestStatusWarnsWhenNoVoterCanBeSpared(t *testing.T) {
	s := cluster()
	s.Nodes = s.Nodes[1:]
	s.Nodes[0].Leader = "b"
	for _, m := range s.Nodes[0].Members[:3] {
		m.Voter = true
	}
	if problems := strings.Join(Summarize(s).Problems, " "); !strings.Contains(problems, "if b or c crashes, the cluster will wait for a") {
		t.Errorf("got %q", problems)
	}
}

func TestAFaultIsNamedByTheOtherNodes(t *testing.T) {
	verdict := func(by, leader string, onA *api.MemberStatus) *api.NodeStatus {
		onA.Address = "a"
		return &api.NodeStatus{Address: by, Leader: leader, MapVersion: 1, Members: []*api.MemberStatus{onA, {Address: "b"}, {Address: "c"}}}
	}
	summary := Summarize(client.Status{Nodes: []*api.NodeStatus{
		verdict("a", "b", &api.MemberStatus{Fault: "slow", FaultMs: 20_000}),
		verdict("b", "b", &api.MemberStatus{Fault: "slow disk", FaultMs: 11_500, Relieved: true}),
		verdict("c", "", &api.MemberStatus{Fault: "silent", FaultMs: 30_000}),
	}})
	want := "a has a fault (slow disk for 12s): other nodes take its shards until it is well again"
	if !slices.Contains(summary.Problems, want) {
		t.Errorf("the problems are %q", summary.Problems)
	}
}
