package api

import "math"

// After `tideline vouch`, a few offsets may have been given out twice (shardmap/lonetail.go), so a cursor must say whether it is
// from before that leap or after it. It has the leap's number in the low half of its history's id, which is random. Cursors and
// requests therefore need no field for it, and those of a cluster without such a leap are the same as ever.

// FirstLeap is the lowest number that a leap can have.
const FirstLeap = 1 << 20

// CursorHistory returns the history that a cursor names, if it is made after the leap with a number.
func CursorHistory(history uint64, leap uint32) uint64 { return history ^ uint64(leap) }

// CursorHistory returns the history that a cursor made from this answer names.
func (r *Response) CursorHistory() uint64 { return CursorHistory(r.GetHistory(), r.GetLeap()) }

// LeapIn is the inverse of CursorHistory. ok is false if the cursor names another history.
func LeapIn(named, history uint64) (leap uint32, ok bool) {
	number := named ^ history
	if number > math.MaxUint32 || 0 < number && number < FirstLeap {
		return 0, false
	}
	return uint32(number), true
}
