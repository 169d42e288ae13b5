package shardmap

import (
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Retention runs on the map's Age, not on wall clocks, which jump. The epoch
// store's leader adds one AgeStep each time that much has passed on its own
// monotonic clock, so Age can run slow but never fast. Writers leave marks of
// how far their shards had got at each age, and each namespace's floor follows the marks.

// marksPerRetention trades the map's size against records kept too long.
const marksPerRetention = 16

// stepsPerRetention is more, since a record waits for a mark and then for up to three steps of
// rounding, which together must stay within an eighth of the retention.
const stepsPerRetention = 64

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
	// Indexed is at most Saved, and the map may forget the epochs below it: see forget.go.
	Indexed record.Offset `cbor:"5,keyasint,omitempty"`
	// Remember is how long stubs are to be kept, and Forget is where those end that no member has.
	Remember time.Duration `cbor:"40,keyasint,omitempty"`
	Forget   record.Offset `cbor:"41,keyasint,omitempty"`
	// Purge is a new Shard.Purged.
	Purge record.Offset `cbor:"42,keyasint,omitempty"`
}

// Advance adds an AgeStep to the map's age, if that is still From.
type Advance struct {
	From time.Duration `cbor:"1,keyasint"`
	// Waited is the step that the leader waited for, or 0 in an old command. A change
	// of namespaces may have lengthened the step since, and the age would then run fast.
	Waited time.Duration `cbor:"2,keyasint,omitempty"`
}

// AgeStep is how much the map's age grows at a time.
func (m *Map) AgeStep() time.Duration {
	steps := time.Duration(stepsPerRetention)
	if m.ClusterVersion() < api.ClusterVersionCertain {
		steps = marksPerRetention
	}
	return min(max(m.ShortestRetention()/steps, timing.ShortestAgeStep), timing.LongestAgeStep)
}

// Aging reports whether any mark or hold is waiting to grow old.
func (m *Map) Aging() bool {
	return len(m.Pins) > 0 || slices.ContainsFunc(m.Shards, func(s *Shard) bool { return len(s.Marks) > 0 })
}

// Wants reports whether p is worth proposing.
func (m *Map) Wants(p Progress) bool {
	s := m.Shards[p.Shard]
	canForget := len(s.Past) > 0 && s.Past[0].Range.To <= p.Indexed
	return m.needsMark(s, p.Commit) || ((s.Saved < s.FloorsDue() || m.holdsUpEviction(s)) && p.Saved > s.Saved) || p.Excess > s.Aged || canForget || m.wantsRemoval(s, p)
}

func (m *Map) needsMark(s *Shard, commit record.Offset) bool {
	if len(s.Marks) == 0 {
		return commit > s.Aged
	}
	last := s.Marks[len(s.Marks)-1]
	return commit > last.Offset && m.Age-last.Age >= m.markGap()
}

// markGap is the least time between a shard's marks.
func (m *Map) markGap() time.Duration {
	shortest := m.ShortestRetention()
	gap := max(shortest, m.heldFor(shortest)) / marksPerRetention
	if !m.marksEveryAge() {
		return gap
	}
	return min(gap, timing.LongestUnmarked)
}

// marksEveryAge is false where an earlier release's Raft log must replay to the same marks.
func (m *Map) marksEveryAge() bool {
	return m.Table != nil || m.ClusterVersion() >= api.ClusterVersionCertain
}

// thinMarks drops each mark whose neighbours are close enough together for the next retention that
// will reach it. So a shard has a few dozen marks for each length of retention, however long that is.
// Some stay at every age, so that a retention which is shortened later takes effect at once.
func (m *Map) thinMarks(marks []Mark) []Mark {
	kept, step, table := append(make([]Mark, 0, len(marks)), marks[0]), m.AgeStep(), m.Namespaces()
	for i := 1; i < len(marks); i++ {
		age := m.Age - marks[i].Age
		enough := age / 2
		for j := range table {
			if n := &table[j]; !n.Removed && !m.hasAgedOut(marks[i], n.Retention, step) {
				enough = min(enough, n.Retention/marksPerRetention)
			}
		}
		if i == len(marks)-1 || marks[i+1].Age-kept[len(kept)-1].Age > enough {
			kept = append(kept, marks[i])
		}
	}
	return kept
}

