// Package poller reads and writes frames on thousands of connections with a few
// threads, and hardly a wake-up.
//
// Each client sends little, so its messages can't be batched. With a goroutine
// for each connection, every message then costs a wake-up, a read, and another
// read to learn that there is no more. Here connections are kept in sets (set.go),
// and a thread serves its sets in rounds: it reads all that are ready, and then writes.
//
//	clients <--> socket thread 1 <--\
//	clients <--> socket thread 2 <---+--> protocol thread <--> peers
//	clients <--> socket thread 3 <--/     (the owner's turns)
//
// The protocol thread has the links that commits and heartbeats wait on, and gives the
// owner a turn between reading and writing them. Socket threads do everything that a
// client's connection needs, so no crowd of clients delays a peer.
//
// Passing work between threads costs wake-ups and cold caches. So there are only as many
// socket threads at work as the load needs (crew.go). Under a light load there are
// none, and the protocol thread carries a request from its socket to its answer.
//
// Under a light load, a round begins as soon as something arrives. Under a heavy
// one the rounds are paced: they begin a little apart, by the clock, so that no
// sender has to wake a thread, and many requests share a turn, and with it its
// messages and its sync (pace.go).
package poller

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/stall"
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

// A Class says which thread serves a connection, and how soon.
type Class int

const (
	// Ordinary connections are shared out among the socket threads.
	Ordinary Class = iota
	// Control connections are read just before every turn, and written first.
	Control
	// Replication connections are read just before every turn too, and written second. While
	// the protocol thread is short of time, they have a thread of their own, the link thread.
	Replication
	// Bulk connections have a thread of their own, since one message may take long to encode.
	Bulk
)

// Options describe a connection.
type Options struct {
	MaxFrame int
	Class    Class
	// Shared is set if it carries the traffic of many clients, and its sender bounds what is under way. It must be Ordinary then.
	Shared bool
	// Renewals is set if it may carry those: Payer's, or anybody's if that is 0. It must be Ordinary then.
	Renewals bool
	Payer    access.Tenant
	// Unread, if set, is told whenever there is a change in how many bytes the socket
	// had no room for. It must not block, nor call the Conn.
	Unread func(change int)
}

// Config joins a Poller to its owner.
type Config struct {
	// CPUs is how many the process may use, and so bounds the socket threads.
	CPUs int
	// SpareProcessor says that GOMAXPROCS has one for the protocol thread to keep while it sleeps. It then never
	// queues behind goroutines when it wakes, and Go's monitor thread isn't woken along with it, which saves a tenth of
	// a lightly loaded node's CPU (journal/socket-threads.md). It is off where several nodes share a process, as in tests.
	SpareProcessor bool
	// Turn is called on the protocol thread when something has been read, after Wake,
	// and at the latest when the time that it last returned has passed.
	Turn func() (next time.Duration)
	// Read, if set, follows a run of Frames on the ordinary connections of one set, on the same
	// thread. It lets handlers gather what they have read, and hand it over at once. See Conn.Set.
	Read func(set int)
	// Relay, if set, follows the reading in each round of a thread that serves ordinary connections, so at
	// least once in each tick, soon after WakeRelay, and when the time that it last returned has passed. Several threads may call it at once.
	Relay func() (next time.Duration)
	// Stalls, if set, is told of rounds that are late or long. DescribeTurn, if set, says what
	// the last turn did. It is called on the protocol thread.
	Stalls       *stall.Log
	DescribeTurn func() string
}

// A Poller serves the connections that it has adopted.
type Poller struct {
	config  Config
	born    time.Time
	running sync.WaitGroup
	closed  atomic.Bool
	pace    pace
	crew    crew
	// reportSpell is nil until ReportSpells is called.
	reportSpell atomic.Pointer[func(Spell)]

	// sets has them all, in the order of writing: control, replication, bulk, and then ordinary.
	sets, ordinary             []*set
	control, replication, bulk *set
	// adopted counts ordinary connections, which go to their sets in turn.
	adopted atomic.Uint64

	// threads has them all: protocol, linkThread, bulkThread, and then sockets.
	threads, sockets                 []*thread
	protocol, linkThread, bulkThread *thread
}

// New returns a poller whose threads are running.
func New(config Config) (*Poller, error) {
	p, err := newPoller(config)
	if err != nil {
		return nil, fmt.Errorf("starting the poller: %w", err)
	}
	p.start()
	return p, nil
}

func (p *Poller) start() {
	p.running.Go(func() { p.protocol.run("protocol thread", (*thread).protocolRound) })
	p.running.Go(func() { p.linkThread.run("link thread", (*thread).socketRound) })
	for _, t := range p.sockets {
		p.running.Go(func() { t.run("socket thread", (*thread).socketRound) })
	}
	p.running.Go(func() {
		for !p.closed.Load() {
			p.bulkThread.bulkRound() // Nothing urgent waits for it, so it has no stalls.
		}
	})
}

func newPoller(config Config) (*Poller, error) {
	p := &Poller{config: config, born: time.Now()}
	p.crew.most = mostSocketThreads(config.CPUs)
	const peerSets, otherThreads = 3, 3
	for i := range peerSets + max(setsPerThread*p.crew.most, 1) {
		s, err := newSet(p, i-peerSets)
		if err != nil {
			p.Close(0)
			return nil, err
		}
		p.sets = append(p.sets, s)
	}
	for range otherThreads + p.crew.most {
		t, err := newThread(p)
		if err != nil {
			p.Close(0)
			return nil, err
		}
		p.threads = append(p.threads, t)
	}
	p.control, p.replication, p.bulk, p.ordinary = p.sets[0], p.sets[1], p.sets[2], p.sets[peerSets:]
	p.protocol, p.linkThread, p.bulkThread, p.sockets = p.threads[0], p.threads[1], p.threads[2], p.threads[otherThreads:]
	p.protocol.waiter.keepsProcessor = config.SpareProcessor
	return p, nil
}

// now is the poller's clock.
func (p *Poller) now() time.Duration { return time.Since(p.born) }

// Wake sees to it that a turn comes soon. Any goroutine may call it.
func (p *Poller) Wake() { p.protocol.bell.ring() }

// WakeRelay sees to it that Config.Relay is called soon. Any goroutine may call it.
func (p *Poller) WakeRelay() { p.ownerOf(p.ordinary[0]).bell.ring() }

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
	c := &Conn{set: p.setFor(o.Class), options: o, layers: layersOf(conn), socket: socket, stream: conn, blocked: true}
	if o.Class == Replication {
		c.frames.KeepBytes = peerReadBytes // A busy writer's envelopes all come in pieces.
	}
	c.handler = handler(c)
	if err := c.set.add(c); err != nil {
		unix.Close(socket.fd)
		return err
	}
	return nil
}

func (p *Poller) setFor(class Class) *set {
	switch class {
	case Control:
		return p.control
	case Replication:
		return p.replication
	case Bulk:
		return p.bulk
	}
	return p.ordinary[p.adopted.Add(1)%uint64(len(p.ordinary))]
}

// Close gives the threads at most grace to write what has been sent, and closes every connection.
func (p *Poller) Close(grace time.Duration) {
	end := p.now() + grace
	for _, s := range p.sets {
		for s.unwritten.Load() && p.now() < end {
			time.Sleep(time.Millisecond)
		}
	}
	if p.closed.Swap(true) {
		return
	}
	p.ringAll()
	p.running.Wait()
	for _, s := range p.sets {
		s.close()
	}
	for _, t := range p.threads {
		t.bell.close()
	}
}

func (p *Poller) ringAll() {
	for _, t := range p.threads {
		t.bell.ring()
	}
}
