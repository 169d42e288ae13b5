package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Each replica counts the bytes of every namespace's events as it applies them. What it has not applied, as after
// a start or for a new namespace, it has the disk measure, but only once someone asks. It does so again after a trim.
// What the disk says is an estimate, by which nothing may be deleted: see recount.go.

// A namespace is measured again only after measureRest times as long as that last took.
const measureRest = 10

// A tally is one namespace's bytes in one shard.
type tally struct {
	prefix string
	series
	// stale is set if the disk should be asked again, estimated while its answer is in the series, and rough if that may count any record.
	stale, measuring, estimated, rough bool
	// short is set if that answer lacks records, which no disk could measure.
	short bool
	// roundedUp is set if the last estimate was asked to err on the high side.
	roundedUp bool
	// No estimate is made before measureAt, nor before exactUntil, since a quota needs better.
	measureAt, exactUntil time.Duration
	// The last recount ran from measuredAt to recountedAt, and covered the records below measuredTo.
	measuredAt, recountedAt time.Duration
	measuredTo              record.Offset
	// overtaken is how many recounts in a row were stale before they could be used.
	overtaken int
	// failing is set if the last could not read its events.
	failing bool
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
	all.each[i].add(e, all.floors[i].Offset)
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
			all.each[i] = &tally{prefix: f.Prefix, series: seriesFrom(all.next)}
			around := all.each[floors[:i].Index([]byte(f.Prefix))]
			around.stale = around.stale || around.measuring || around.total > around.samples[0].total
		}
		delete(old, f.Prefix)
	}
	for prefix := range old {
		all.each[floors.Index([]byte(prefix))].stale = true
	}
}

// UsedFrom returns about how many bytes of records a namespace's retained events take in the shard, from an offset on. It takes
// the prefix of one of the floors. known is unset on a node that is no replica, and until all records have been measured.
// With roundUp an estimate errs on the high side: one that is too low would never start the exact count that a trim needs.
func (s *Shard) UsedFrom(prefix string, from record.Offset, roundUp bool) (bytes uint64, known bool) {
	t, floor := s.tallyOf(prefix)
	if t == nil {
		return 0, false
	}
	from = max(from, floor)
	known = t.samples[0].offset <= from
	outdated := t.stale || t.estimated && t.roundedUp != roundUp
	if (!known || outdated) && !t.measuring && s.all.Now() >= max(t.measureAt, t.exactUntil) {
		t.roundedUp = roundUp
		s.measure(t, floor)
	}
	return t.from(from), known && !t.short
}

func (s *Shard) tallyOf(prefix string) (t *tally, floor record.Offset) {
	progress := s.replica.Progress()
	if !progress.Ready {
		return nil, 0
	}
	all := s.talliesAt(progress.Applied)
	i := all.floors.Index([]byte(prefix))
	if t = all.each[i]; t.rough && !s.mayCountRoughly() {
		t = &tally{prefix: t.prefix, series: seriesFrom(all.next)}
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

func (s *Shard) sizesQuery(prefix string, r record.Range) disk.StreamQuery {
	void := disk.NewVoid(s.Void(record.Range{From: s.Info().Base(), To: r.To}))
	return disk.StreamQuery{Shard: s.ID, Prefix: prefix, Range: r, Limit: 2 * samplesPerTally, Removal: s.Hidden(), Void: void}
}

// measure replaces all that a tally has counted so far by what the disk says.
func (s *Shard) measure(t *tally, floor record.Offset) {
	next, total, began := s.tallies.next, t.total, s.all.Now()
	q := s.sizesQuery(t.prefix, record.Range{From: min(floor, next), To: next})
	q.Rough, q.RoundUp = s.mayCountRoughly(), t.roundedUp
	t.measuring, t.stale, t.rough = true, false, q.Rough
	s.all.Sync(func() {
		t.stale = t.stale || s.IsHome() && s.awaitsRefill()
		s.measureWhole(q, func(parts []peer.SizedPart, ok, whole bool) {
			now := s.all.Now()
			t.measuring, t.measureAt = false, now+max(measureRest*(now-began), timing.LongestMarkGap)
			if !ok {
				t.stale = true
				return
			}
			var measured []sample
			var sum int64
			for _, part := range parts {
				measured, sum = append(measured, sample{offset: part.From, total: sum}), sum+int64(part.Bytes)
			}
			t.replaceBelow(sample{offset: next, total: total}, append(measured, sample{offset: next, total: sum}))
			t.estimated, t.short, t.stale = true, !whole, t.stale || !whole
		})
	})
}
