package shardmap

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A fencing token is an offset, and so a bare number that names no cluster and no history. A stale
// map or a backup may lack tokens that were given out since, and skipping a fixed distance could land
// below those. Only the operator's clock, or the operator, can know of them. So a recovery, an accepted
// loss and a restore each raise the map's Floor, which rises faster with the time of day than a shard is
// written, and numbers go on from there, or from as far beyond it as they have been before (lead.go).
const (
	floorOrigin    = 1_767_225_600 // The start of 2026.
	floorPerSecond = 1 << 22       // This keeps numbers exact in JSON for 68 years.
)

// Offsets up to clockSlack beyond a clock's floor are with that clock: another second, or another machine, explains them.
// They skip only a little, since whatever gets ahead of the time of day is above a later floor.
//
// Offsets are further ahead than the clock and the lead only if the clocks are behind, or the map or the backup is from
// before the lead was noted, as any of cluster version 3 is. They skip fixed distances. Each is beyond several of those
// that it may have forgotten: a recovery beyond leaps, and a restore beyond both.
const (
	clockSlack      = 64 * floorPerSecond
	recoveryIfAhead = 4 * leapCycle
	restoreIfAhead  = 4 * recoveryIfAhead
)

// isAhead reports whether a clock's floor says nothing of what may have followed an offset. One that was never set doesn't.
func isAhead(offset, clock record.Offset) bool {
	return offset > clock+clockSlack || clock < clockSlack
}

// FloorAfterBackup returns an offset above any that a cluster has given out since a backup, whose highest is last.
// lead is that cluster's, and the times are Unix seconds.
func FloorAfterBackup(last, lead record.Offset, taken, now int64) record.Offset {
	const margin = 2 * floorPerSecond // For a leap or a recovery in this very second.
	then, clock := FloorAbove(min(taken, now), 0)+lead, FloorAbove(now, 0)+lead
	if isAhead(last+margin, then) {
		last += restoreIfAhead
	}
	return max(last, then) + clock - then + margin
}

// ClockPasses returns the Unix second from which a recovery goes on from the clock, and skips no fixed distance, if a restore
// has taken a shard from a floor to an end. A floor that is ahead of the clock has given the cluster its lead.
func ClockPasses(floor, end record.Offset, now int64) int64 {
	if isAhead(floor, FloorAbove(now, 0)) {
		return now + int64((end-floor+floorPerSecond/2)/floorPerSecond)
	}
	return floorOrigin + int64((end+floorPerSecond/2)/floorPerSecond) + 1
}

func floorAt(unixSeconds int64) uint64 {
	return uint64(min(max(unixSeconds, floorOrigin)-floorOrigin, math.MaxUint32)) * floorPerSecond
}

// FloorAbove returns the floor for an operator's time of day and number.
func FloorAbove(unixSeconds int64, above uint64) record.Offset {
	return record.Offset(max(floorAt(unixSeconds), above+1))
}

// LeapFloor returns the floor for a node's time of day. It counts parts of a second too, or two starts from the same disks could land together.
func LeapFloor(now time.Time) record.Offset {
	return FloorAbove(now.Unix(), 0) + record.Offset(now.Nanosecond())*floorPerSecond/1e9
}

// raiseFloor has every shard go on at a floor, or above it, from its next epoch.
func (m *Map) raiseFloor(floor record.Offset) {
	m.Floor = max(m.Floor, uint64(floor))
	for id, s := range m.Shards {
		if max(s.Open().Start, s.SkipTo) < floor {
			m.edit(record.ShardID(id)).SkipTo = floor
		}
	}
}

// IsAbove reports whether every shard's open epoch begins at a floor, or above it.
func (m *Map) IsAbove(floor record.Offset) bool {
	return !slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s.Open().Start < floor })
}

// skip takes a shard whose epoch ends below SkipTo up to there, and returns the epoch that it then ends
// with, and where. The offsets between get an epoch of their own, without replicas, so that the real
// end stands and the records that a disk has from beyond it stay void.
func (s *Shard) skip(epoch record.Epoch, end record.Offset) (record.Epoch, record.Offset) {
	void, inherits := record.Range{From: end, To: s.SkipTo}, s.SkipInherits
	if s.SkipTo, s.SkipInherits = 0, false; void.From >= void.To {
		return epoch, end
	}
	s.Add(Segment{Epoch: epoch + 1, Start: end, Reason: FloorRaised}, s.Base())
	if s.Lost = slices.Clone(s.Lost).Add(void); inherits {
		s.Inherited = slices.Clone(s.Inherited).Add(void)
	} else {
		s.Skipped = slices.Clone(s.Skipped).Add(void)
	}
	return epoch + 1, void.To
}

// BeforeSkipped returns an offset, or the start of the part of Skipped that leads up to it.
func (s *Shard) BeforeSkipped(next record.Offset) record.Offset {
	for _, void := range s.Skipped {
		if void.From < next && next <= void.To {
			return void.From
		}
	}
	return next
}
