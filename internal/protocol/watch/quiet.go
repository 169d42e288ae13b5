package watch

import (
	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// After a failover thousands of watches resume at once, each from its last progress mark. Most have
// missed nothing, but a read to find that out waits its turn behind all the others (pace.go).
// So each replica notes where each name was last written, and such a watch goes live without a read.

// touchedBits sets the size of the table. Names that share a bucket only cost each other a read.
const touchedBits = 8

// touched has, by a hash of the name, the offset after the last record that was published.
type touched struct {
	// covered is the run of records that the table has seen without a gap.
	covered record.Range
	// after is nil until the shard has a record.
	after *[1 << touchedBits]record.Offset
}

// bucket takes a hash's high bits, since the low ones choose the shard.
func bucket(hash uint64) uint64 { return hash >> (64 - touchedBits) }

func (t *touched) note(e record.Entry) {
	if t.after == nil {
		t.after = new([1 << touchedBits]record.Offset)
	}
	if e.Offset != t.covered.To {
		t.covered.From = e.Offset
	}
	t.covered.To = e.Offset + 1
	t.after[bucket(xxhash.Sum64(e.Record.Name()))] = t.covered.To
}

// MissedNothing reports whether it is known that no record from the cursor on matches the filter.
func (h *Hub) MissedNothing(filter record.Filter, cursor record.Offset) bool {
	t := &h.touched
	byName := filter.Class == record.Stream || filter.Class == record.Service || filter.Class == record.State
	return byName && t.after != nil && t.covered.From <= cursor && t.covered.To == h.log.Applied() &&
		t.after[bucket(xxhash.Sum64String(filter.Name))] <= cursor && h.log.Horizon() <= cursor
}
