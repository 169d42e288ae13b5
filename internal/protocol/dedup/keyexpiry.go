package dedup

import (
	"github.com/harborline/tideline/internal/protocol/record"
)

// A write whose key is not in the table is new, or is a late attempt at one whose key has expired.
// The shard can tell which if the write is dated by an offset, in either of two ways.

// KeyDates are what a write says of its age. See api.Write's key_mark and key_known.
type KeyDates struct{ Mark, Known *uint64 }

// keyExpiry says which keys have expired. It is part of the shard's state.
type keyExpiry struct {
	// Forgotten is above every write whose key has expired.
	Forgotten record.Offset `cbor:"1,keyasint,omitempty"`
	// Recent is above the tick before the one that last dropped any keys. So when the
	// log got this far, each key that has expired was at least keyTicks-1 intervals old.
	Recent record.Offset `cbor:"2,keyasint,omitempty"`
	// Ticked is above the last tick.
	Ticked record.Offset `cbor:"3,keyasint,omitempty"`
}

// afterTick returns what e will be once the next tick has dropped the table's oldest keys.
func (e keyExpiry) afterTick(t *keyTable) keyExpiry {
	if newest, any := t.newestDue(); any {
		e.Forgotten, e.Recent = newest+1, e.Ticked
	}
	return e
}

// provesNew reports whether a write whose key is not in the table may be taken for new.
// One without dates must be, which is why a bare key is good only for its lifetime.
func (e keyExpiry) provesNew(d KeyDates) bool {
	return d == KeyDates{} ||
		(d.Mark != nil && record.Offset(*d.Mark) >= e.Forgotten) ||
		(d.Known != nil && record.Offset(*d.Known) >= e.Recent)
}
