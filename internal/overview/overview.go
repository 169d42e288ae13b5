// Package overview turns what each node says of itself into one account of the
// cluster. Nodes may disagree, since some lag and some are cut off: the newest map
// says who should do what, and each node's own answer says what it does.
package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/timing"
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
		Zones:          summarizeZones(s),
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
	summary.Findings = slices.Concat(
		api.ProblemSplit.Each(splitProblems(s)...), absenceProblems(s), api.ProblemLinkBroken.Each(linkProblems(s)...),
		api.ProblemOverloaded.Each(overloadProblems(s)...), nodeProblems(summary.Nodes),
		voterProblems(summary, zones), shardProblems(shards, zones), MapProblems(newest), unawareHomes(s), complaints(s))
	for _, p := range summary.Findings {
		summary.Problems = append(summary.Problems, p.Text)
	}
	summary.HotStreams, summary.Namespaces, summary.Groups = Tenants(s)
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
		n.RepairBytesPerSecond, n.RepairLimitedBy, n.RepairLeftMs = answer.RepairBytesPerSecond, answer.RepairLimitedBy, answer.RepairLeftMs
		n.OldestCheckMs, n.ScrubPeriodMs = answer.OldestCheckMs, answer.ScrubPeriodMs
		n.Archive = answer.Archive
		n.Timers = answer.Timers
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
func complaints(s client.Status) (found []*api.Problem) {
	noQuorum := hasMap(Newest(s)) && !HasLeader(s)
	by := make(map[string][]string)
	for _, n := range s.Nodes {
		for _, p := range n.Findings {
			if by[p.Text] = append(by[p.Text], n.Address); len(by[p.Text]) > 1 {
				continue
			}
			if noQuorum && p.Kind == api.ProblemNotReady.Name {
				p = api.ProblemNoQuorum.New(p.Text)
			}
			found = append(found, proto.CloneOf(p))
		}
	}
	for _, p := range found {
		who := by[p.Text][0]
		if others := len(by[p.Text]) - 1; others > 0 {
			who = fmt.Sprintf("%s and %d more", who, others)
		}
		p.Text = who + ": " + p.Text
	}
	return found
}

// Tenants adds up what the writers say of streams, namespaces and groups.
func Tenants(s client.Status) (hot []*api.HotStream, namespaces []*api.Namespace, groups []*api.GroupSummary) {
	var tables []*api.NamespaceTable
	newest := Newest(s)
	for _, n := range s.Nodes {
		if n.Namespaces != nil && sharesHistory(n, newest) {
			hot, tables, groups = append(hot, n.HotStreams...), append(tables, n.Namespaces), append(groups, n.Groups...)
		}
	}
	namespaces, _ = api.SumNamespaces(tables)
	return api.Busiest(hot), namespaces, api.SumGroups(groups)
}

// Advice lists what the nodes say should be changed, though nothing is wrong yet.
func Advice(s client.Status) []string {
	advice, version := []string{}, Newest(s).ClusterVersion
	for _, n := range s.Nodes {
		advice = append(advice, n.Advice...)
		if version != 0 && n.NewestClusterVersion > version {
			advice = append(advice, fmt.Sprintf("the cluster is at version %d, and some features and fixes wait for version %d:"+
				" run `tideline upgrade finish` once every node has the new binary, or it finishes %.0f minutes later, unless a node has --hold-upgrade",
				version, n.NewestClusterVersion, timing.UpgradeFinishesAfter.Minutes()))
		}
	}
	// A full namespace is its tenant's trouble. As a problem, it would hold up a rolling restart.
	_, namespaces, _ := Tenants(s)
	for _, n := range namespaces {
		if n.QuotaBytes > 0 && n.WhenFull != api.WhenFull_TRIM && n.UsedBytes > n.QuotaBytes/10*9 {
			advice = append(advice, fmt.Sprintf("namespace %q has used %.0f%% of its quota, beyond which its appends are refused",
				n.Prefix, 100*float64(n.UsedBytes)/float64(n.QuotaBytes)))
		}
	}
	slices.Sort(advice)
	return slices.Compact(advice)
}
