package shardmap

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Retention runs on the map's Age, not on wall clocks, which jump. The epoch
// store's leader adds one AgeStep each time that much has passed on its own
// monotonic clock, so Age can run slow but never fast. Writers leave marks of
// how far their shards had got at each age, and the horizon follows the marks.

// marksPerRetention trades the map's size against records kept too long.
const marksPerRetention = 16

// A Mark says that the records below Offset were committed by Age.
type Mark struct {
	Age    time.Duration `cbor:"1,keyasint"`
	Offset record.Offset `cbor:"2,keyasint"`
}

// Progress is what a node reports of a shard so that its horizon can move.
type Progress struct {
	Shard  record.ShardID `cbor:"1,keyasint"`
	Commit record.Offset  `cbor:"2,keyasint,omitempty"`
	Saved  record.Offset  `cbor:"3,keyasint,omitempty"`
	// Excess is where the records end that don't fit a node's limit on retained bytes.
	Excess record.Offset `cbor:"4,keyasint,omitempty"`
	// Indexed is an offset that the checkpoints of all replicas that are taking records have
	// reached, and at most Saved. So any one of their disks can be read without the others.
	Indexed record.Offset `cbor:"5,keyasint,omitempty"`
}

// Advance adds an AgeStep to the map's age, if that is still From.
type Advance struct {
	From time.Duration `cbor:"1,keyasint"`
}

// AgeStep is how much the map's age grows at a time.
func (m *Map) AgeStep() time.Duration {
	return min(max(m.Settings.Retention/marksPerRetention, timing.ShortestAgeStep), timing.LongestAgeStep)
}

// Aging reports whether any mark or hold is waiting to grow old.
func (m *Map) Aging() bool {
	return len(m.Pins) > 0 || slices.ContainsFunc(m.Shards, func(s *Shard) bool { return len(s.Marks) > 0 })
}

// Wants reports whether p is worth proposing.
func (m *Map) Wants(p Progress) bool {
	s := m.Shards[p.Shard]
	canForget := len(s.Past) > 0 && s.Past[0].Range.To <= p.Indexed
	return m.needsMark(s, p.Commit) || (s.Saved < s.Aged && p.Saved > s.Saved) || p.Excess > s.Aged || canForget
}

func (m *Map) needsMark(s *Shard, commit record.Offset) bool {
	if len(s.Marks) == 0 {
		return commit > s.Aged
	}
	last := s.Marks[len(s.Marks)-1]
	return commit > last.Offset && m.Age-last.Age >= max(m.Settings.Retention, m.heldFor())/marksPerRetention
}

func (m *Map) progress(p Progress) {
	if !m.HasShard(p.Shard) {
		return
	}
	s := m.edit(p.Shard)
	if m.needsMark(s, p.Commit) {
		s.Marks = append(slices.Clip(s.Marks), Mark{m.Age, p.Commit})
	}
	if m.listsSeveralAuthors() {
		p.Excess = 0 // Its node had yet to hear of the second tenant.
	}
	s.Shortened = s.Shortened || p.Excess > s.Aged
	s.Saved, s.Aged = max(s.Saved, p.Saved), max(s.Aged, p.Excess)
	s.ForgetBelow(p.Indexed)
	s.moveHorizon()
}

func (m *Map) advance(a Advance) {
	if a.From != m.Age {
		return
	}
	m.Age += m.AgeStep()
	m.dropLapsedHolds()
	m.dropPastAuthors()
	m.ageOut()
}

func (m *Map) ageOut() {
	// A mark may have been left just before a step, so one step doesn't count.
	// The retention stays out of this sum, which it could overflow.
	counted := m.Age - m.AgeStep() - timing.CursorSlack - m.heldFor()
	for id := range m.Shards {
		for len(m.Shards[id].Marks) > 0 && counted-m.Shards[id].Marks[0].Age >= m.Settings.Retention {
			s := m.edit(record.ShardID(id))
			s.Shortened = s.Shortened && s.Marks[0].Offset < s.Aged && len(s.Marks) > 1
			s.Aged, s.Marks = max(s.Aged, s.Marks[0].Offset), s.Marks[1:]
			s.moveHorizon()
		}
	}
}

// Committed returns how far the map knows the log to have been committed. If
// every disk has lost records below it, that is reported as a loss instead of
// their offsets being given out again.
func (s *Shard) Committed() record.Offset {
	known := max(s.Aged, s.Saved, s.Lost.End())
	if len(s.Marks) == 0 {
		return known
	}
	return max(known, s.Marks[len(s.Marks)-1].Offset)
}

func (s *Shard) moveHorizon() {
	s.Horizon = min(s.Aged, s.Saved)
	s.prune(s.Horizon)
}
