package poller

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxEvents is how many ready connections are listed at a time.
	maxEvents = 512
	// The protocol thread leaves a connection with bulkBytes to write to a socket thread.
	// One message can't be interrupted, and a large one would keep peers waiting.
	bulkBytes = 512 << 10
)

// A set is some connections that one thread serves at a time, with a list of its own in the kernel.
type set struct {
	poller *Poller
	// number counts the ordinary sets from 0, and is negative for the others.
	number int
	ready  *readiness
	// sent is what this turn has sent. It belongs to the protocol thread.
	sent []letter
	_    [64]byte // Keeps the serving thread's writes out of that one's cache line.

	// unwritten is set while there is mail or a writable connection, and unread while the set needs another read.
	unwritten, unread atomic.Bool
	lag

	serving sync.Mutex // is held while a thread reads or writes, and guards the following
	// listing has the connections that were ready at listedAt. waiting is its end, which no round has had time for yet.
	listing, waiting []event
	listedAt         time.Duration
	// leftOver is set if the listing lacks some connections that were ready,
	// or one of them had more to read than its allowance.
	leftOver bool
	pass     pass
	load     load
	// sorting is room for the mail. writable has the connections to write, oldest first.
	sorting  []letter
	writable []*Conn

	mailMu sync.Mutex // guards mail
	mail   []letter

	mu     sync.Mutex // guards the rest
	conns  map[int]*Conn
	closed bool
	// shared has those with Options.Shared. It is replaced, and never modified.
	shared []*Conn
	// behindSince has the connections with renewals whose last read left something.
	behindSince map[*Conn]time.Duration
}

// A letter is a message on its way to a connection's thread. An empty one only has the connection looked at.
type letter struct {
	to *Conn
	outgoing
}

func newSet(p *Poller, number int) (*set, error) {
	ready, err := newReadiness()
	return &set{poller: p, number: number, ready: ready, conns: map[int]*Conn{}, behindSince: map[*Conn]time.Duration{}}, err
}

func (s *set) isOrdinary() bool { return s.number >= 0 }

// add begins by waiting for room. That brings a first event at once, in which the stream can
// give up whatever it has buffered already.
func (s *set) add(c *Conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	if err := s.ready.add(c.socket.fd); err != nil {
		return err
	}
	s.conns[c.socket.fd] = c
	if c.options.Shared {
		s.shared = append(slices.Clone(s.shared), c)
	}
	return nil
}

func (s *set) remove(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		delete(s.conns, c.socket.fd)
		s.ready.remove(c.socket.fd)
	}
	if c.options.Shared {
		s.shared = slices.DeleteFunc(slices.Clone(s.shared), func(other *Conn) bool { return other == c })
	}
}

func (s *set) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	for _, c := range s.conns {
		c.Close(net.ErrClosed)
	}
	s.ready.close()
}

// read reads the connections that are ready, and reports whether the thread had time for all. It needs s.serving.
func (s *set) read(t *thread) (done bool) {
	s.asleep.Store(false) // A new owner may have gone to sleep on it already.
	if len(s.waiting) == 0 {
		s.list()
	}
	for n := 0; len(s.waiting) > 0 && !(s.isOrdinary() && t.slice.over); n++ {
		if n%connsPerPrefetch == 0 {
			t.prefetchReads(s.waiting)
		}
		if c := s.waiting[0].conn; c != nil {
			if s.waiting[0].writable {
				s.makeWritable(c)
				s.unwritten.Store(true)
			}
			c.readFrames(t)
			s.noteUnread(c)
			s.leftOver = s.leftOver || c.socket.mayHaveMore
		}
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) > 0 {
		for _, c := range s.sharedConns() {
			c.readFrames(t)
		}
	}
	if s.load != (load{}) {
		s.poller.pace.add(s.load)
		s.load = load{}
		// This comes before the set counts as caught up, or a renewal could be in nobody's lag.
		if s.isOrdinary() && s.poller.config.Read != nil {
			s.poller.config.Read(s.number)
		}
	}
	done = len(s.waiting) == 0
	if s.unread.Store(true); done {
		s.noteListingRead()
		clear(s.listing) // Or it could keep closed connections, and their partial frames, in memory.
	}
	return done && !(s.leftOver && t.slice.over)
}

// sharedConns returns the connections that a round serves even if it has run out of time. A pass
// then takes many rounds, and one turn in each would give hundreds of clients the share of one.
func (s *set) sharedConns() []*Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shared
}

func (s *set) list() {
	s.listedAt = s.poller.now()
	s.listing = s.ready.list(s.listing[:0])
	s.waiting, s.leftOver = s.listing, len(s.listing) >= maxEvents
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, e := range s.listing {
		s.listing[i].conn = s.conns[e.fd]
	}
}

// post passes on what a turn has sent. It is for the protocol thread, t.
func (s *set) post(t *thread) {
	if len(s.sent) == 0 {
		return
	}
	s.mailMu.Lock()
	if len(s.mail) == 0 {
		s.mail, s.sent = s.sent, s.mail
	} else {
		s.mail = append(s.mail, s.sent...)
	}
	s.unwritten.Store(true)
	s.mailMu.Unlock()
	clear(s.sent)
	s.sent = s.sent[:0]
	if owner := s.poller.ownerOf(s); owner != t {
		owner.bell.ring()
	}
}

func (s *set) postNow(l letter) {
	s.mailMu.Lock()
	s.mail = append(s.mail, l)
	s.unwritten.Store(true)
	s.mailMu.Unlock()
	s.poller.ownerOf(s).bell.ring()
}

// write sorts the mail, writes each connection once, and reports whether the thread had time for all. It needs s.serving.
func (s *set) write(t *thread) (done bool) {
	s.mailMu.Lock()
	s.mail, s.sorting = s.sorting[:0], s.mail
	s.mailMu.Unlock()
	for i, l := range s.sorting {
		if i%messagesPerPrefetch == 0 {
			t.prefetchSorting(s.sorting[i:])
		}
		if l.message != nil {
			l.to.outbox = append(l.to.outbox, l.outgoing)
		}
		s.makeWritable(l.to)
	}
	clear(s.sorting)

	n, hasHelp := 0, t == s.poller.protocol && s.poller.crew.most > 0
	for ; n < len(s.writable); n++ {
		c := s.writable[n]
		if s.isOrdinary() && (t.slice.over || hasHelp && c.Backlog() >= bulkBytes) {
			break
		}
		if n%connsPerPrefetch == 0 {
			t.prefetchWrites(s.writable[n:])
		}
		c.listed = false
		if !c.write(t) {
			s.makeWritable(c)
		}
	}
	left := copy(s.writable, s.writable[n:])
	clear(s.writable[left:])
	s.writable = s.writable[:left]
	if left > 0 {
		for _, c := range s.sharedConns() {
			if c.listed {
				c.write(t)
			}
		}
	}

	s.mailMu.Lock()
	defer s.mailMu.Unlock()
	s.unwritten.Store(left > 0 || len(s.mail) > 0)
	return left == 0
}

func (s *set) makeWritable(c *Conn) {
	if !c.listed {
		c.listed = true
		s.writable = append(s.writable, c)
	}
}
