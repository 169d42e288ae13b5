package watch

import (
	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// After a failover thousands of watches resume at once, each from its last progress mark. Most have
// missed nothing, but a read to find that out waits its turn behind all the others.
// So each replica notes where each name was last written, and such a watch goes live without a read.

// touchedBits sets the size of the table. Names that share a bucket only cost each other a read.
const touchedBits = 8

// touched has, by a hash of the name, the offset after the last record that was published.
type touched struct {
	// covered is the run of records that the table has seen without a gap.
	covered record.Range
	// after is nil until the shard has a record.
	after *[1 << touchedBits]record.Offset
	// afterChanges has the offset after each of the registry's last few changes, the oldest first, or 0.
	afterChanges [16]record.Offset
}

// bucket takes a hash's high bits, since the low ones choose the shard.
func bucket(hash uint64) uint64 { return hash >> (64 - touchedBits) }

func (t *touched) note(e record.Entry) {
	if t.after == nil {
		t.after = new([1 << touchedBits]record.Offset)
	}
	if e.Offset != t.covered.To {
		t.covered.From = e.Offset
		clear(t.afterChanges[:])
	}
	t.covered.To = e.Offset + 1
	t.after[bucket(xxhash.Sum64(e.Record.Name()))] = t.covered.To
	if e.Record.Kind().IsChange() {
		t.afterChanges[copy(t.afterChanges[:], t.afterChanges[1:])] = t.covered.To
	}
}

// covers reports whether the table has seen every record from the cursor on, and those are still retained.
func (h *Hub) covers(cursor record.Offset) bool {
	t := &h.touched
	return t.after != nil && t.covered.From <= cursor && t.covered.To == h.log.Applied() && h.log.Horizon() <= cursor
}

// skipUnmatched moves a cursor past the records that are known not to match. A watch of the registry would
// otherwise read a busy shard's events since its last progress mark, to find the one change that it has missed.
func (h *Hub) skipUnmatched(filter record.Filter, cursor record.Offset) record.Offset {
	changes := &h.touched.afterChanges
	switch ofRegistry := filter.Class == record.Service || filter.Class == record.Prefix; {
	case h.MissedNothing(filter, cursor):
		return h.log.Applied()
	case !ofRegistry || !h.covers(cursor) || changes[0] > cursor:
		return cursor
	}
	for _, after := range changes {
		if after > cursor {
			return after - 1
		}
	}
	return h.log.Applied()
}

// MissedNothing reports whether it is known that no record from the cursor on matches the filter.
func (h *Hub) MissedNothing(filter record.Filter, cursor record.Offset) bool {
	byName := filter.Class == record.Stream || filter.Class == record.Service || filter.Class == record.State
	return byName && h.covers(cursor) && h.touched.after[bucket(xxhash.Sum64String(filter.Name))] <= cursor
}
