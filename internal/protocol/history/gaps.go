package history

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file compares what a node should hold with what its disk does hold.

type gap struct {
	epoch record.Epoch
	record.Range
}

const (
	// epochsPerLook bounds the closed epochs of one shard that are compared with the disk at a time.
	epochsPerLook = 64
	// epochsPerTick is about the same for all shards together. A node that starts with a long
	// history has thousands of epochs in each, and appends wait while it looks at them.
	epochsPerTick = 1024
)

// An inventory remembers which of a shard's closed records the disk was found to hold, so
// that repair needn't look at every old epoch again and again.
type inventory struct {
	whole record.Ranges
	// damage is the disk's latest finding of damage, which ended the inventory before this one.
	damage uint64
}

// gaps returns, in order, the newest retained records that this node should hold and
// doesn't. more is set if there are older epochs that it has yet to look at, or to refill.
func (s *Shard) gaps() (gaps []gap, more bool) {
	gaps, more = s.unheld()
	return gaps, more || s.IsHome() && s.awaitsRefill()
}

// unheld is gaps, but takes every stub and hole for a copy.
func (s *Shard) unheld() (gaps []gap, more bool) {
	// This is for a node that is no home too: the damage may be cleared before it is one again.
	if damage := s.all.Disk.Damage(); damage != 0 && damage != s.inventory.damage {
		s.inventory = inventory{damage: damage}
	}
	open := s.Info().Open()
	if s.IsHome() {
		gaps, more = s.closedGaps(record.Range{From: s.Info().OnDisksFrom(), To: open.Start})
	}
	if p := s.replica.Progress(); p.IsReplica {
		gaps = append(gaps, s.gapsIn(open.Epoch, record.Range{From: max(open.Start, s.Info().OnDisksFrom()), To: min(p.Synced, p.Commit)})...)
	}
	return gaps, more
}

func (s *Shard) closedGaps(retained record.Range) (gaps []gap, more bool) {
	if s.released > 0 || s.stubLeave.usedAt > 0 {
		return nil, true // The disk may still be deleting them.
	}
	looked := 0
	for _, unknown := range slices.Backward(s.inventory.whole.Gaps(retained)) {
		for segment, span := range s.Backward(unknown.To - 1) {
			if span.To <= unknown.From {
				break
			}
			if looked == epochsPerLook {
				return gaps, true
			}
			looked++
			s.all.repair.looks++
			lacking := s.gapsIn(segment.Epoch, span.Within(unknown))
			if len(lacking) == 0 {
				s.inventory.whole = s.inventory.whole.Add(record.Range{From: segment.PreviousEnd(), To: span.To}.Within(unknown))
			}
			gaps = append(lacking, gaps...)
		}
	}
	return gaps, !s.KnowsEpochs()
}

// gapsIn returns the parts of a range of one epoch that are neither on the disk nor given up.
func (s *Shard) gapsIn(epoch record.Epoch, want record.Range) (gaps []gap) {
	if want.From >= want.To {
		return nil
	}
	for _, lacking := range s.all.Disk.Held(s.ID, epoch).Gaps(want) {
		for _, r := range s.Info().Lost.Gaps(lacking) {
			gaps = append(gaps, gap{epoch, r})
		}
	}
	return gaps
}

// LacksCheckpoint reports whether this node is a home that could not replay the log from its checkpoint.
func (s *Shard) LacksCheckpoint() bool {
	return s.IsHome() && s.all.Disk.Checkpointed(s.ID) < s.Info().ReplayFrom()
}

// lacksState reports whether this node is a replica whose state has yet to reach the open epoch.
func (s *Shard) lacksState() bool {
	p := s.replica.Progress()
	return p.IsReplica && !p.Ready
}

// RepairBacklog returns how many records this node has found that it lacks, and in how many shards
// it lacks records, a checkpoint or the state.
func (h *History) RepairBacklog() (records uint64, shards int) {
	for _, s := range h.shards {
		gaps, more := s.gaps()
		for _, g := range gaps {
			records += uint64(g.To - g.From)
		}
		if s.isBehind(gaps, more) {
			shards++
		}
	}
	return records, shards
}

// LacksOnlyRefills reports whether there is no other backlog. A refill waits until the disk's damage is cleared, so that must not wait for it.
func (h *History) LacksOnlyRefills() bool {
	return !slices.ContainsFunc(h.shards, func(s *Shard) bool { return s.isBehind(s.unheld()) })
}

func (s *Shard) isBehind(gaps []gap, more bool) bool {
	// A node that is back must copy what it has missed as soon as the map says so too.
	return len(gaps) > 0 || more || s.LacksCheckpoint() || (s.IsHome() && s.lacksState()) || s.Info().AwaitsReturnOf(s.all.ID())
}

// WholeShards returns, in order, the shards that this node is a home of and lacks nothing of.
func (h *History) WholeShards() (whole []record.ShardID) {
	for _, s := range h.shards {
		if gaps, more := s.gaps(); s.IsHome() && len(gaps) == 0 && !more && !s.LacksCheckpoint() {
			whole = append(whole, s.ID)
		}
	}
	return whole
}

// HasRoomToRepair reports whether old records of the shard may be copied to the disk.
// A node's own homes are repaired up to its limit on retained bytes and beyond, which
// shortens their history as the operator asked. But the absence of another node
// must neither delete history nor block that repair, so a temporary home copies only
// into room that is spare.
func (s *Shard) HasRoomToRepair(usage disk.Usage) bool {
	if s.Info().IsTemporaryHome(s.all.ID()) {
		return !usage.Tight && !usage.NearLimit
	}
	return !usage.Low
}

// RepairProblem says how many shards lack records that there is no room for.
func (h *History) RepairProblem() string {
	usage, waiting := h.Disk.Usage(), 0
	for _, s := range h.shards {
		if s.HasRoomToRepair(usage) {
			continue
		}
		if gaps, _ := s.gaps(); len(gaps) > 0 || s.LacksCheckpoint() {
			waiting++
		}
	}
	if waiting == 0 {
		return ""
	}
	advice := "the log is near --max-bytes: bring back the node that is away, raise the limit, or remove that node and accept a shorter history"
	if usage.Tight {
		advice = "free some space on this disk, shorten what is retained with --max-bytes, or bring back or add a node"
	}
	return fmt.Sprintf("repair is waiting for room, so older records of %d shards have too few copies: %s", waiting, advice)
}
