// Package overview turns what each node says of itself into one account of the
// cluster. Nodes may disagree, since some lag and some are cut off: the newest map
// says who should do what, and each node's own answer says what it does.
package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// Newest returns the answer with the newest map, from a ready node if it can.
func Newest(s client.Status) *api.NodeStatus {
	newest := &api.NodeStatus{}
	for _, n := range s.Nodes {
		if n.MapVersion > newest.MapVersion || n.MapVersion == newest.MapVersion && !newest.Ready {
			newest = n
		}
	}
	return newest
}

// Summarize sums up the nodes' answers.
func Summarize(s client.Status) *api.StatusResponse {
	newest, shards := Newest(s), shardStates(s)
	summary := &api.StatusResponse{
		Leader:         newest.Leader,
		MapVersion:     newest.MapVersion,
		RetentionMs:    newest.RetentionMs,
		ClusterVersion: newest.ClusterVersion,
		Shards:         uint32(len(shards)),
		Nodes:          summarizeNodes(s),
	}
	if newest.Cluster != 0 {
		summary.Cluster = fmt.Sprintf("%016x", newest.Cluster)
	}
	if newest.History != 0 {
		summary.History = fmt.Sprintf("%016x", newest.History)
	}
	for _, shard := range shards {
		if shard.Serving {
			summary.ShardsServing++
		} else if shard.Moving {
			summary.ShardsMoving++
		}
	}
	for _, shard := range newest.Shards {
		if shard.Shortened {
			summary.ShardsShortened++
		}
	}
	// Causes come before their effects.
	zones := ZonesOf(newest)
	summary.Problems = slices.Concat(
		splitProblems(s), absenceProblems(s), linkProblems(s), overloadProblems(s), nodeProblems(summary.Nodes),
		spellingProblems(newest), voterProblems(summary, zones), shardProblems(shards, zones), historyProblems(s), complaints(s))
	return summary
}

func summarizeNodes(s client.Status) []*api.NodeSummary {
	nodes := make(map[string]*api.NodeSummary)
	node := func(addr string) *api.NodeSummary {
		if nodes[addr] == nil {
			nodes[addr] = &api.NodeSummary{Address: addr, State: "joining"}
		}
		return nodes[addr]
	}

	newest := Newest(s)
	for _, m := range newest.Members {
		n := node(m.Address)
		n.Zone, n.State, n.Voter = m.Zone, m.State, m.Voter
	}
	for _, answer := range s.Nodes {
		n := node(answer.Address)
		if hasMap(answer) && !sharesHistory(answer, newest) && !IsMember(newest, answer.Address) {
			n.State = "apart"
		}
		n.Up, n.DiskBytes = true, answer.DiskBytes
		n.RepairBacklog, n.RepairShards = answer.RepairBacklog, answer.RepairShards
		n.OldestCheckMs, n.ScrubPeriodMs = answer.OldestCheckMs, answer.ScrubPeriodMs
		n.Leases, n.Subscriptions, n.Sessions = answer.Leases, answer.Subscriptions, answer.Sessions
		n.NewestClusterVersion = answer.NewestClusterVersion
		n.Counters, n.CommitWaits = answer.Counters, answer.CommitWaits
		n.ExpiryHeldReason, n.UnheardLeases = answer.ExpiryHeldReason, answer.UnheardLeases
	}
	for _, m := range verdicts(s) {
		if n := nodes[m.Address]; n != nil {
			n.Fault, n.FaultMs, n.Relieved, n.ProbationMs = m.Fault, m.FaultMs, m.Relieved, m.ProbationMs
		}
	}
	for _, shard := range newest.Shards {
		for i, addr := range OpenSegment(shard).GetReplicas() {
			if n := nodes[addr]; n != nil {
				n.Replicas++
				if i == 0 {
					n.Writes++
				}
			}
		}
		for _, addr := range shard.Homes {
			if n := nodes[addr]; n != nil {
				n.Homes++
			}
		}
	}
	return slices.SortedFunc(maps.Values(nodes), func(a, b *api.NodeSummary) int { return cmp.Compare(a.Address, b.Address) })
}

// complaints lists what the nodes say is wrong. They often say the same, so each is listed once.
func complaints(s client.Status) (found []string) {
	var distinct []string
	by := make(map[string][]string)
	for _, n := range s.Nodes {
		for _, p := range n.Problems {
			if by[p] == nil {
				distinct = append(distinct, p)
			}
			by[p] = append(by[p], n.Address)
		}
	}
	for _, p := range distinct {
		who := by[p][0]
		if others := len(by[p]) - 1; others > 0 {
			who = fmt.Sprintf("%s and %d more", who, others)
		}
		found = append(found, who+": "+p)
	}
	return found
}

// Advice lists what the nodes say should be changed, though nothing is wrong yet.
func Advice(s client.Status) []string {
	advice, version := []string{}, Newest(s).ClusterVersion
	for _, n := range s.Nodes {
		advice = append(advice, n.Advice...)
		if version != 0 && n.NewestClusterVersion > version {
			advice = append(advice, fmt.Sprintf("the cluster is at version %d, and some features wait for version %d:"+
				" run `tideline upgrade finish` once every node has the new binary", version, n.NewestClusterVersion))
		}
	}
	slices.Sort(advice)
	return slices.Compact(advice)
}
