package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/harborline/tideline/api"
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

// restoreDueLosses comes before an old shard's event, and looks at all the old shards that have the same heirs.
// A loss is due once its own shard's earlier events are in, or it would lie among the others' later ones. But it waits for
// the others to reach theirs, as long as its own shard's next event allows, so that the losses of one recovery become one.
// Nor does it wait if the event's floor is yet to come, which may have to follow it.
func (r *restoring) restoreDueLosses(ctx context.Context, old uint32, e *api.Event, inFlight *sync.WaitGroup) error {
	r.upcoming[old] = e.Offset
	var due []uint32
	waits, step := false, commonDivisor(len(r.shards), len(r.ends))
	for id := old % step; id < uint32(len(r.shards)); id += step {
		switch losses := r.shards[id].losses; {
		case len(losses) == 0:
		case losses[0] <= r.nextEventOf(id):
			due = append(due, id)
		default:
			waits = true
		}
	}
	if len(due) == 0 || waits && !slices.Contains(due, old) && r.heads.ofFloor[r.homeOf(e.Stream)] == nil {
		return nil
	}
	for _, id := range due {
		if err := r.restoreLosses(ctx, id, r.nextEventOf(id), inFlight); err != nil {
			return err
		}
	}
	for _, id := range due {
		if err := r.restoreLaterHeads(ctx, id, r.shards[id].heads, inFlight); err != nil {
			return err
		}
	}
	return r.restoreReadyFloors(ctx, inFlight)
}

func (r *restoring) nextEventOf(old uint32) uint64 {
	if offset, ok := r.upcoming[old]; ok {
		return offset
	}
	return math.MaxUint64
}

// restoreLosses gives the new shards those of an old one's losses that lie before an offset. The last one's heads are left to the caller.
func (r *restoring) restoreLosses(ctx context.Context, old uint32, before uint64, inFlight *sync.WaitGroup) error {
	s := &r.shards[old]
	for ; len(s.losses) > 0 && s.losses[0] <= before; s.losses = s.losses[1:] {
		if err := r.restoreLaterHeads(ctx, old, s.heads, inFlight); err != nil {
			return err
		}
		if err := r.restoreFloorsBefore(ctx, old, inFlight); err != nil {
			return err
		}
		s.heads = r.heads.after[lossEnd{old, s.losses[0]}]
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
			for _, g := range r.regroupings { // One that has yet to meet the loss is told of it anyway.
				g.shards[shard].passLater()
			}
		}
	}
	return nil
}

// heirsOf returns the new shards that the streams of an old one can go to.
func heirsOf(old uint32, oldShards, newShards int) (heirs []uint32) {
	divisor := commonDivisor(oldShards, newShards)
	for shard := old % divisor; shard < uint32(newShards); shard += divisor {
		heirs = append(heirs, shard)
	}
	return heirs
}

func commonDivisor(a, b int) uint32 {
	for b != 0 {
		a, b = b, a%b
	}
	return uint32(a)
}
