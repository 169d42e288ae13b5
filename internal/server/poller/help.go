package poller

import "github.com/harborline/tideline/internal/trial"
import "time"

// The protocol thread spends the gap between its turns on clients' connections, beside the socket threads.
// A request that it reads is in the next turn, and an answer that it writes has passed through no other thread.
//
// It also keeps its CPU that way. On a busy machine, the kernel wakes a third of all sleepers on a CPU
// that is taken, and leaves them there for milliseconds beside idle ones. See journal/pacing-by-need.md.

// pollFor is how long the thread looks for more work before it naps. With 100 µs, median waits were a fifth longer.
const pollFor = 400 * time.Microsecond

// help serves the socket threads' sets until the given time, or until they have nothing more.
func (t *thread) help(until time.Duration) {
	p := t.poller
	if !p.sharesSets() {
		return
	}
	now := p.now()
	until = min(until, now+protocolSlice) // A longer gap is for larger batches.
	for workedAt := now; now < until && now-workedAt < pollFor; {
		t.slice.begin(until - now)
		wrote := t.helpWriting()
		read := t.helpReading()
		began := now
		now = p.now()
		if wrote || read {
			t.spent.helping += now - began
			workedAt = now
		}
	}
}

// sharesSets reports whether the protocol thread may be in a socket thread's set.
func (p *Poller) sharesSets() bool {
	return !trial.NoHelp && p.pace.gap.Load() > 0 && p.crew.helped.Load()
}

// helpWriting reports whether it has finished some set's mail. It takes the sets in the opposite order to their owners.
func (t *thread) helpWriting() (wrote bool) {
	sets := t.poller.ordinary
	for n := range sets {
		s := sets[len(sets)-1-n]
		if t.slice.over || !s.unwritten.Load() || !s.serving.TryLock() {
			continue
		}
		done := s.write(t)
		s.serving.Unlock()
		if !done {
			t.poller.ownerOf(s).bell.hurry() // It may have passed the set by meanwhile.
		}
		wrote = wrote || done
	}
	return wrote
}

// helpReading reports whether it has read any set. It leaves those that relay, since no turn may wait for the relay.
func (t *thread) helpReading() (read bool) {
	sets := t.poller.ordinary
	if t.slice.over || !t.waiter.wait(sets, noBell, 0, t.ready) {
		return false
	}
	for n := range sets {
		i := (n + t.rounds) % len(sets)
		if s := sets[i]; t.ready[i] && !t.slice.over && !s.isRelaying() && s.serving.TryLock() {
			s.read(t)
			s.serving.Unlock()
			read = true
		}
	}
	return read
}
