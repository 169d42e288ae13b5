package timing

import "time"

// LongestRepeatGap is the most time between two sendings of a Repeat.
const LongestRepeatGap = 500 * time.Millisecond

// A Repeat times the sendings of something that may be lost. An answer that is late is more often in a queue than lost,
// and a copy would only lengthen that queue. So each gap is half of the wait so far. The zero Repeat is due.
type Repeat struct{ first, last time.Duration }

// Sent notes a sending.
func (r *Repeat) Sent(now time.Duration) {
	if r.last = now; r.first == 0 {
		r.first = now
	}
}

// Active reports whether it is still being repeated.
func (r Repeat) Active(now time.Duration) bool {
	return r.first != 0 && now-r.last < 2*LongestRepeatGap
}

// Due reports whether it is time for another, which is no sooner than least after the last.
func (r Repeat) Due(now, least time.Duration) bool {
	return r.first == 0 || now-r.last >= max(least, min((r.last-r.first)/2, LongestRepeatGap))
}
