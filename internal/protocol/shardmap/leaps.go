package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An end that rests on disks without a proof, as after a power cut or `tideline vouch`, is too early if those were
// old, and the map may then lack later epochs too.
// So the shard leaps over every offset and epoch that may have been given out. Readers pass a leap in
// silence, since as a rule nothing is lost. But a cursor, a state or a map from inside one proves that something is.
//
// All of this needs api.ClusterVersionCertain.

// A Leap is what a shard has skipped after such an end.
type Leap struct {
	// Ended is the epoch that ended, and Resumed the next that the shard has.
	Ended   record.Epoch `cbor:"1,keyasint"`
	Resumed record.Epoch `cbor:"2,keyasint"`
	Offsets record.Range `cbor:"3,keyasint"`
	// These are those of the map that first had the leap.
	Version   uint64 `cbor:"4,keyasint"`
	Term      uint64 `cbor:"5,keyasint"`
	TermBegan uint64 `cbor:"6,keyasint"`
	// Exact says that the writer of Ended is known to have acknowledged nothing beyond the end.
	Exact bool `cbor:"7,keyasint,omitempty"`
	// Lone says that the leap is only the skip before a planned epoch, and that no follower had the last record before it.
	Lone bool `cbor:"8,keyasint,omitempty"`
}

// leapCycle is three days of the clock's floor. Where the map lacks the offsets' lead (lead.go), that much of the clock goes into
// a leap, so that two leaps from one end land apart. The Raft logs of cluster version 3 replay through it too.
const leapCycle = 1 << 40

// landing returns where a leap from an end goes, given the clock's floor with the lead.
func landing(end, clock record.Offset) record.Offset {
	if isAhead(end, clock) {
		return end + guessedOffsets + clock%leapCycle
	}
	// An end that the clock has yet to pass skips from half a second's worth to a whole one, the more the later it is.
	return max(clock, end+floorPerSecond/2+(clock+clockSlack-end)/(2*clockSlack/floorPerSecond))
}

// awaitLeap has the next close that may skip anything go beyond the floor that c names.
// Two histories that leap in one second get different epochs, or a disk of one would pass its records off as the other's.
func (m *Map) awaitLeap(s *Shard, c Close) {
	clock := c.LeapTo + s.Lead
	epoch := record.Epoch(clock)
	if m.ClusterVersion() >= api.ClusterVersion4 {
		epoch += record.Epoch(scatter(m.History()))
	}
	s.WillLeap = true
	s.SkipTo = max(s.SkipTo, landing(c.End, clock))
	s.SkipToEpoch = max(s.SkipToEpoch, c.Epoch+guessedEpochs, epoch)
}

// leapAll has every shard end its open epoch, and leap.
func (m *Map) leapAll(floor record.Offset) {
	m.LeaptIn = m.Term
	for id, s := range m.Shards {
		m.awaitLeap(m.edit(record.ShardID(id)), Close{Epoch: s.Open().Epoch, End: max(s.Open().Start, s.Committed()), LeapTo: floor})
	}
}

// endBeforeLeap returns where c ends its epoch, and whether that is at the writer's commit point, for a leap. A writer that
// a forgotten close had deposed has given offsets of lost records to the rest. Nobody has seen those, and their clients retry.
// lab/model/leaps checks this.
func (m *Map) endBeforeLeap(c Close) (end record.Offset, exact bool) {
	s := m.Shards[c.Shard]
	if !s.WillLeap || !c.WriterSealed || m.endsOnAGuess(s) {
		return c.End, false
	}
	return min(c.End, max(c.Sure, s.Open().Start)), true
}

// skipAll is skip, with any epochs that are to be skipped as well.
func (m *Map) skipAll(s *Shard, epoch record.Epoch, end record.Offset, exact bool) (record.Epoch, record.Offset) {
	leap := Leap{Ended: s.Open().Epoch, Resumed: max(epoch, s.SkipToEpoch) + 1, Version: m.Version, Term: m.Term, TermBegan: m.TermBegan}
	last, next := s.skip(leap.Resumed-1, end)
	if leap.Offsets, leap.Exact = (record.Range{From: end, To: next}), exact; s.WillLeap && end < next {
		s.Leaps = append(slices.Clip(s.Leaps), leap)
	}
	s.SkipToEpoch, s.WillLeap = 0, false
	return last, next
}

// leapToPlanned makes a leap of the skip before a planned or an agreed epoch, which must open before the shard can leap in earnest.
// A forgotten close may have chosen another end, and so given out cursors inside this skip.
func (m *Map) leapToPlanned(c Close, next Segment, exact bool) {
	if !m.Shards[c.Shard].WillLeap || next.Skipped == 0 {
		return
	}
	s := m.edit(c.Shard)
	s.Leaps = append(slices.Clip(s.Leaps), Leap{
		Ended: c.Epoch, Resumed: next.Epoch, Offsets: next.Skip(), Version: m.Version, Term: m.Term, TermBegan: m.TermBegan,
		Exact: exact, Lone: c.Lone && !exact,
	})
}

