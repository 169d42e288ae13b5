package backup

import (
	"context"
	"fmt"
	"sync"
)

// Where the old cluster had lost records, the new one gets a loss too. Otherwise a stream with a hole would read as whole.

// restoreLosses gives the new shards those of an old one's losses that lie before an offset.
func (r *restoring) restoreLosses(ctx context.Context, old uint32, before uint64, inFlight *sync.WaitGroup) error {
	s := &r.shards[old]
	for ; len(s.losses) > 0 && s.losses[0] <= before; s.losses = s.losses[1:] {
		inFlight.Wait()
		s.reach(s.losses[0] - 1)
		for _, shard := range heirsOf(old, len(r.shards), len(r.ends)) {
			if r.ends[shard] != r.lastLoss[shard] { // One stands for all that no event separates.
				next, err := r.client.RestoreLoss(ctx, r.id, shard)
				if err != nil {
					return fmt.Errorf("marking a loss in shard %d: %w", shard, err)
				}
				r.lastLoss[shard] = &next
			}
			r.pass(s, shard, r.lastLoss[shard])
		}
	}
	return nil
}

// heirsOf returns the new shards that the streams of an old one can go to.
func heirsOf(old uint32, oldShards, newShards int) (heirs []uint32) {
	divisor, rest := uint32(oldShards), uint32(newShards)
	for rest != 0 {
		divisor, rest = rest, divisor%rest
	}
	for shard := old % divisor; shard < uint32(newShards); shard += divisor {
		heirs = append(heirs, shard)
	}
	return heirs
}
