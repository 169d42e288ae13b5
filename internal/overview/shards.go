package overview

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// OpenSegment returns a shard's open epoch, or nil.
func OpenSegment(shard *api.ShardStatus) *api.SegmentStatus {
	if len(shard.GetSegments()) == 0 {
		return nil
	}
	return shard.Segments[len(shard.Segments)-1]
}

// Writer returns the address of a shard's writer, or "".
func Writer(shard *api.ShardStatus) string {
	if replicas := OpenSegment(shard).GetReplicas(); len(replicas) > 0 {
		return replicas[0]
	}
	return ""
}

// Shards describes each shard by the newest map, with as many of its newest epochs as a status lists.
func Shards(s client.Status) []*api.ShardSummary {
	shards, newest := shardStates(s), Newest(s)
	for i, shard := range newest.Shards {
		// Only the nodes that hold a shard list its older epochs.
		for _, n := range s.Nodes {
			if i < len(n.Shards) && sharesHistory(n, newest) && OpenSegment(n.Shards[i]).GetEpoch() == OpenSegment(shard).GetEpoch() && len(n.Shards[i].Segments) > len(shard.Segments) {
				shard = n.Shards[i]
			}
		}
		for _, e := range shard.Segments {
			shards[i].Epochs = append(shards[i].Epochs, &api.EpochSummary{Epoch: e.Epoch, Start: e.Start, Replicas: e.Replicas, Reason: e.Reason})
		}
	}
	return shards
}

// shardStates is Shards without the epochs.
func shardStates(s client.Status) []*api.ShardSummary {
	var shards []*api.ShardSummary
	newest := Newest(s)
	for i, shard := range newest.Shards {
		state := &api.ShardSummary{Shard: shard.Shard, Homes: shard.Homes, Horizon: shard.Horizon}
		for _, n := range s.Nodes {
			if i >= len(n.Shards) || !sharesHistory(n, newest) {
				continue // The node has no map yet, or speaks of other shards.
			}
			said := n.Shards[i]
			state.Next = max(state.Next, said.Applied)
			state.Moving = state.Moving || said.Moving
			if n.Address != Writer(shard) {
				continue
			}
			state.Serving, state.InSync = said.Serving, said.InSync
			// Nodes answer at different moments, so a new writer may have answered just before it heard.
			if n.Ready && Writer(said) != n.Address {
				state.Moving = true
			}
		}
		// A move is no problem only while the open epoch can still lose a disk.
		replicas := OpenSegment(shard).GetReplicas()
		state.Moving = state.Moving && len(replicas) >= shardmap.Copies && IsMember(newest, replicas[0])
		shards = append(shards, state)
	}
	return shards
}
