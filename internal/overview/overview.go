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

// OpenSegment returns a shard's open epoch, or nil.
func OpenSegment(shard *api.ShardStatus) *api.SegmentStatus {
	if len(shard.Segments) == 0 {
		return nil
	}
	return shard.Segments[len(shard.Segments)-1]
}

// Serving returns the shards whose writer, by the newest map, says that it takes writes.
func Serving(s client.Status) map[uint32]bool {
	writers := make(map[uint32]string)
	for _, shard := range Newest(s).Shards {
		if replicas := OpenSegment(shard).GetReplicas(); len(replicas) > 0 {
			writers[shard.Shard] = replicas[0]
		}
	}
	serving := make(map[uint32]bool)
	for _, n := range s.Nodes {
		for _, shard := range n.Shards {
			if shard.Serving && writers[shard.Shard] == n.Address {
				serving[shard.Shard] = true
			}
		}
	}
	return serving
}

// Summarize sums up the nodes' answers.
func Summarize(s client.Status) *api.StatusResponse {
	newest := Newest(s)
	summary := &api.StatusResponse{
		Leader:        newest.Leader,
		MapVersion:    newest.MapVersion,
		RetentionMs:   newest.RetentionMs,
		Shards:        uint32(len(newest.Shards)),
		ShardsServing: uint32(len(Serving(s))),
		Nodes:         summarizeNodes(s),
	}
	if newest.Cluster != 0 {
		summary.Cluster = fmt.Sprintf("%016x", newest.Cluster)
	}
	summary.Problems = problems(s, summary)
	return summary
}

// Shards describes each shard by the newest map.
func Shards(s client.Status) []*api.ShardSummary {
	next := make(map[uint32]uint64)
	for _, n := range s.Nodes {
		for _, shard := range n.Shards {
			next[shard.Shard] = max(next[shard.Shard], shard.Applied)
		}
	}
	serving := Serving(s)
	var shards []*api.ShardSummary
	for _, shard := range Newest(s).Shards {
		summary := &api.ShardSummary{
			Shard: shard.Shard, Serving: serving[shard.Shard], Homes: shard.Homes, Horizon: shard.Horizon, Next: next[shard.Shard],
		}
		for _, e := range shard.Segments {
			summary.Epochs = append(summary.Epochs, &api.EpochSummary{Epoch: e.Epoch, Start: e.Start, Replicas: e.Replicas, Reason: e.Reason})
		}
		shards = append(shards, summary)
	}
	return shards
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
		n.Up, n.RepairBacklog, n.DiskBytes = true, answer.RepairBacklog, answer.DiskBytes
		n.Leases, n.Subscriptions, n.Sessions = answer.Leases, answer.Subscriptions, answer.Sessions
		n.Counters, n.CommitWaits = answer.Counters, answer.CommitWaits
		n.ExpiryHeldReason = answer.ExpiryHeldReason
		for _, m := range answer.Members {
			// A node with no leader may be cut off, and then finds all the others silent.
			if other := nodes[m.Address]; other != nil && answer.Leader != "" && m.Address != answer.Address {
				noteVerdict(other, m)
			}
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

func problems(s client.Status, summary *api.StatusResponse) []string {
	found := absences(s, summary)
	for _, n := range summary.Nodes {
		if n.Up && n.Fault != "" {
			found = append(found, faultProblem(n))
		}
		if n.Up && n.RepairBacklog > 0 {
			found = append(found, fmt.Sprintf("%s has %d records left to copy: don't wipe or remove another node until it is done", n.Address, n.RepairBacklog))
		}
	}
	if down := summary.Shards - summary.ShardsServing; down > 0 {
		found = append(found, fmt.Sprintf("%d of %d shards have no writer that answers and takes writes", down, summary.Shards))
	}

	// Nodes often make the same complaint, so each is listed once.
	var complaints []string
	by := make(map[string][]string)
	for _, n := range s.Nodes {
		for _, p := range n.Problems {
			if by[p] == nil {
				complaints = append(complaints, p)
			}
			by[p] = append(by[p], n.Address)
		}
	}
	for _, p := range complaints {
		who := by[p][0]
		if others := len(by[p]) - 1; others > 0 {
			who = fmt.Sprintf("%s and %d more", who, others)
		}
		found = append(found, who+": "+p)
	}
	return found
}
