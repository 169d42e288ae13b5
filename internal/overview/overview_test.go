package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// cluster returns the answers of nodes a to d, where d holds nothing any more.
func cluster() client.Status {
	s := healthy("", "", "", "")
	for _, n := range s.Nodes {
		shard := n.Shards[0]
		shard.Homes = slices.Clone(shard.Homes)
		shard.Segments = []*api.SegmentStatus{{Replicas: []string{"d", "a", "b"}}, {Replicas: []string{"a", "b", "c"}}}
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
		"2 copies":         func(s *client.Status) { s.Nodes[2].RepairShards = 2 },
		"yet to reach":     func(s *client.Status) { s.Nodes[2].MapVersion-- },
		"a doesn't answer": func(s *client.Status) { s.Nodes = s.Nodes[1:] },
		// A handover changes no version of the map.
		"every node": func(s *client.Status) { s.Nodes[0].Shards[0].Segments[1].Start++ },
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
			n.Leader = ""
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
	if problems := strings.Join(Summarize(s).Problems, " "); !strings.Contains(problems, "if b or c loses power, the cluster will wait for a") {
		t.Errorf("got %q", problems)
	}
}
