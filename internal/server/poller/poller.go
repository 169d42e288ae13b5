// Package poller reads and writes frames on thousands of connections with a few
// goroutines, and hardly a wake-up.
//
// Each client sends little, so its messages can't be batched. With a goroutine
// for each connection, every message then costs a wake-up, a read, and another
// read to learn that there is no more. Here the work is done in rounds, and one
// goroutine carries a round from end to end:
//
//	goroutine 1   read | the owner's turn | write
//	goroutine 2             read | the owner's turn | write
//	goroutine 3                       read | the owner's turn | write
//
// Under a light load, a round begins as soon as something arrives. Under a heavy
// one the rounds are paced: they begin a little apart, by the clock, so that no
// sender has to wake the poller, and many requests share a turn, and with it its
// messages and its sync. Rounds overlap only when one goroutine can't keep up (pace.go).
//
// A node has one poller for its clients and its peers alike. The peers' links that
// commits and heartbeats wait on are urgent, so that no crowd of clients delays them.
// What a round has no time to write, it leaves to couriers (write.go).
package poller

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/access"
)

const (
	// A round reads ordinary connections for about longestRead, and looks at the
	// clock after each readsPerLook, or sooner if they brought bytesPerLook. A flood of
	// clients mustn't make a peer seem silent.
	longestRead  = 2 * time.Millisecond
	readsPerLook = 8
	bytesPerLook = 16 << 10
	// idleWait is how long a round waits before it checks for Close.
	idleWait = 100 * time.Millisecond
	// maxEvents is how many ready connections are listed at a time. One may stand for all urgent ones.
	maxEvents = 512
)

// A Handler takes what happens to one connection. Its methods must not block.
type Handler interface {
	// Frame may not keep the payload. An error closes the connection.
	Frame(payload []byte) error
	// Receiving is called when bytes have arrived that complete no frame.
	Receiving()
	// Closed is called once. A Frame that is under way may outlast it.
	Closed(why error)
}

// Options describe a connection.
type Options struct {
	MaxFrame int
	// Urgent connections are read in every round, however many others are ready,
	// and are written first.
	Urgent bool
	// Renewals is set if it may carry those: Payer's, or anybody's if that is 0. It must not be Urgent then.
	Renewals bool
	Payer    access.Tenant
	// Unread, if set, is told whenever there is a change in how many bytes the socket
	// had no room for. It must not block, nor call the Conn.
	Unread func(change int)
}

// A Poller serves the connections that it has adopted.
type Poller struct {
	turn    func()
	ready   *readiness
	running sync.WaitGroup
	closed  atomic.Bool
	pace    pace
	runners int
	// firstBusySince is when the first runner began to work on its round, counted from born, or 0.
	firstBusySince atomic.Int64
	// caughtUpAt is when a round last found nothing that it would leave unread. It is
	// counted from born.
	caughtUpAt atomic.Int64
	// passedAt is when the last whole pass began, counted in the same way. See lag.go.
	passedAt atomic.Int64
	born     time.Time
	// asleep is set while a round waits for something to read.
	asleep atomic.Bool
	// sent belongs to the caller of Send and Sent.
	sent *Batch

	// reading is locked by the one round that reads.
	reading struct {
		sync.Mutex
		ordinary, urgent []event
		// waiting is the end of ordinary, which no round has had time for yet.
		waiting []event
		// listedAt is when ordinary was listed. leftOver is set if it lacks some connections
		// that were ready then, or one of them had more to read than its allowance.
		listedAt time.Duration
		leftOver bool
		pass     pass
		buffer   [64 << 10]byte
		// began is when this round began to read. It has read bytes since it last looked
		// at the clock, and late is set once it has read for long enough.
		began time.Time
		bytes int
		late  bool
	}

	mu        sync.Mutex // guards the rest
	conns     []*Conn    // by descriptor
	lastRound time.Time
	unwritten []*Conn // for the couriers
	couriers  int
	// behindSince has the connections with renewals whose last read left something.
	behindSince map[*Conn]time.Duration
}

// New returns a poller that calls turn after it has read a round's frames. The
// calls come from several goroutines, and may overlap.
func New(turn func()) (*Poller, error) {
	ready, err := newReadiness()
	if err != nil {
		return nil, fmt.Errorf("starting the poller: %w", err)
	}
	p := &Poller{turn: turn, ready: ready, sent: new(Batch), born: time.Now(), runners: threads(maxRunners)}
	p.behindSince = map[*Conn]time.Duration{}
	for runner := range p.runners {
		p.running.Go(func() { p.run(runner) })
	}
	return p, nil
}

// threads returns how many goroutines rounds or couriers get: at most half of Go's threads.
func threads(most int) int { return min(max(runtime.GOMAXPROCS(0)/2, 1), most) }

// Runners returns how many rounds can be under way at once.
func (p *Poller) Runners() int { return p.runners }

// Paced reports whether a turn is coming within about a round, even if nothing arrives.
func (p *Poller) Paced() bool { return p.pace.gap.Load() > 0 }

// Lag returns how long bytes may have been waiting unread in the socket of an ordinary
// connection. Sleep with nothing to read is no lag, or an idle node would seem busy.
// But a round that is paused or starved sleeps on when bytes come, so the kernel is asked.
func (p *Poller) Lag() time.Duration {
	if p.asleep.Load() && p.ready.quiet() {
		return 0
	}
	return time.Since(p.born) - time.Duration(p.caughtUpAt.Load())
}