func (m *Map) progress(p Progress) {
	if !m.HasShard(p.Shard) {
		return
	}
	s := m.edit(p.Shard)
	if m.needsMark(s, p.Commit) {
		if s.Marks = append(slices.Clip(s.Marks), Mark{m.Age, p.Commit}); m.marksEveryAge() {
			s.Marks = m.thinMarks(s.Marks)
		}
	}
	// The node had yet to hear of a token or a namespace. A Raft log from the first version must replay as it was applied.
	if p.Excess > 0 && m.ClusterVersion() > api.FirstClusterVersion && !m.mayShortenWith(m.Namespaces()) {
		p.Excess = 0
	}
	s.Shortened, s.Saved = s.Shortened || p.Excess > s.Aged, max(s.Saved, p.Saved)
	s.ForgetBelow(p.Indexed)
	m.noteRemoval(s, p)
	aged := slices.Clone(s.agedBy())
	for i := range aged {
		aged[i] = max(aged[i], p.Excess)
	}
	m.setAged(s, aged)
	m.settleTrims(s)
}

func (m *Map) advance(a Advance) {
	if a.From != m.Age || a.Waited != 0 && a.Waited < m.AgeStep() {
		return
	}
	m.Age += m.AgeStep()
	m.dropLapsedHolds()
	m.ageOut()
}

// shortenStep makes the marks and pins younger by as much as the step has shrunk. The step that
// followed each of them doesn't count, and from now on only a shorter one is taken off. If it has grown, they get that back.
func (m *Map) shortenStep(by time.Duration) {
	if by == 0 || by < 0 && m.ClusterVersion() < api.ClusterVersionCertain {
		return
	}
	redate := func(age *time.Duration) {
		if *age < m.Age { // Otherwise no step has followed it yet.
			*age = min(*age+by, m.Age)
		}
	}
	for id := range m.Shards {
		s := m.edit(record.ShardID(id))
		s.Marks = slices.Clone(s.Marks)
		for i := range s.Marks {
			redate(&s.Marks[i].Age)
		}
	}
	m.Pins = slices.Clone(m.Pins)
	for i := range m.Pins {
		redate(&m.Pins[i].Renewed)
	}
}

func (m *Map) hasAgedOut(mark Mark, retention, step time.Duration) bool {
	// A mark may have been left just before a step, so one step doesn't count.
	// The retention stays out of this sum, which it could overflow.
	counted := m.Age - step - timing.CursorSlack - m.heldFor(retention)
	return counted-mark.Age >= retention
}

// ageOut raises each namespace's floors to the marks that are older than its retention, and drops the marks that all have passed.
func (m *Map) ageOut() {
	table, step := m.Namespaces(), m.AgeStep()
	retentions := make([]time.Duration, len(table))
	for i, n := range table {
		retentions[i] = table[table.Of(n.Prefix)].Retention
	}
	var aged []record.Offset
	for id, old := range m.Shards {
		aged = append(aged[:0], old.agedBy()...)
		passed := len(old.Marks)
		for i, retention := range retentions {
			n := sort.Search(len(old.Marks), func(j int) bool { return !m.hasAgedOut(old.Marks[j], retention, step) })
			if passed = min(passed, n); n > 0 {
				aged[i] = max(aged[i], old.Marks[n-1].Offset)
			}
		}
		if passed == 0 && slices.Equal(aged, old.agedBy()) {
			continue
		}
		s := m.edit(record.ShardID(id))
		if s.Marks = s.Marks[passed:]; passed > 0 {
			s.Shortened = s.Shortened && old.Marks[passed-1].Offset < s.Aged && len(s.Marks) > 0
		}
		m.setAged(s, slices.Clone(aged))
	}
	m.dropRemoved()
}

// Committed returns how far the map knows the log to have been committed. If
// every disk has lost records below it, that is reported as a loss instead of
// their offsets being given out again.
func (s *Shard) Committed() record.Offset {
	known := max(s.Aged, s.Saved, s.Lost.End(), s.Archived().To)
	if len(s.Marks) == 0 {
		return known
	}
	return max(known, s.Marks[len(s.Marks)-1].Offset)
}
