package clientcore

import "github.com/harborline/tideline/api"

// A write that replaces or destroys, and that its caller has given up, may still arrive, and
// must not undo the caller's next one. So each attempt has, as max_revision, how far the session has
// seen the shard's log. Whatever is written after the call has ended lies beyond that.
//
// The shard can't tell that caller's next write from a rival's, and answers OVERTAKEN to both. If
// the call is still under way it was a rival's, and the session makes a new write. That goes to the
// end of the queue, so a name that many clients fight over holds up no other write.

// Replacing marks w as one that replaces whatever was there before the call ends, and returns it.
func Replacing(w *api.Write) *api.Write {
	w.MaxRevision = new(uint64)
	return w
}

// startAgain follows the answer OVERTAKEN, which is final for every attempt so far.
func (w *write) startAgain(r *api.Response) {
	q := w.queue
	w.noteEnd(r)
	w.dropStrays()
	q.remove(w)
	w.body = copyOf(w.body)
	w.body.Sequence = q.count + 1
	w.tried, w.uncertain, w.strays = false, false, nil
	q.push(w)
	q.tries, q.last = 0, r
	q.pump()
	if q.shard.patient != nil {
		q.shard.patient.pump() // It may have been waiting for this write, which is now the later one.
	}
}
