package history

import (
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Each replica counts the bytes of every namespace's events as it applies them. What it has not applied, as after
// a start or for a new namespace, it has the disk measure, but only once someone asks. It does so again after a trim.

const (
	// A tally has between samplesPerTally and four times as many samples, once it has that many writes.
	samplesPerTally = 64
	// A namespace is measured again only after measureRest times as long as that last took.
	measureRest = 10
)

// A tally is one namespace's bytes in one shard.
type tally struct {
	prefix string
	// samples has the running total at some offsets, in order. It is never empty.
	samples []sample
	total   int64
	// stale is set if the disk should be asked again, and rough if its last answer may count any record.
	stale, measuring, rough bool
	measureAt               time.Duration
	// The last measurement began at measuredAt, and covered the records below measuredTo.
	measuredAt time.Duration
	measuredTo record.Offset
}

type sample struct {
	offset record.Offset
	total  int64
}

// tallies has one for each of floors, which have counted the records below next.
type tallies struct {
	floors record.Floors
	each   []*tally
	next   record.Offset
}

// Count takes each record that the replica applies.
func (s *Shard) Count(e record.Entry) {
	all := s.talliesAt(e.Offset)
	if all.next++; e.Record.Kind() != record.Event {
		if e.Record.RemovesEvents() {
			all.each[all.floors.Index(e.Record.Name())].stale = true
		}
		return
	}
	i := all.floors.Index(e.Record.Name())
	t := all.each[i]
	t.total += int64(len(e.Record))
	if last := t.samples[len(t.samples)-1]; !e.Record.More() && samplesPerTally*(t.total-last.total) >= last.total-t.samples[0].total {
		t.addSample(all.next, all.floors[i].Offset)
	}
}

// talliesAt returns the tallies for the map's namespaces, and begins them again unless they have counted up to an offset.
func (s *Shard) talliesAt(next record.Offset) *tallies {
	all, floors := &s.tallies, s.Info().Floors()
	if all.next == next && len(all.floors) > 0 && &all.floors[0] == &floors[0] {
		return all
	}
	if all.next != next {
		*all = tallies{next: next}
	}
	if !slices.EqualFunc(all.floors, floors, func(a, b record.Floor) bool { return a.Prefix == b.Prefix }) {
		all.regroup(floors)
	}
	all.floors = floors
	return all
}

// regroup follows a change of namespaces. One that has gained or lost streams keeps its count until it has been measured.
func (all *tallies) regroup(floors record.Floors) {
	old := make(map[string]*tally)
	for _, t := range all.each {
		old[t.prefix] = t
	}
	all.each = make([]*tally, len(floors))
	for i, f := range floors {
		if all.each[i] = old[f.Prefix]; all.each[i] == nil {
			all.each[i] = &tally{prefix: f.Prefix, samples: []sample{{offset: all.next}}}
			around := all.each[floors[:i].Index([]byte(f.Prefix))]
			around.stale = around.stale || around.measuring || around.total > around.samples[0].total
		}
		delete(old, f.Prefix)
	}
	for prefix := range old {
		all.each[floors.Index([]byte(prefix))].stale = true
	}
}

func (t *tally) addSample(offset, floor record.Offset) {
	t.samples = append(t.samples[max(t.after(floor)-1, 0):], sample{offset, t.total})
	if len(t.samples) > 4*samplesPerTally {
		least, kept := (t.total-t.samples[0].total)/samplesPerTally, t.samples[:1]
		for i := 1; i < len(t.samples); i++ {
			if i == len(t.samples)-1 || t.samples[i+1].total-kept[len(kept)-1].total > least {
				kept = append(kept, t.samples[i])
			}
		}
		t.samples = kept
	}
}

// after returns the place of the first sample above an offset.
func (t *tally) after(offset record.Offset) int {
	return sort.Search(len(t.samples), func(i int) bool { return t.samples[i].offset > offset })
}

// from returns about how many bytes lie between an offset and next.
func (t *tally) from(offset, next record.Offset) uint64 {
	i := t.after(offset)
	if offset >= next {
		return 0
	}
	low, high := t.samples[max(i-1, 0)], sample{next, t.total}
	if i < len(t.samples) {
		high = t.samples[i]
	}
	if i > 0 {
		low.total += int64(float64(high.total-low.total) * float64(offset-low.offset) / float64(high.offset-low.offset))
	}
	return uint64(t.total - low.total)
}

// Used returns about how many bytes of records a namespace's retained events take in the shard. It takes the prefix of
// one of the floors. known is unset on a node that is no replica, and until the disk has been measured.
func (s *Shard) Used(prefix string) (bytes uint64, known bool) { return s.UsedFrom(prefix, 0) }

// UsedFrom is Used for the events from an offset on.
func (s *Shard) UsedFrom(prefix string, from record.Offset) (bytes uint64, known bool) {
	t, floor := s.tallyOf(prefix)
	if t == nil {
		return 0, false
	}
	known = t.samples[0].offset <= floor
	if (!known || t.stale) && !t.measuring && s.all.Now() >= t.measureAt {
		s.measure(t, floor)
	}
	return t.from(max(from, floor), s.tallies.next), known
}

// Counted returns the last moment at which a namespace's count had nothing that had left it, and the shard's end
// at that moment. Since then, the count may include streams that were trimmed, deleted or given to another namespace.
func (s *Shard) Counted(prefix string) (at time.Duration, end record.Offset) {
	if t, _ := s.tallyOf(prefix); t != nil && (t.stale || t.measuring) {
		return t.measuredAt, t.measuredTo
	}
	return s.all.Now(), s.tallies.next
}

// FloorKeeping returns a floor that leaves a namespace about so many bytes in the shard, and no more.
func (s *Shard) FloorKeeping(prefix string, bytes uint64) record.Offset {
	t, floor := s.tallyOf(prefix)
	if t == nil || t.from(floor, s.tallies.next) <= bytes {
		return floor
	}
	if i := slices.IndexFunc(t.samples, func(at sample) bool { return uint64(t.total-at.total) <= bytes }); i >= 0 {
		return max(t.samples[i].offset, floor)
	}
	return s.tallies.next
}

func (s *Shard) tallyOf(prefix string) (t *tally, floor record.Offset) {
	progress := s.replica.Progress()
	if !progress.Ready {
		return nil, 0
	}
	all := s.talliesAt(progress.Applied)
	i := all.floors.Index([]byte(prefix))
	if t = all.each[i]; t.rough && !s.mayCountRoughly() {
		t = &tally{prefix: t.prefix, samples: []sample{{offset: all.next}}}
		all.each[i] = t
	}
	return t, all.floors[i].Offset
}

// mayCountRoughly reports whether nothing but the status, which asks after every start, depends on the count.
func (s *Shard) mayCountRoughly() bool {
	table := s.all.Map.Namespaces()
	return len(table) == 1 && table[0].Quota == 0
}

// Hidden returns the Removal that also has the trims which have yet to be purged.
func (s *Shard) Hidden() *record.Removal {
	return &record.Removal{Floors: s.Info().Floors(), Trims: s.Trims.All(), Purged: Unbounded}
}

// measure replaces all that a tally has counted so far by what the disk says.
func (s *Shard) measure(t *tally, floor record.Offset) {
	next, total, began := s.tallies.next, t.total, s.all.Now()
	q := disk.StreamQuery{Shard: s.ID, Prefix: t.prefix, Range: record.Range{From: min(floor, next), To: next}, Limit: 2 * samplesPerTally, Removal: s.Hidden()}
	q.Rough = s.mayCountRoughly()
	t.measuring, t.stale, t.rough = true, false, q.Rough
	s.all.Sync(func() {
		_, local := s.splitAtEviction(q)
		t.stale = t.stale || !s.holds(local.Range)
		s.sizes(q, func(parts []sizedPart, ok bool) {
			now := s.all.Now()
			t.measuring, t.measureAt = false, now+max(measureRest*(now-began), timing.LongestMarkGap)
			if !ok {
				t.stale = true
				return
			}
			measured := []sample{{next, total}}
			for _, part := range slices.Backward(parts) {
				total -= int64(part.bytes)
				measured = append(measured, sample{part.from, total})
			}
			slices.Reverse(measured)
			t.samples, t.measuredAt, t.measuredTo = append(measured, t.samples[t.after(next):]...), began, next
		})
	})
}
