package poller

import (
	"runtime"
	"time"
)

const (
	// A socket thread reads for about socketSlice and then writes for as long, so that neither
	// starves the other. The protocol thread has only protocolSlice for each, since peers wait for it.
	socketSlice   = 2 * time.Millisecond
	protocolSlice = time.Millisecond
	// idleWait is the longest time between a socket thread's rounds, and so the lag that it may seem to have as it wakes.
	idleWait = 10 * time.Millisecond
	// forever is how long a thread waits if it has no deadline.
	forever = time.Hour
)

// A thread is a goroutine that serves sets. Only its bell is for other goroutines.
type thread struct {
	poller *Poller
	bell   bell
	waiter waiter
	// sets are those that it serves in this round, and ready says which of them have something to read.
	sets  []*set
	ready []bool
	// lookedAt is a time just before ready was found.
	lookedAt time.Duration
	// rounds counts them, so that each set in turn goes first.
	rounds  int
	slice   slice
	input   []byte
	encoded []byte
}

func newThread(p *Poller) (t *thread, err error) {
	t = &thread{poller: p, ready: make([]bool, len(p.sets)), input: make([]byte, inputBytes), slice: slice{poller: p}}
	t.bell.heard, t.bell.pulled, err = newBell()
	return t, err
}

// runProtocol is the protocol thread.
func (p *Poller) runProtocol() {
	t := p.protocol
	var began, due time.Duration
	for !p.closed.Load() {
		t.nap(min(began+p.turnGap(), due), p.sets[:1])
		began = t.await(due)
		done := t.read(protocolSlice)
		read := p.now()
		// Peers come last, so that no silence is judged while their bytes wait unread.
		for i, s := range t.sets {
			if !s.isOrdinary() && (t.ready[i] || read-began > staleLook) {
				t.readSet(s)
			}
		}
		due = p.config.Turn()
		due += p.now()
		for _, s := range p.sets {
			s.post(t)
		}
		for _, s := range t.sets {
			if !s.isOrdinary() {
				t.writeSet(s)
			}
		}
		turned := p.now()
		if done = t.write(protocolSlice) && done; !done {
			p.hire()
		}
		ended := p.now()
		p.crew.socketWork.Add(int64(read - began + ended - turned))
		p.crew.protocolWork += turned - read
		if elapsed := p.pace.update(ended); elapsed > 0 {
			p.resize(elapsed)
		}
	}
}

// staleLook is how old a look at the peers' sockets may be when a turn begins.
const staleLook = 20 * time.Microsecond

// runSockets is a socket thread, or that of bulk connections. One that has no sets only waits for its bell.
func (p *Poller) runSockets(t *thread) {
	var began time.Duration
	for !p.closed.Load() {
		if t == p.bulkThread {
			t.await(p.now() + forever)
			t.read(forever)
			t.write(forever)
			continue
		}
		t.nap(began+time.Duration(p.pace.gap.Load()), nil)
		patience := idleWait
		if len(t.sets) == 0 {
			patience = forever
		}
		began = t.await(p.now() + patience)
		done := t.read(socketSlice)
		done = t.write(socketSlice) && done
		p.crew.socketWork.Add(int64(p.now() - began))
		if !done {
			p.hire()
			runtime.Gosched() // Go would take 10 ms to let a waiting goroutine have this thread.
		}
	}
}

// nap sleeps until the given time, deaf to the bell, unless one of the sets becomes ready.
func (t *thread) nap(until time.Duration, sets []*set) {
	if d := until - t.poller.now(); d > 0 {
		t.waiter.wait(sets, noBell, d, t.ready)
	}
}

// await begins a round: it waits for work or for the deadline, and finds the thread's sets
// and which of them are ready. It returns the time just before it found that.
func (t *thread) await(deadline time.Duration) (looked time.Duration) {
	p := t.poller
	for mayWait := t.bell.state.Load() != rung; ; mayWait = false {
		if !mayWait {
			t.bell.silence()
		}
		t.sets = t.sets[:0]
		for _, s := range p.sets {
			if p.ownerOf(s) == t {
				t.sets = append(t.sets, s)
				mayWait = mayWait && !s.unwritten.Load() && !s.unread.Load()
			}
		}
		looked = p.now()
		if t.waiter.wait(t.sets, noBell, 0, t.ready) || !mayWait || looked >= deadline {
			t.rounds++
			t.lookedAt = looked
			return looked
		}
		if t.bell.await() {
			t.markAsleep(true)
			t.waiter.wait(t.sets, t.bell.heard, deadline-looked, t.ready)
			t.markAsleep(false)
		}
	}
}

func (t *thread) markAsleep(asleep bool) {
	for _, s := range t.sets {
		if !asleep {
			s.asleep.Store(false)
		} else if s.serving.TryLock() { // Otherwise its last owner may hold renewals that it has read.
			s.asleep.Store(true)
			s.serving.Unlock()
		}
	}
}

// read reads the thread's sets for about as long as given, and reports whether that was enough.
// It leaves the protocol thread's peers to runProtocol, as write does.
func (t *thread) read(limit time.Duration) (done bool) {
	t.slice.begin(limit)
	done = true
	heard := false
	for n := range t.sets {
		i := (n + t.rounds) % len(t.sets)
		switch s := t.sets[i]; {
		case t == t.poller.protocol && !s.isOrdinary():
		case t.ready[i] || s.unread.Load():
			done, heard = t.readSet(s) && done, true
		default:
			s.noteQuiet(t.lookedAt)
		}
	}
	if heard && t != t.poller.protocol {
		t.poller.Wake()
	}
	return done
}

// write writes the thread's sets for about as long as given, and reports whether that was enough.
func (t *thread) write(limit time.Duration) (done bool) {
	t.slice.begin(limit)
	done = true
	for n := range t.sets {
		if s := t.sets[(n+t.rounds)%len(t.sets)]; t != t.poller.protocol || s.isOrdinary() {
			done = t.writeSet(s) && done
		}
	}
	return done
}

func (t *thread) readSet(s *set) (done bool) {
	if !t.enter(s) {
		return true
	}
	defer s.serving.Unlock()
	return s.read(t)
}

func (t *thread) writeSet(s *set) (done bool) {
	if !s.unwritten.Load() || !t.enter(s) {
		return true
	}
	defer s.serving.Unlock()
	return s.write(t)
}

// enter locks a set, whose last owner may still be in it. The protocol thread
// must not wait for that one, and comes back in its next round instead.
func (t *thread) enter(s *set) bool {
	if t == t.poller.protocol {
		return s.serving.TryLock()
	}
	s.serving.Lock()
	return true
}

const (
	// A thread looks at the clock after each callsPerLook reads or writes, or sooner if they moved bytesPerLook.
	callsPerLook = 8
	bytesPerLook = 16 << 10
)

// A slice is the time that a thread has for reading, or for writing, ordinary connections.
type slice struct {
	poller *Poller
	end    time.Duration
	// calls and bytes are counted from the last look at the clock.
	calls, bytes int
	over         bool
}

func (s *slice) begin(length time.Duration) {
	*s = slice{poller: s.poller, end: s.poller.now() + length}
}

// count notes one read or write. Its bytes count too, since tiny frames can make a few reads take long.
func (s *slice) count(bytes int) {
	s.calls++
	s.bytes += bytes
	if s.calls >= callsPerLook || s.bytes >= bytesPerLook {
		s.calls, s.bytes = 0, 0
		s.over = s.poller.now() >= s.end
	}
}
