package watch

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// After a failover thousands of watches resume at once, each from its last delivery or progress mark. Most
// have missed nothing, and the others only the last few records. A read of all that lies between would
// go to the disk, and wait its turn behind the others. So each replica notes where names were written,
// and a watch goes live without a read, or reads from the first record that it has missed.

// touchedBits sets the size of the table. Names that share a bucket only cost each other a search of the tags.
const touchedBits = 8

// touched has what is known of the names of the records that were published.
type touched struct {
	// covered is the run of records that has been seen without a gap.
	covered record.Range
	// after has, by a hash of the name, the offset after its last record. It is nil until the shard has a record.
	after *[1 << touchedBits]record.Offset
	tags  tags
}

// bucket takes a hash's high bits, since the low ones choose the shard.
func bucket(hash uint64) uint64 { return hash >> (64 - touchedBits) }

func (t *touched) note(e record.Entry, now time.Duration) {
	if t.after == nil {
		t.after = new([1 << touchedBits]record.Offset)
	}
	if e.Offset != t.covered.To {
		t.covered.From, t.tags = e.Offset, tags{}
	}
	hash := xxhash.Sum64(e.Record.Name())
	t.covered.To = e.Offset + 1
	t.after[bucket(hash)] = t.covered.To
	t.tags.add(e.Offset, tagOf(hash, e.Record.Kind().IsChange()), now)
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
	}
	return min(h.touched.tags.first(cursor, patternOf(filter)), h.log.Applied())
}

func isByName(filter record.Filter) bool {
	return filter.Class == record.Stream || filter.Class == record.Service || filter.Class == record.State
}

// MissedNothing reports whether it is known that no record from the cursor on matches the filter.
func (h *Hub) MissedNothing(filter record.Filter, cursor record.Offset) bool {
	return isByName(filter) && h.covers(cursor) && h.touched.after[bucket(xxhash.Sum64String(filter.Name))] <= cursor
}
