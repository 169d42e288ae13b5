package poller

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/server/stall"
)

const (
	// A socket thread reads for about socketSlice and then writes for as long, so that neither
	// starves the other. The protocol thread has only protocolSlice for each, since peers wait for it.
	socketSlice   = 2 * time.Millisecond
	protocolSlice = time.Millisecond
	// staleLook is how old a look at the peers' sockets may be when a turn begins.
	staleLook = 20 * time.Microsecond
	// idleWait is the longest time between a socket thread's rounds, and so the lag that it may seem to have as it wakes.
	idleWait = 10 * time.Millisecond
	// forever is how long a thread waits if it has no deadline.
	forever = time.Hour
)

// A thread is a goroutine that serves sets. Only its bell is for other goroutines.
//
// It is not locked to its system thread, though it seldom leaves it. Go preempts it every 10 or 20 ms, and
// a locked goroutine then has to wait until the kernel has run a second thread, and then its own again.
type thread struct {
	poller  *Poller
	bell    bell
	waiter  waiter
	yielder stall.Yielder
	// sets are those that it serves in this round, and ready says which of them have something to read.
	sets  []*set
	ready []bool
	// lookedAt is a time just before ready was found.
	lookedAt time.Duration
	// rounds counts them, so that each set in turn goes first.
	rounds     int
	slice      slice
	input      []byte
	prefetches prefetch.Queue
	encoded    []byte
	gathered   []byte
	spent      spent
	spells     spells
	lapAt      time.Duration
	// unfinished counts the rounds in a row that have run out of time.
	unfinished int
	// turnDue is when the protocol thread must give the next turn.
	turnDue time.Duration
	// relayDue is when it must call Config.Relay again, or 0.
	relayDue time.Duration
}

func newThread(p *Poller) (t *thread, err error) {
	t = &thread{poller: p, ready: make([]bool, len(p.sets)), input: make([]byte, inputBytes), slice: slice{poller: p}}
	t.bell.heard, t.bell.pulled, err = newBell()
	return t, err
}

// run runs a thread's rounds until the poller is closed. Each reports whether it had time for all its work.
func (t *thread) run(name string, round func(*thread) (done bool)) {
	p := t.poller
	began := p.now()
	watch := p.config.Stalls.Watch(name, began)
	defer t.spells.queue.Close()
	for !p.closed.Load() {
		t.spent = spent{}
		done := round(t)
		now := p.now()
		watch.End(now, t.spent.sleeping, t.describeRound)
		ran := watch.Begin(now)
		if t == p.protocol {
			p.pace.waited += max(now-began-t.spent.sleeping-ran, 0)
		}
		p.countRound(t, ran, done)
		t.countSpell(now-began, ran)
		began = now
	}
}

// spent is where a round's time went. Sleeping is as far as it was meant, and oversleeping the rest.
type spent struct{ sleeping, oversleeping, reading, turn, peers, writing time.Duration }

func (t *thread) describeRound() (details []any) {
	add := func(name string, d time.Duration) {
		if d >= time.Millisecond {
			details = append(details, name, d.Round(time.Millisecond))
		}
	}
	add("waking", t.spent.oversleeping)
	add("reading", t.spent.reading)
	add("peers", t.spent.peers)
	add("turn", t.spent.turn)
	add("writing", t.spent.writing)
	if describe := t.poller.config.DescribeTurn; describe != nil && t.spent.turn >= time.Millisecond {
		details = append(details, "in_turn", describe())
	}
	return details
}

// lap returns the time since its last call, or since await.
func (t *thread) lap() time.Duration {
	before := t.lapAt
	t.lapAt = t.poller.now()
	return t.lapAt - before
}

// protocolRound is a round of the protocol thread.
func (t *thread) protocolRound() (done bool) {
	p := t.poller
	t.yielder.YieldIfDue()
	t.nap(p.nextTurn(t.lookedAt, t.turnDue))
	t.await(t.turnDue)
	done = t.read(protocolSlice)
	t.spent.reading = t.lap()
	// Peers come last, so that no silence is judged while their bytes wait unread.
	for i, s := range t.sets {
		if !s.isOrdinary() && (t.ready[i] || t.spent.reading > staleLook) {
			t.readSet(s)
		}
	}
	t.spent.peers = t.lap()

	next := p.config.Turn()
	t.spent.turn = t.lap()
	t.turnDue = t.lapAt + next

	for _, s := range p.sets {
		s.post(t)
	}
	for _, s := range t.sets {
		if !s.isOrdinary() {
			t.writeSet(s)
		}
	}
	t.spent.peers += t.lap()
	done = t.write(protocolSlice) && done
	t.spent.writing = t.lap()
	return done
}

// socketRound is a round of a socket thread, or of the link thread. One that has no sets only waits for its bell.
func (t *thread) socketRound() (done bool) {
	p := t.poller
	gap := time.Duration(p.pace.gap.Load())
	if t == p.linkThread {
		gap = p.turnGap()
	}
	t.yielder.YieldIfDue()
	t.nap(t.lookedAt + gap)
	patience := idleWait
	if len(t.sets) == 0 {
		patience = forever
	}
	t.await(p.now() + patience)
	done = t.read(socketSlice)
	t.spent.reading = t.lap()
	done = t.write(socketSlice) && done
	t.spent.writing = t.lap()
	return done
}

// bulkRound is a round of the thread of bulk connections.
func (t *thread) bulkRound() {
	t.await(t.poller.now() + forever)
	t.read(forever)
	t.write(forever)
}

// nap sleeps until the given time, deaf to the bell and the sockets.
func (t *thread) nap(until time.Duration) { t.sleep(until, nil, noBell) }

func (t *thread) sleep(until time.Duration, sets []*set, bell int) {
	began := t.poller.now()
	if began >= until {
		return
	}
	t.waiter.wait(sets, bell, until-began, t.ready)
	woke := t.poller.now()
	t.spent.sleeping += min(woke, until) - began
	t.spent.oversleeping += max(woke-until, 0)
}

// await begins a round: it waits for work or for the deadline, and finds the thread's sets
// and which of them are ready.
func (t *thread) await(deadline time.Duration) {
	p := t.poller
	deadline = min(deadline, cmp.Or(t.relayDue, deadline))
	// Unless rounds are paced, something has seldom arrived already, so the first look is left to the wait.
	for look := p.pace.gap.Load() > 0; ; look = true {
		mayWait := !t.bell.silence()
		t.sets = t.sets[:0]
		for _, s := range p.sets {
			if p.ownerOf(s) == t {
				t.sets = append(t.sets, s)
				mayWait = mayWait && !s.unwritten.Load() && !s.unread.Load()
			}
		}
		looked := p.now()
		mayWait = mayWait && looked < deadline
		found := (look || !mayWait) && t.waiter.wait(t.sets, noBell, 0, t.ready)
		if found || !mayWait {
			t.rounds++
			t.lookedAt, t.lapAt = looked, looked
			return
		}
		if t.bell.await() {
			t.markAsleep(true)
			t.sleep(deadline, t.sets, t.bell.heard)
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
// It leaves the protocol thread's peers to protocolRound, as write does.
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
	t.relayDue = 0
	if relay := t.poller.config.Relay; relay != nil && slices.ContainsFunc(t.sets, (*set).isOrdinary) {
		t.relayDue = relay() + t.poller.now()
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
