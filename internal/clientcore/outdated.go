package clientcore

import "time"

// A shard forgets an idempotency key after api.KeysKeptFor. An attempt that arrived after that would
// be stored a second time, however promptly it was sent. So each says, as key_known, how far the
// session had seen the shard's log early in the call, and the shard turns away one that is too old.
//
// That also befalls a call that has waited, or a session that has been idle. But the answer says that
// the key was absent at some offset. If that was while every key from within api.KeyLifetime of the
// call was still kept, no call with the key lies below it, and the write goes again with that key_mark.

// dateKey sets the marks of the next attempt, unless the caller has given its own.
func (w *write) dateKey(now time.Duration, known uint64) {
	b := w.body
	if b.KeyMark != nil && b.KeyKnown == nil {
		return
	}
	if now-w.called <= keyKnownWithin {
		b.KeyKnown = &known
	} else if b.KeyKnown == nil {
		b.KeyKnown = new(uint64)
	}
	b.KeyMark = w.keyAbsentAt
}

// mayTrustAbsence reports whether an answer of KEY_OUTDATED came in time to give the write a mark.
// It reads the clock, since a process that was paused may see an answer before its timers run.
func (w *write) mayTrustAbsence() bool {
	return w.body.KeyKnown != nil && w.queue.s.world.Now() < w.called+longestKeyedCall
}
