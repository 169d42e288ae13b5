package backup

import (
	"context"
	"slices"
	"sync"
)

// A new shard that takes the streams of several old ones has one floor for a namespace, where each of them had its own.
// That floor follows the losses which the namespace's retention had passed in their own shards. It comes sooner if it would
// otherwise pass any other loss, or one of the namespace's events: a loss that is met again harms less than either.

// ancestorsOf returns the old shards whose streams can go to a new one.
func (r *restoring) ancestorsOf(shard uint32) []uint32 {
	return heirsOf(shard, r.cluster.Shards, int(r.contents.Shards))
}

// mergesAnExpiredLoss reports whether a new shard's floor has any such loss to follow.
func (r *restoring) mergesAnExpiredLoss(home prefixInShard, oldFloors map[prefixInShard]uint64) bool {
	return r.cluster.Shards%int(r.contents.Shards) != 0 && slices.ContainsFunc(r.ancestorsOf(home.shard), func(old uint32) bool {
		return r.contents.lossBefore(old, oldFloors[prefixInShard{home.prefix, old}]) != lossEnd{}
	})
}

// nextLossHadExpired reports whether an old shard has one left to restore, and a namespace's floor had passed it.
func (r *restoring) nextLossHadExpired(prefix string, old uint32) bool {
	losses := r.shards[old].losses
	return len(losses) > 0 && losses[0] <= r.heads.oldFloors[prefixInShard{prefix, old}]
}

// restoreFloorsBefore writes those that must not pass an old shard's next loss.
func (r *restoring) restoreFloorsBefore(ctx context.Context, old uint32, inFlight *sync.WaitGroup) error {
	step := commonDivisor(len(r.shards), len(r.ends))
	return r.restoreMergedFloors(ctx, inFlight, func(home prefixInShard) bool {
		return home.shard%step == old%step && !r.nextLossHadExpired(home.prefix, old)
	})
}

// restoreReadyFloors writes those that have no loss left to follow. No event may have been sent since the last such loss.
func (r *restoring) restoreReadyFloors(ctx context.Context, inFlight *sync.WaitGroup) error {
	return r.restoreMergedFloors(ctx, inFlight, func(home prefixInShard) bool {
		return !slices.ContainsFunc(r.ancestorsOf(home.shard), func(old uint32) bool { return r.nextLossHadExpired(home.prefix, old) })
	})
}

func (r *restoring) restoreMergedFloors(ctx context.Context, inFlight *sync.WaitGroup, isDue func(home prefixInShard) bool) error {
	var due headBatch
	r.heads.merged = slices.DeleteFunc(r.heads.merged, func(home prefixInShard) bool {
		if !isDue(home) {
			return false
		}
		due.floors = append(due.floors, home)
		return true
	})
	if due = r.heads.take(&due); len(due.floors) == 0 {
		return nil
	}
	ends, err := r.writeLaterHeads(ctx, due, inFlight)
	for _, home := range due.floors {
		// A cursor that passes the loss passes these heads too. The pointers differ, so that the next loss is one of its own.
		r.ends[home.shard], r.lastLoss[home.shard] = new(ends[home.shard]), new(ends[home.shard])
	}
	return err
}
