package history

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A disk also has records of shards that its node doesn't keep: it was a stand-in, or a
// home before a change. Those are nobody's history, so they must move no horizon. But they
// share files with records that a limit on retained bytes has to free. So a node near
// its limit releases its own copy of the closed epochs, once all three homes say that they have them.
// So does one whose copy may have trimmed events.
// The disk may get round to deleting them only much later. So the node goes on asking, and takes
// the release back while the homes don't say so again.

// keeps reports whether this node is a home of the shard, or will be once the map knows that it is back.
func (s *Shard) keeps() bool { return s.IsHome() || s.Info().AwaitsReturnOf(s.all.ID()) }

// keeping is what the disk has been told of the shards that this node keeps.
type keeping struct {
	shards []bool
	// calls counts the calls of Disk.Keep.
	calls int
	// due asks for another, though the shards are the same.
	due bool
}

func (h *History) keptShards() []bool {
	kept := make([]bool, len(h.shards))
	for i, s := range h.shards {
		kept[i] = s.keeps()
	}
	return kept
}

// measuredAsKept reports whether usage goes by the shards that this node keeps now.
func (h *History) measuredAsKept(usage disk.Usage) bool {
	return usage.Keeps == h.keeping.calls && slices.Equal(h.keeping.shards, h.keptShards())
}

// tellKept must follow a Drop whose floors spare all that the node keeps now.
func (h *History) tellKept() {
	if kept := h.keptShards(); h.keeping.due || !slices.Equal(kept, h.keeping.shards) {
		h.keeping = keeping{shards: kept, calls: h.keeping.calls + 1}
		h.Disk.Keep(kept)
	}
}

// reviewRelease needs a usage that is measuredAsKept. Such a disk has finished deleting
// what was released of a shard that the node now keeps again, so repair can see what is left.
func (s *Shard) reviewRelease(usage disk.Usage) {
	switch {
	case s.keeps() && s.released > 0:
		s.released, s.inventory = 0, inventory{}
	case !s.keeps() && (usage.NearLimit || s.mayHoldTrimmed()) && s.releaseIsDue():
		s.holders, s.askedAt = nil, s.all.Now()
		s.askHomes(peer.HistoryAsk{At: s.at(), Boot: s.all.From.Boot, Stamp: s.askedAt})
	}
}

func (s *Shard) askHomes(ask peer.HistoryAsk) {
	for _, home := range s.Info().Homes {
		if home != s.all.ID() {
			e := s.all.ToNode(home, peer.Bulk)
			e.HistoryAsks = append(e.HistoryAsks, ask)
		}
	}
}

// mayHoldTrimmed reports whether the disk has records that may be due for a purge which this node can't make, for want of the state.
func (s *Shard) mayHoldTrimmed() bool {
	purged := s.Info().Purged
	return purged > 0 && !s.replica.Progress().IsReplica &&
		slices.ContainsFunc(s.all.Disk.HeldFrom(s.ID, 0), func(held record.Stretch) bool { return held.Range.From < purged })
}

func (s *Shard) releaseIsDue() bool {
	return s.released < s.segment.Start || s.released > s.Info().Base() && s.all.Now()-s.releasedAt >= timing.ReleaseRenewal
}

// releaseHolds reports whether the disk may drop the released records now.
func (s *Shard) releaseHolds() bool {
	return !s.keeps() && s.all.Now()-s.releasedAt < timing.ReleaseLifetime
}

// onHistoryAsk answers only if this node is a home that lacks nothing before the epoch.
func (s *Shard) onHistoryAsk(from peer.Sender, ask peer.HistoryAsk) {
	if !s.IsHome() || s.segment.Epoch < ask.At.Epoch || s.LacksCheckpoint() || ask.Below > 0 && !s.keepsStubs(ask.Below) {
		return
	}
	if gaps, more := s.gaps(); len(gaps) == 0 && !more {
		e := s.all.To(from.Addr, peer.Bulk)
		e.HistoryHeld = append(e.HistoryHeld, ask)
	}
}

func (s *Shard) onHistoryHeld(from peer.Sender, ask peer.HistoryAsk) {
	if ask.Boot != s.all.From.Boot {
		return // Its time is on another clock.
	}
	if ask.Below > 0 {
		s.onStubsKept(from, ask)
		return
	}
	if ask.At != s.at() || s.all.Map.IsAhead(s.ID) || s.keeps() || s.all.keeping.shards == nil || s.all.keeping.shards[s.ID] || slices.Contains(s.holders, from.Node) {
		return
	}
	s.holders, s.askedAt = append(s.holders, from.Node), min(s.askedAt, ask.Stamp)
	homes := s.Info().Homes
	if len(homes) == shardmap.Copies && !slices.ContainsFunc(homes, func(home shardmap.NodeID) bool { return !slices.Contains(s.holders, home) }) {
		s.released, s.releasedAt = s.segment.Start, s.askedAt
	}
}