// Adopt takes over a connection, which is a *Socket or leads to one through
// NetConn methods. From then on only the poller may close it.
func (p *Poller) Adopt(conn net.Conn, o Options, handler func(*Conn) Handler) error {
	socket, err := socketUnder(conn)
	if err == nil {
		err = socket.detach(leastDescriptor(o))
	}
	if err != nil {
		return err
	}
	c := &Conn{poller: p, options: o, socket: socket, stream: conn, blocked: true}
	c.handler = handler(c)
	p.mu.Lock()
	defer p.mu.Unlock()
	// Waiting for room brings a first event at once, in which the stream can
	// give up whatever it has buffered already.
	if err = net.ErrClosed; !p.closed.Load() {
		err = p.ready.add(socket.fd, o.Urgent)
	}
	if err != nil {
		unix.Close(socket.fd)
		return err
	}
	p.conns = append(p.conns, make([]*Conn, max(socket.fd+1-len(p.conns), 0))...)
	p.conns[socket.fd] = c
	return nil
}

// run runs rounds. The runners after the first do so only while they are needed.
func (p *Poller) run(runner int) {
	for !p.closed.Load() {
		if !p.needs(runner) {
			time.Sleep(countWindow)
			continue
		}
		if p.Paced() {
			sleep(p.bookRound())
		}
		due, began := p.read()
		if runner == 0 {
			p.firstBusySince.Store(int64(began.Sub(p.born)))
		}
		if due {
			p.turn()
		}
		if runner == 0 {
			p.firstBusySince.Store(0)
		}
		p.pace.worked.Add(int64(time.Since(began)))
	}
}

// needs reports whether a runner has work. If the first is held up in a long turn, the
// others read on, so that a full inbox can still tell clients that the node is busy.
func (p *Poller) needs(runner int) bool {
	if int64(runner) <= p.pace.spares.Load() {
		return true
	}
	since := time.Duration(p.firstBusySince.Load())
	return since != 0 && time.Since(p.born)-since > countWindow
}

// bookRound takes the next round for the caller, and returns how long until it begins.
func (p *Poller) bookRound() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	wait := max(p.lastRound.Add(time.Duration(p.pace.gap.Load())).Sub(now), 0)
	p.lastRound = now.Add(wait)
	return wait
}

// read reads the connections that are ready, and reports whether a turn is due.
// It also returns when it stopped waiting and began to read.
func (p *Poller) read() (due bool, began time.Time) {
	r := &p.reading
	r.Lock()
	defer r.Unlock()
	wasPaced := p.Paced()
	if len(r.waiting) == 0 {
		limit := idleWait
		if wasPaced || p.closed.Load() {
			limit = 0
		}
		clear(r.ordinary) // Or it could keep closed connections, and their partial frames, in memory.
		p.asleep.Store(limit > 0)
		r.ordinary = p.ready.wait(r.ordinary[:0], limit)
		p.asleep.Store(false)
		r.waiting = p.resolve(r.ordinary)
		r.listedAt, r.leftOver = time.Since(p.born), len(r.ordinary) >= maxEvents-1
	}
	due = wasPaced || len(r.waiting) > 0
	r.began, r.bytes, r.late = time.Now(), 0, false
	for reads := 1; len(r.waiting) > 0 && !r.late; reads++ {
		if more := p.readEach(r.waiting[:1]); more {
			r.leftOver = true
		}
		r.waiting = r.waiting[1:]
		if reads%readsPerLook == 0 {
			p.lookAtClock()
		}
	}
	if len(r.waiting) == 0 && !r.leftOver {
		p.caughtUpAt.Store(int64(r.listedAt))
	}
	if len(r.waiting) == 0 {
		p.notePass()
	}
	// These come last, so that what they say is fresh in the turn.
	r.urgent = p.resolve(p.ready.urgent(r.urgent[:0]))
	p.readEach(r.urgent)

	p.pace.update(time.Now())
	return due || len(r.urgent) > 0, r.began
}

// countRead notes bytes that the round has read and handled, and reports whether its
// time for ordinary connections is over. Tiny frames can make a few reads take long.
func (p *Poller) countRead(bytes int) (late bool) {
	r := &p.reading
	r.bytes += bytes
	if r.bytes >= bytesPerLook {
		p.lookAtClock()
	}
	return r.late
}

func (p *Poller) lookAtClock() {
	r := &p.reading
	r.bytes, r.late = 0, time.Since(r.began) >= longestRead
}

// resolve finds the events' connections.
func (p *Poller) resolve(events []event) []event {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, e := range events {
		if e.fd < len(p.conns) {
			events[i].conn = p.conns[e.fd]
		}
	}
	return events
}

// readEach reports whether any of the connections may have more to read.
func (p *Poller) readEach(events []event) (more bool) {
	for _, e := range events {
		if e.conn != nil {
			e.conn.onReady(e, p.reading.buffer[:])
			e.conn.noteUnread()
			more = more || e.conn.socket.mayHaveMore
		}
	}
	return more
}

// Close gives the couriers at most grace to finish, and closes every connection.
func (p *Poller) Close(grace time.Duration) {
	p.closed.Store(true)
	p.mu.Lock()
	for end := time.Now().Add(grace); p.couriers > 0 && time.Now().Before(end); p.mu.Lock() {
		p.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	p.mu.Unlock()
	p.running.Wait()

	p.mu.Lock()
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		if c != nil {
			c.Close(net.ErrClosed)
		}
	}
	p.ready.close()
}
