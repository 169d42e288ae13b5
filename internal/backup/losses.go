package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/operator"
)

// Where the old cluster had lost records, the new one gets a loss too. Otherwise a stream with a hole would read as whole.

// withOwnLosses returns the contents with a loss after the unsure records that a restore leaves out, since they may have been acknowledged.
func (c Contents) withOwnLosses(unsure Unsure) *Contents {
	c.shards = slices.Clone(c.shards)
	for i := range c.shards {
		s, end := &c.shards[i], c.shards[i].leftOutBelow
		if unsure == DropUnsure {
			end = max(end, s.unsureBelow)
		}
		if end > s.keptFrom { // A recovery's unsure events have its own loss after them.
			s.keptFrom, s.losses = end, append(slices.Clip(s.losses), end)
		}
	}
	return &c
}

// restoreDueLosses writes the losses that lie before an old shard's event, and the heads that follow the last of them.
func (r *restoring) restoreDueLosses(ctx context.Context, old uint32, e *api.Event, inFlight *sync.WaitGroup) error {
	if err := r.restoreLosses(ctx, old, e.Offset, inFlight); err != nil {
		return err
	}
	return r.restoreLaterHeads(ctx, old, r.shards[old].heads, inFlight)
}

// restoreLosses gives the new shards those of an old one's losses that lie before an offset. The last one's heads are left to the caller.
func (r *restoring) restoreLosses(ctx context.Context, old uint32, before uint64, inFlight *sync.WaitGroup) error {
	s := &r.shards[old]
	for ; len(s.losses) > 0 && s.losses[0] <= before; s.losses = s.losses[1:] {
		if err := r.restoreLaterHeads(ctx, old, s.heads, inFlight); err != nil {
			return err
		}
		s.heads = r.heads.after[lossEnd{old, s.losses[0]}]
		inFlight.Wait()
		s.reach(s.losses[0] - 1)
		for _, shard := range r.heirsOf(old) {
			if r.ends[shard] != r.lastLoss[shard] { // One stands for all that no event separates.
				next, err := operator.New(r.client).RestoreLoss(ctx, r.id, shard)
				if err != nil {
					return fmt.Errorf("marking a loss in shard %d: %w", shard, err)
				}
				r.lastLoss[shard] = &next
			}
			r.pass(s, shard, r.lastLoss[shard])
			for _, g := range r.regroupings { // One that has yet to meet the loss is told of it anyway.
				g.shards[shard].passLater()
			}
		}
	}
	return nil
}
