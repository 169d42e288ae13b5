package poller

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
)

func TestPeersAreReadInTheFirstRoundOfACrowd(t *testing.T) {
	const crowd = 100
	var turns, others atomic.Int64
	p, resume := startHeld(t, func() { turns.Add(1) })
	for range crowd {
		client, accepted := socketPair(t)
		sendFrame(t, client, nil)
		adopt(t, p, accepted, Options{}, newHooks(func() { time.Sleep(protocolSlice); others.Add(1) }))
	}
	ahead := make(chan [2]int64, 2)
	for _, class := range []Class{Control, Replication} {
		client, accepted := socketPair(t)
		sendFrame(t, client, nil)
		adopt(t, p, accepted, Options{Class: class}, newHooks(func() { ahead <- [2]int64{turns.Load(), others.Load()} }))
	}
	resume()
	for range 2 {
		if n := <-ahead; n[0] > 0 || n[1] > callsPerLook {
			t.Errorf("a peer waited for %d turns and %d clients", n[0], n[1])
		}
	}
	eventually(t, "the whole crowd was read", func() bool { return others.Load() == crowd })
}

// Each client of the crowd uses up a round, and they are all ahead of the shared connection.
func TestASharedConnectionDoesNotWaitItsTurnInACrowd(t *testing.T) {
	const crowd, frames, size = 200, 4, 4 << 10
	slowly := func(count *atomic.Int64) func() {
		return func() { time.Sleep(socketSlice); count.Add(1) }
	}
	var read, written, sharedRead atomic.Int64
	p, resume := startHeld(t, func() {})
	for range crowd {
		client, accepted := socketPair(t)
		sendFrame(t, client, nil)
		adopt(t, p, accepted, Options{}, newHooks(slowly(&read))).Send(noted(slowly(&written)), 1)
	}
	client, accepted := socketPair(t)
	for range frames {
		sendFrame(t, client, make([]byte, size))
	}
	readAhead, writtenAhead := make(chan int64, 1), make(chan int64, 1)
	shared := adopt(t, p, accepted, Options{MaxFrame: size, Shared: true}, newHooks(func() {
		if sharedRead.Add(1) == frames {
			readAhead <- read.Load()
		}
	}))
	shared.Send(noted(func() { writtenAhead <- written.Load() }), 1)
	resume()
	if r, w := <-readAhead, <-writtenAhead; r > callsPerLook || w > callsPerLook {
		t.Errorf("it was read after %d of the crowd, and written after %d", r, w)
	}
}

func TestARoundStopsReadingOnceCostlyFramesHaveUsedItsTime(t *testing.T) {
	var read atomic.Int64
	atTurn := make(chan int64, 1)
	p, resume := startHeld(t, func() {
		if len(atTurn) == 0 {
			atTurn <- read.Load()
		}
	})
	for range callsPerLook {
		client, accepted := socketPair(t)
		sendFrame(t, client, make([]byte, bytesPerLook))
		adopt(t, p, accepted, Options{MaxFrame: bytesPerLook}, newHooks(func() { time.Sleep(protocolSlice); read.Add(1) }))
	}
	resume()
	if n := <-atTurn; n != 1 {
		t.Errorf("%d connections, each with a round's worth of work, were read before a turn", n)
	}
}

// withStuckSocketThread returns a poller that has a socket thread in a handler until the test ends.
func withStuckSocketThread(t *testing.T, onTurn func()) *Poller {
	p, resume := startHeld(t, onTurn)
	client, accepted := socketPair(t)
	s := stuck{make(chan struct{}), make(chan struct{})}
	t.Cleanup(func() { close(s.release) })
	p.hire()
	p.hire()
	c := adopt(t, p, accepted, Options{Renewals: true, Payer: 7}, s)
	// Until then the kernel calls it ready, and its set would never look quiet.
	eventually(t, "the new connection stopped waiting for room", func() bool {
		c.io.Lock()
		defer c.io.Unlock()
		return !c.blocked
	})
	sendFrame(t, client, nil)
	<-s.entered
	resume()
	return p
}

func TestAStuckSocketThreadHoldsUpNoPeer(t *testing.T) {
	p := withStuckSocketThread(t, func() {})
	peer, accepted := socketPair(t)
	e := echo{closed: make(chan struct{})}
	check(t, p.Adopt(accepted, Options{Class: Replication}, func(c *Conn) Handler { e.Conn = c; return e }))
	exchange := func() {
		sendFrame(t, peer, nil)
		_, err := peer.Read(make([]byte, 100))
		check(t, err)
	}
	exchange()
	eventually(t, "its sets went back to the protocol thread", func() bool { return p.SocketThreads() == 0 })
	exchange()
}

// The renewal has left its socket, and is in no queue yet.
func TestAStuckSocketThreadIsLagForAllEvenAfterItHasLostItsSets(t *testing.T) {
	p := withStuckSocketThread(t, func() {})
	began := time.Now()
	eventually(t, "its sets went back to the protocol thread", func() bool { return p.SocketThreads() == 0 })
	for range 30 {
		time.Sleep(time.Millisecond)
		if stuckFor := time.Since(began); p.Lag() < stuckFor || p.RenewalLags()[0] < stuckFor {
			t.Fatalf("after %v, the lags are %v and %v", stuckFor, p.Lag(), p.RenewalLags())
		}
	}
}

