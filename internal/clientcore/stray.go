package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A stray is an attempt at a write that was still in flight to the old writer when
// the route changed, or on a link that the write has left for a better one.
// The write goes on without it, and must assume that it was
// numbered. But an old writer in good health soon answers that it wasn't.
// A write's hedge (hedge.go) is a stray too.
type stray struct {
	attempt
	write *write
	since time.Duration
	hedge bool
	// sentThrough is as in write, and set only for a hedge.
	sentThrough int64
}

func (w *write) addStray() *stray {
	st := &stray{write: w, since: w.queue.s.world.Now()}
	st.owner, w.strays = st, append(w.strays, st)
	return st
}

func (w *write) removeStray(st *stray) {
	w.strays = slices.DeleteFunc(w.strays, func(other *stray) bool { return other == st })
}

// leaveStray takes back w's attempt, and keeps listening for its answer.
func (w *write) leaveStray() {
	if w.offered {
		w.release()
		return
	}
	st := w.addStray()
	st.link, st.node, st.id, st.sent = w.link, w.node, w.id, w.sent
	w.release()
	w.queue.s.attempts.add(&st.attempt)
}

func (st *stray) onAnswer(r *api.Response) {
	w := st.write
	w.queue.s.release(&st.attempt)
	w.removeStray(st)
	st.node.arrived = max(st.node.arrived, st.sentThrough)
	if st.hedge && numbered(r.Code) { // That is the answer to every attempt.
		w.release()
		w.offered = false
		w.judge(r, st.node.quietSince)
		return
	}
	w.uncertain = w.uncertain || !didNothing(r.Code)
}

// didNothing reports whether the attempt that got this code surely had no effect.
func didNothing(code api.Code) bool {
	switch code {
	case api.Code_FORGOTTEN, api.Code_KEY_OUTDATED, api.Code_FULL, api.Code_INVALID, api.Code_DENIED, api.Code_ARCHIVE_DOWN:
		return true
	}
	return retryable(code) && !inconclusive(code)
}

// doubtful reports whether any earlier attempt may have been numbered.
func (w *write) doubtful() bool { return w.uncertain || len(w.strays) > 0 }

// mayBeCleared reports whether w is free of doubt, or may soon be.
func (w *write) mayBeCleared() bool {
	return !w.uncertain && (len(w.strays) == 0 || w.queue.s.world.Now()-w.strays[0].since < strayPatience)
}

func (w *write) dropStrays() {
	for _, st := range w.strays {
		w.queue.s.release(&st.attempt)
	}
}