// IsHalfwayThroughLeap reports whether the open epoch is such a planned one. It must take no records, since a forgotten one may have had its offsets.
func (s *Shard) IsHalfwayThroughLeap() bool {
	return s.WillLeap && len(s.Leaps) > 0 && s.Open().Skipped > 0 && s.Leaps[len(s.Leaps)-1].Offsets.To == s.Open().Start
}

// IsHalfwayThroughLoneLeap reports whether no state may go to the open epoch's start, since leapOverCursor will distrust a cursor there.
func (s *Shard) IsHalfwayThroughLoneLeap() bool {
	return s.IsHalfwayThroughLeap() && s.Leaps[len(s.Leaps)-1].Lone
}

// leapOverCursor is LeapOver, but also takes the start of a planned epoch that stayed empty after a Lone leap.
// The writer's last records may have moved that start up to a cursor of a forgotten epoch.
func (s *Shard) leapOverCursor(cursor record.Offset) (Leap, bool) {
	for i := 1; i < len(s.Leaps); i++ {
		first, second := s.Leaps[i-1], s.Leaps[i]
		if first.Lone && first.Offsets.To == cursor && second.Offsets.From == cursor {
			return second, true
		}
	}
	return s.LeapOver(cursor)
}

// partEpochs has a new history's shards go on in epochs that its parent won't reach. A disk
// of the one may then join the other, and none of its later records are taken for that one's.
func (m *Map) partEpochs() {
	if m.ClusterVersion() < api.ClusterVersionCertain {
		return
	}
	for id, s := range m.Shards {
		m.edit(record.ShardID(id)).SkipToEpoch = max(s.SkipToEpoch, s.Open().Epoch) + guessedEpochs + record.Epoch(scatter(m.History()))
	}
}

// lastLanding returns where the shard's last leap has landed or is about to, or 0.
func (s *Shard) lastLanding() record.Offset {
	switch {
	case s.WillLeap:
		return s.SkipTo
	case len(s.Leaps) > 0:
		return s.Leaps[len(s.Leaps)-1].Offsets.To
	}
	return 0
}

// dropOldLeaps keeps the map from growing with each restart of the cluster. Every cursor below the base gets a resync in any case,
// unless only skipped offsets lie between them. The last leap stays for HasLeaptOver.
func (s *Shard) dropOldLeaps() {
	base := s.Horizon
	if s.Remembered != nil {
		base = min(base, s.Remembered.From) // Base may be higher, but only by way of Lost, which changes here.
	}
	for len(s.Leaps) > 1 && s.Leaps[0].Offsets.To <= base {
		s.Leaps = s.Leaps[1:]
	}
	// A skip that adjoins a loss stays, since positions after the loss are known by where both end.
	for _, void := range s.Skipped {
		if void.To < base && slices.Contains(s.Lost, void) {
			isVoid := func(r record.Range) bool { return r == void }
			s.Skipped = slices.DeleteFunc(slices.Clone(s.Skipped), isVoid)
			s.Lost = slices.DeleteFunc(slices.Clone(s.Lost), isVoid)
		}
	}
}

// LeapOver returns the leap that a cursor or a state is inside, if any. It has then passed records that the shard lacks.
func (s *Shard) LeapOver(next record.Offset) (Leap, bool) {
	for _, leap := range s.Leaps {
		if leap.Offsets.From < next && next < leap.Offsets.To {
			return leap, true
		}
	}
	return Leap{}, false
}

// Overrules reports whether a state is void, by the shard's fork or by a leap.
func (s *Shard) Overrules(next record.Offset, forkedIn record.Epoch) bool {
	_, inside := s.LeapOver(next)
	return inside || s.Fork.Overrules(next, forkedIn)
}

// HasLeaps reports whether any shard has one.
func (m *Map) HasLeaps() bool {
	return slices.ContainsFunc(m.Shards, func(s *Shard) bool { return len(s.Leaps) > 0 })
}

// HasLeaptOver reports whether another map of m's history has an entry that m's epoch store had forgotten when it made a leap.
// A true forerunner is older than the leap and, if it is of an earlier term, than the leap's term.
func (m *Map) HasLeaptOver(other *Map) bool {
	for id, s := range m.Shards[:min(len(m.Shards), len(other.Shards))] {
		theirs := other.Shards[id]
		for _, l := range s.Leaps {
			if l.Offsets.To <= theirs.lastLanding() {
				continue // It has that leap, or has dropped it. Or else its own is the later, and m is the one that was forgotten.
			}
			tooNew := other.Version >= l.Version || other.Term > l.Term || other.Term < l.Term && l.TermBegan != 0 && other.Version >= l.TermBegan
			if open := theirs.Open().Epoch; tooNew || l.Ended < open && open < l.Resumed {
				return true
			}
		}
	}
	return false
}
