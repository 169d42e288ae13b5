package overview

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/client"
)

const (
	// worthMoving is how much fuller than its new homes a shard's old ones must be, as a share of the mean.
	worthMoving = 0.1
	// largestTried is how many of the largest shards a step tries against all the others.
	largestTried = 128
)

// A Balance is a plan to even out the history on the nodes' disks.
type Balance struct {
	// Swaps are pairs of shards that are to exchange their homes. No shard is in two.
	Swaps [][2]uint32
	// Before and After have each node's bytes of history, and Copied is what the swaps copy in all.
	Before, After map[string]uint64
	Copied        uint64
}

// PlanBalance goes by the largest size that any home reports for each shard.
func PlanBalance(s client.Status) Balance {
	newest := Newest(s)
	shards := make([]sizedShard, len(newest.Shards))
	for i, shard := range newest.Shards {
		shards[i] = sizedShard{id: shard.Shard}
		for _, home := range shard.Homes {
			shards[i].homes = append(shards[i].homes, slices.Index(newest.Members, member(newest, home)))
		}
		for _, n := range s.Nodes {
			if i < len(n.Shards) && slices.Contains(shard.Homes, n.Address) {
				shards[i].bytes = max(shards[i].bytes, float64(n.Shards[i].PackedBytes))
			}
		}
	}
	byAddress := func() map[string]uint64 {
		named := map[string]uint64{}
		for i, bytes := range bytesByNode(shards, len(newest.Members)) {
			named[newest.Members[i].Address] = uint64(bytes)
		}
		return named
	}
	plan := Balance{Before: byAddress()}
	plan.Swaps, plan.Copied = levelDisks(shards, len(newest.Members))
	plan.After = byAddress()
	return plan
}

type sizedShard struct {
	id      uint32
	homes   []int
	bytes   float64
	swapped bool
}

func bytesByNode(shards []sizedShard, nodes int) []float64 {
	bytes := make([]float64, nodes)
	for _, s := range shards {
		for _, home := range s.homes {
			bytes[home] += s.bytes
		}
	}
	return bytes
}

// levelDisks swaps shards' homes for as long as that is worth it. Each step makes the swap that
// takes most off the sum of the squares of the nodes' bytes.
func levelDisks(shards []sizedShard, nodes int) (swaps [][2]uint32, copied uint64) {
	slices.SortStableFunc(shards, func(a, b sizedShard) int { return cmp.Compare(b.bytes, a.bytes) })
	for {
		disks, mean := bytesByNode(shards, nodes), 0.0
		for _, bytes := range disks {
			mean += bytes / float64(nodes)
		}
		var large, small *sizedShard
		var bestGain, bestMoves float64
		for i := range min(len(shards), largestTried) {
			for j := i + 1; j < len(shards) && !shards[i].swapped; j++ {
				a, b := &shards[i], &shards[j]
				gap, moves := a.above(b, disks)
				shift := a.bytes - b.bytes
				// The second condition passes over a swap that would only make the other nodes as full.
				if gain := shift * (gap - moves*shift); !b.swapped && gap-moves*shift > moves*worthMoving*mean/2 && gap > moves*worthMoving*mean && gain > bestGain {
					large, small, bestGain, bestMoves = a, b, gain, moves
				}
			}
		}
		if large == nil {
			return swaps, copied
		}
		large.homes, small.homes, large.swapped, small.swapped = small.homes, large.homes, true, true
		swaps, copied = append(swaps, [2]uint32{large.id, small.id}), copied+uint64(bestMoves*(large.bytes+small.bytes))
	}
}

// above returns how many more bytes the shard's homes have than another's, and how many of them the other lacks.
func (s *sizedShard) above(other *sizedShard, disks []float64) (gap, moves float64) {
	for _, home := range s.homes {
		if gap += disks[home]; !slices.Contains(other.homes, home) {
			moves++
		}
	}
	for _, home := range other.homes {
		gap -= disks[home]
	}
	return gap, moves
}