func TestAnswersKeepTheirOrderWhileThreadsComeAndGo(t *testing.T) {
	const messages = 500
	var conns []*Conn
	var clients []net.Conn
	var p *Poller
	sent := 0
	p, resume := startHeld(t, func() {
		if sent < messages {
			for _, c := range conns {
				c.Send(message{byte(sent)}, 1)
			}
			sent++
			p.employ(p.crew.working.Load(), int64(sent*7%(p.crew.most+1)))
			p.Wake()
		}
	})
	for range 2 * len(p.ordinary) {
		client, accepted := socketPair(t)
		clients, conns = append(clients, client), append(conns, adopt(t, p, accepted, Options{}, newHooks(nil)))
	}
	resume()
	for _, client := range clients {
		for want := range messages {
			payload, err := frame.Read(client, 1)
			if check(t, err); payload[0] != byte(want) {
				t.Fatalf("got message %d, want %d", payload[0], byte(want))
			}
		}
	}
}

func TestTheCrewFollowsTheLoad(t *testing.T) {
	c, working := crew{most: 6}, 0
	var got []int
	for _, load := range []struct{ sockets, protocol float64 }{{0.2, 0.2}, {0.4, 0.3}, {1.2, 0.5}, {9, 1}, {1.2, 0.5}, {0, 0}} {
		for range 10 * idleWindows {
			c.sockets.add(time.Duration(load.sockets * float64(countWindow)))
			c.turns.add(time.Duration(load.protocol * float64(countWindow)))
			working = c.next(working, countWindow)
		}
		got = append(got, working)
	}
	if want := []int{0, 1, 2, 6, 2, 0}; !slices.Equal(got, want) {
		t.Errorf("the loads had %v socket threads, want %v", got, want)
	}
}

func TestAnIdlePollerHasATurnAtEachDeadlineAndNoOther(t *testing.T) {
	const deadlines, wait = 20, 1500 * time.Microsecond
	turns := make(chan time.Time, 10*deadlines)
	p, err := New(Config{CPUs: 4, Turn: func() time.Duration {
		if turns <- time.Now(); len(turns) > deadlines {
			return time.Hour
		}
		return wait
	}})
	check(t, err)
	defer p.Close(0)
	eventually(t, "every deadline had its turn", func() bool { return len(turns) > deadlines })
	time.Sleep(moment)
	if len(turns) > deadlines+3 { // A signal may end a wait.
		t.Errorf("%d deadlines led to %d turns", deadlines, len(turns))
	}
}

func TestEveryClassIsServedOnAnyNumberOfCPUs(t *testing.T) {
	for _, cpus := range []int{1, 2, 4, 64} {
		p, err := New(Config{CPUs: cpus, Turn: func() time.Duration { return time.Hour }})
		check(t, err)
		for _, class := range []Class{Ordinary, Control, Replication, Bulk} {
			client, accepted := socketPair(t)
			e := echo{closed: make(chan struct{})}
			check(t, p.Adopt(accepted, Options{MaxFrame: 2 * bulkBytes, Class: class}, func(c *Conn) Handler { e.Conn = c; return e }))
			for _, size := range []int{1, 2 * bulkBytes, 1} {
				sendFrame(t, client, make([]byte, size))
				payload, err := frame.Read(client, size)
				if check(t, err); len(payload) != size {
					t.Errorf("%d CPUs, class %d: %d bytes came back, want %d", cpus, class, len(payload), size)
				}
			}
		}
		p.Close(0)
	}
}

func TestReplicationKeepsItsOrderWhileTheLinkThreadComesAndGoes(t *testing.T) {
	var p *Poller
	var busy atomic.Bool
	p, resume := startHeld(t, func() {
		if busy.Load() {
			p.crew.turns.add(2 * countWindow)
		}
	})
	resume()
	peer, accepted := socketPair(t)
	e := echo{closed: make(chan struct{})}
	check(t, p.Adopt(accepted, Options{MaxFrame: 1, Class: Replication}, func(c *Conn) Handler { e.Conn = c; return e }))
	for _, linking := range []bool{true, false, true} {
		busy.Store(linking)
		eventually(t, "the link thread followed the load", func() bool {
			followed := p.crew.linking.Load() == linking
			for n := range byte(8) {
				sendFrame(t, peer, []byte{n})
			}
			for want := range byte(8) {
				payload, err := frame.Read(peer, 1)
				if check(t, err); payload[0] != want {
					t.Fatalf("got message %d, want %d", payload[0], want)
				}
			}
			return followed
		})
	}
}

func TestTheLinkThreadJoinsSoonerWhenTheProtocolThreadWaitsForACPU(t *testing.T) {
	var c crew
	c.turns.load, c.links.load = 0.55, 0.13
	if c.wantsLinkThread(1) || !c.wantsLinkThread(0.7) {
		t.Errorf("it is wanted with a whole CPU: %v, and with 70%% of one: %v", c.wantsLinkThread(1), c.wantsLinkThread(0.7))
	}
}

func TestAStarvedProtocolThreadWantsHelpOnlyWhenItIsFull(t *testing.T) {
	var p Poller
	idleCPUs := p.WantsHelp()
	p.pace.starved = 2 * starvedFrom
	starved := p.WantsHelp()
	p.crew.linking.Store(true)
	if full := p.WantsHelp(); !idleCPUs || starved || !full {
		t.Errorf("help is wanted beside idle CPUs: %v, when starved: %v, and when also full: %v", idleCPUs, starved, full)
	}
}
