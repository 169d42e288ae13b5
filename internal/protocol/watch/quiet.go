package watch

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// After a failover thousands of watches resume at once, each from its last delivery or progress mark. Most
// have missed nothing, and the others only the last few records. A read of all that lies between would
// go to the disk, and wait its turn behind the others. So each replica notes where names were written,
// and a watch goes live without a read, or reads from the first record that it has missed.

const (
	// touchedBits sets the size of the table. Names that share a bucket only cost each other a search of the tags.
	touchedBits = 8
	// The tags are kept for at least tagSweeps, which outlasts the gap between two marks, unless mostTags have come since.
	tagSweeps = uint64(3 * api.ProgressInterval / 2 / timing.Sweep)
	mostTags  = 1 << 16
)

// touched has what is known of the names of the records that were published.
type touched struct {
	// covered is the run of records that has been seen without a gap.
	covered record.Range
	// after has, by a hash of the name, the offset after its last record. It is nil until the shard has a record.
	after *[1 << touchedBits]record.Offset
	// older and newer have a tag for each of the last records, up to covered.To. newer was begun in the sweep newerSince.
	older, newer []tag
	newerSince   uint64
}

// A tag has 15 bits of the hash of a record's name, and the bit ofRegistry.
type tag uint16

const ofRegistry tag = 1

// bucket and tagOf take a hash's high bits, since the low ones choose the shard.
func bucket(hash uint64) uint64 { return hash >> (64 - touchedBits) }
func tagOf(hash uint64) tag     { return tag(hash>>32) &^ ofRegistry }

func (t *touched) note(e record.Entry, sweep uint64) {
	if t.after == nil {
		t.after = new([1 << touchedBits]record.Offset)
	}
	if e.Offset != t.covered.To {
		t.covered.From = e.Offset
		t.older, t.newer, t.newerSince = nil, nil, sweep
	}
	if sweep-t.newerSince > tagSweeps || len(t.newer) == mostTags {
		t.older, t.newer, t.newerSince = t.newer, t.older[:0], sweep
	}
	hash := xxhash.Sum64(e.Record.Name())
	t.covered.To = e.Offset + 1
	t.after[bucket(hash)] = t.covered.To
	its := tagOf(hash)
	if e.Record.Kind().IsChange() {
		its |= ofRegistry
	}
	t.newer = append(t.newer, its)
}

// firstTagged returns the first offset from the cursor on whose tag may have the wanted bits under a mask.
func (t *touched) firstTagged(cursor record.Offset, mask, wanted tag) record.Offset {
	from := t.covered.To - record.Offset(len(t.older)+len(t.newer))
	if cursor < from {
		return cursor
	}
	for _, tags := range [...][]tag{t.older, t.newer} {
		passed := min(max(cursor, from)-from, record.Offset(len(tags)))
		if i := slices.IndexFunc(tags[passed:], func(its tag) bool { return its&mask == wanted }); i >= 0 {
			return from + passed + record.Offset(i)
		}
		from += record.Offset(len(tags))
	}
	return t.covered.To
}

// covers reports whether the table has seen every record from the cursor on, and those are still retained.
func (h *Hub) covers(cursor record.Offset) bool {
	t := &h.touched
	return t.after != nil && t.covered.From <= cursor && t.covered.To == h.log.Applied() && h.log.Horizon() <= cursor
}

// skipUnmatched moves a cursor past the records that are known not to match.
func (h *Hub) skipUnmatched(filter record.Filter, cursor record.Offset) record.Offset {
	switch {
	case h.MissedNothing(filter, cursor):
		return h.log.Applied()
	case !h.covers(cursor):
		return cursor
	case isByName(filter):
		return h.touched.firstTagged(cursor, ^ofRegistry, tagOf(xxhash.Sum64String(filter.Name)))
	case filter.Class == record.Prefix:
		return h.touched.firstTagged(cursor, ofRegistry, ofRegistry)
	}
	return cursor
}

func isByName(filter record.Filter) bool {
	return filter.Class == record.Stream || filter.Class == record.Service || filter.Class == record.State
}

// MissedNothing reports whether it is known that no record from the cursor on matches the filter.
func (h *Hub) MissedNothing(filter record.Filter, cursor record.Offset) bool {
	return isByName(filter) && h.covers(cursor) && h.touched.after[bucket(xxhash.Sum64String(filter.Name))] <= cursor
}
