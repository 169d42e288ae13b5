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
type stray struct {
	attempt
	write *write
	since time.Duration
}

// leaveStray takes back w's attempt, and keeps listening for its answer.
func (w *write) leaveStray() {
	if w.offered {
		w.release()
		return
	}
	s := w.queue.s
	st := &stray{attempt: attempt{link: w.link, node: w.node, id: w.id, sent: w.sent}, write: w, since: s.world.Now()}
	w.release()
	st.owner = st
	s.attempts.add(&st.attempt)
	w.strays = append(w.strays, st)
}

func (st *stray) onAnswer(r *api.Response) {
	w := st.write
	w.queue.s.release(&st.attempt)
	w.strays = slices.DeleteFunc(w.strays, func(other *stray) bool { return other == st })
	didNothing := r.Code == api.Code_FORGOTTEN || r.Code == api.Code_KEY_OUTDATED || r.Code == api.Code_FULL || (retryable(r.Code) && !inconclusive(r.Code))
	w.uncertain = w.uncertain || !didNothing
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
