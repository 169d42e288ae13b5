package gateway

import "time"

const (
	// A pipeline that goes unread for heldBackAfter has held its caller back. Messages count as late for heldBackMemory after that.
	heldBackAfter  = 10 * time.Millisecond
	heldBackMemory = 5 * time.Second
)

// A lateness works out how long a pipeline's messages have waited to be read. Under overload that can
// exceed their timeout, and their appends would be stored long after the caller had given up.
//
// The caller's clock may drift or jump. So its zero is learnt afresh from each message,
// except while the node holds the caller back. Only the receiver uses a lateness.
type lateness struct {
	readAt, heldBackAt time.Time
	// onTimeAt is when the last message that was not late was read, and onTimeMs is its sent_ms.
	onTimeAt time.Time
	onTimeMs uint64
}

func (l *lateness) readyToRead(now time.Time) {
	if !l.onTimeAt.IsZero() && now.Sub(l.readAt) >= heldBackAfter {
		l.heldBackAt = now
	}
}

// of returns the lateness of a message that has just been read.
func (l *lateness) of(sentMs *uint64, now time.Time) time.Duration {
	if l.readAt = now; sentMs == nil {
		return 0
	}
	ours, theirs := uint64(now.Sub(l.onTimeAt).Milliseconds()), *sentMs-l.onTimeMs
	if now.Sub(l.heldBackAt) < heldBackMemory && theirs < ours {
		return time.Duration(ours-theirs) * time.Millisecond
	}
	l.onTimeAt, l.onTimeMs = now, *sentMs
	return 0
}
