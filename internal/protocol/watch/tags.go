package watch

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// Tags are kept for at least tagsLast, which outlasts the gap between two marks, unless mostTags have come since.
	tagsLast = 3 * api.ProgressInterval / 2
	mostTags = 1 << 16
	// unsettledTicks is how many of the last ticks with records a writer may not have delivered when it fails.
	unsettledTicks = 4
)

// A tag has 15 bits of the hash of a record's name, and the bit ofRegistry.
type tag uint16

const ofRegistry tag = 1

func tagOf(nameHash uint64, isChange bool) tag {
	if isChange {
		return tag(nameHash>>32) | ofRegistry
	}
	return tag(nameHash>>32) &^ ofRegistry
}

// A pattern fits the tag of every record that some filter matches.
type pattern struct{ mask, bits tag }

func patternOf(filter record.Filter) pattern {
	switch {
	case isByName(filter):
		return pattern{^ofRegistry, tagOf(xxhash.Sum64String(filter.Name), false)}
	case filter.Class == record.Prefix:
		return pattern{ofRegistry, ofRegistry}
	}
	return pattern{}
}

func (p pattern) fits(t tag) bool { return t&p.mask == p.bits }

// tags has one for each of a shard's last records. Offsets between its two runs never had records.
type tags struct {
	older, newer tagRun
	newerSince   time.Duration
	// tickStarts has the first offset of each of the last ticks with records, the oldest first. The last began at tickedAt.
	tickStarts [unsettledTicks]record.Offset
	tickedAt   time.Duration
}

// A tagRun has the tags of consecutive records.
type tagRun struct {
	from record.Offset
	tags []tag
}

func (r tagRun) end() record.Offset { return r.from + record.Offset(len(r.tags)) }

// within returns the part of r that is in a range.
func (r tagRun) within(from, to record.Offset) tagRun {
	from = min(max(from, r.from), r.end())
	to = min(max(to, from), r.end())
	return tagRun{from, r.tags[from-r.from : to-r.from]}
}

func (t *tags) add(offset record.Offset, its tag, now time.Duration) {
	switch {
	case t.newer.tags == nil:
		t.older.from, t.newer.from, t.newerSince = offset, offset, now
	case offset != t.newer.end() || now-t.newerSince > tagsLast || len(t.newer.tags) == mostTags:
		t.older, t.newer, t.newerSince = t.newer, tagRun{offset, t.older.tags[:0]}, now
	}
	t.newer.tags = append(t.newer.tags, its)
	if now-t.tickedAt >= timing.Tick {
		t.tickStarts[copy(t.tickStarts[:], t.tickStarts[1:])], t.tickedAt = offset, now
	}
}

// first returns the first offset from the cursor on whose record may fit, or history.Unbounded if there is none.
func (t *tags) first(cursor record.Offset, p pattern) record.Offset {
	if cursor < t.older.from {
		return cursor
	}
	for _, run := range [...]tagRun{t.older, t.newer} {
		run = run.within(cursor, history.Unbounded)
		if i := slices.IndexFunc(run.tags, p.fits); i >= 0 {
			return run.from + record.Offset(i)
		}
	}
	return history.Unbounded
}

// afterLast returns the lowest offset from which no record before end is known to fit.
func (t *tags) afterLast(end record.Offset, p pattern) record.Offset {
	for _, run := range [...]tagRun{t.newer, t.older} {
		run = run.within(0, end)
		for i, its := range slices.Backward(run.tags) {
			if p.fits(its) {
				return run.from + record.Offset(i) + 1
			}
		}
	}
	return min(t.older.from, end)
}

// unsettled returns the last few records, which a writer that has just failed may not have delivered.
func (t *tags) unsettled() record.Range {
	return record.Range{From: max(t.tickStarts[0], t.older.from), To: t.newer.end()}
}
