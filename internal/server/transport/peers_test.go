package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/poller"
)

const patience = 30 * time.Second

// An endpoint is a node's port and links, without the node.
type endpoint struct {
	turns chan func()
	*Peers
	addr         string
	listener     net.Listener
	received     chan *peer.Envelope
	disconnected chan string
	stop         func()
	// An envelope of the bulk lane signals bulkArrived, and then waits to be taken from bulk.
	bulk        chan *peer.Envelope
	bulkArrived chan struct{}

	mu sync.Mutex
	// accepted has a second descriptor for each link that has come in.
	accepted []*os.File
}

func startEndpoint(t *testing.T, addr string, routes ...func(*Mux)) *endpoint {
	t.Helper()
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	log := slog.New(slog.DiscardHandler)
	e := &endpoint{
		addr: listener.Addr().String(), listener: listener,
		received: make(chan *peer.Envelope, queuedEnvelopes), disconnected: make(chan string, 1000),
		bulk: make(chan *peer.Envelope), bulkArrived: make(chan struct{}, 1),
	}
	e.turns = make(chan func(), 1)
	polling, err := poller.New(poller.Config{CPUs: 4, Turn: e.takeTurn})
	if err != nil {
		t.Fatal(err)
	}
	e.Peers = NewPeers(PeersConfig{
		Addr: e.addr, Log: log, Poller: polling,
		Receive: func(lane peer.Lane, envelope *peer.Envelope, _ int) {
			received := e.received
			if lane == peer.Bulk {
				received = e.bulk
				signal(e.bulkArrived)
			}
			select {
			case received <- envelope:
			case <-t.Context().Done():
			}
		},
		Disconnected: func(addr string) { e.disconnected <- addr },
	})
	mux := NewMux(poller.Listener{Listener: listener}, log)
	mux.Handle(PeerPreamble, func(ctx context.Context, conn *Conn) {
		e.mu.Lock()
		file, _ := conn.Conn.(*poller.Socket).Conn.(*net.TCPConn).File()
		defer file.Close()
		e.accepted = append(e.accepted, file)
		e.mu.Unlock()
		e.Serve(ctx, conn)
	})
	for _, add := range routes {
		add(mux)
	}

	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { mux.Serve(ctx) })
	e.stop = sync.OnceFunc(func() {
		e.Close(time.Second)
		cancel()
		serving.Wait()
		polling.Close(0)
	})
	t.Cleanup(e.stop)
	return e
}

func (e *endpoint) takeTurn() time.Duration {
	for len(e.turns) > 0 {
		(<-e.turns)()
	}
	return time.Second
}

// Send sends in a turn.
func (e *endpoint) Send(addr string, lane peer.Lane, envelope *peer.Envelope) {
	sent := make(chan struct{})
	e.turns <- func() { e.Peers.Send(addr, lane, envelope); close(sent) }
	e.config.Poller.Wake()
	<-sent
}

func numbered(n uint64) *peer.Envelope {
	return &peer.Envelope{From: peer.Sender{Node: 1, Boot: 1}, HealthMessages: peer.HealthMessages{Heartbeat: &peer.Heartbeat{Sequence: n}}}
}

func await[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

// reach repeats envelope n, as the protocol would, until it arrives.
func (e *endpoint) reach(t *testing.T, to *endpoint, n uint64) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		e.Send(to.addr, peer.Control, numbered(n))
		time.Sleep(5 * time.Millisecond)
		for len(to.received) > 0 {
			if (<-to.received).Heartbeat.Sequence == n {
				return
			}
		}
	}
	t.Fatalf("envelope %d never arrived", n)
}

// openLane sends envelope 1 until the lane's link is up, since a slow dial drops what was queued.
// It then takes all that has arrived, and returns the number of the first.
func (e *endpoint) openLane(t *testing.T, to *endpoint, lane peer.Lane) (first uint64) {
	t.Helper()
	received := to.received
	if lane == peer.Bulk {
		received = to.bulk
	}
	for deadline, up := time.After(patience), false; !up; {
		e.Send(to.addr, lane, numbered(1))
		select {
		case got := <-received:
			first, up = got.Heartbeat.Sequence, true
		case <-time.After(5 * time.Millisecond):
		case <-deadline:
			t.Fatal("the link never came up")
		}
	}
	e.Send(to.addr, lane, numbered(0))
	for await(t, received).Heartbeat.Sequence != 0 {
	}
	for len(to.bulkArrived) > 0 {
		<-to.bulkArrived
	}
	return first
}

// Only a slow dial drops what waits for it, and a machine is not slow for most of many dials.
func TestTheFirstEnvelopeOfALaneWaitsForItsDial(t *testing.T) {
	const dials = 9
	for _, lane := range []peer.Lane{peer.Control, peer.Bulk} {
		arrived := 0
		for range dials {
			a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
			a.Send(b.addr, lane, numbered(7))
			if a.openLane(t, b, lane) == 7 {
				arrived++
			}
		}
		if arrived <= dials/2 {
			t.Errorf("on lane %v, the first envelope arrived %d times of %d", lane, arrived, dials)
		}
	}
}

func TestALinkKeepsOrderAndCloseFlushesIt(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
	a.reach(t, b, 0)
	for n := range uint64(1000) {
		a.Send(b.addr, peer.Control, numbered(n+1))
	}
	a.stop()
	for want := uint64(1); want <= 1000; {
		if got := await(t, b.received).Heartbeat.Sequence; got == want {
			want++
		} else if got != 0 {
			t.Fatalf("got envelope %d, want %d", got, want)
		}
	}
}

func TestAPeerThatExitsIsReportedAndFoundAgain(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, clustertest.FreeAddr(t))
	a.reach(t, b, 1)
	b.stop()
	if got := await(t, a.disconnected); got != b.addr {
		t.Errorf("%s was reported, want %s", got, b.addr)
	}
	a.reach(t, startEndpoint(t, b.addr), 2)
}

func TestSendDoesNotWaitForAPeerThatStoppedReading(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
	big := numbered(1)
	big.Raft = [][]byte{make([]byte, 4<<10)}
	for range 10 * queuedEnvelopes {
		a.Send(b.addr, peer.Bulk, big)
	}
}

func exchange(t *testing.T, addr, request string) string {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	for _, b := range []byte(request) { // The preamble may come in pieces.
		conn.Write([]byte{b})
	}
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

func TestAnEnvelopeShowsWhileItIsArriving(t *testing.T) {
	const sender = "127.0.0.1:1"
	e := startEndpoint(t, "127.0.0.1:0")
	conn, err := net.Dial("tcp", e.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := greet(conn, hello{lane: peer.Bulk, from: sender}); err != nil {
		t.Fatal(err)
	}
	whole := frame.Append(nil, numbered(1).Encode)
	if _, err := conn.Write(whole[:len(whole)-1]); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(patience); e.Inflow(sender, peer.Bulk).Pieces == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the first piece never showed")
		}
	}
	if _, err := conn.Write(whole[len(whole)-1:]); err != nil {
		t.Fatal(err)
	}
	await(t, e.bulk)
	if inflow := e.Inflow(sender, peer.Bulk); inflow.Envelopes != 1 {
		t.Errorf("after one envelope, the inflow is %+v", inflow)
	}
}

// A node that wakes from a pause greets its callers in any order, those that have given up among them.
func TestALaneShowsItsInflowThoughALaterConnectionHasEnded(t *testing.T) {
	const sender = "127.0.0.1:1"
	e := startEndpoint(t, "127.0.0.1:0")
	send := func(conn net.Conn) {
		if _, err := conn.Write(frame.Append(nil, numbered(1).Encode)); err != nil {
			t.Fatal(err)
		}
		await(t, e.received)
	}
	var conns [2]net.Conn
	for i := range conns {
		conn, err := net.Dial("tcp", e.addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := greet(conn, hello{lane: peer.Replication, from: sender}); err != nil {
			t.Fatal(err)
		}
		send(conn)
		conns[i] = conn
	}
	conns[1].(*net.TCPConn).CloseWrite()
	io.Copy(io.Discard, conns[1]) // This ends once the node has closed its side.
	before := e.Inflow(sender, peer.Replication)
	send(conns[0])
	if after := e.Inflow(sender, peer.Replication); after.Envelopes <= before.Envelopes {
		t.Errorf("an envelope came, and the inflow went from %+v to %+v", before, after)
	}
}

func TestAnUnknownVersionIsRefusedInWords(t *testing.T) {
	e := startEndpoint(t, "127.0.0.1:0")
	if answer := exchange(t, e.addr, PeerPreamble+"99 a new field\n"); !strings.Contains(answer, `version "99" is unknown`) {
		t.Errorf("the answer was %q", answer)
	}
}

func TestReleasesLinkIfTheyShareAVersion(t *testing.T) {
	for versions, links := range map[string]bool{
		fmt.Sprintf("%d-%d", peer.Version, peer.Version+5):   true,
		fmt.Sprintf("1-%d", peer.OldestVersion):              true,
		fmt.Sprintf("%d-%d", peer.Version+1, peer.Version+5): false,
		fmt.Sprintf("1-%d", peer.OldestVersion-1):            false,
		"12": false, // The last release that named one version.
	} {
		h, err := parseHello(PeerPreamble + versions + " 1 a:1 a-later-field")
		if links && h != (hello{peer.Replication, "a:1"}) || !links && !strings.Contains(fmt.Sprint(err), "start them with the newer binary") {
			t.Errorf("versions %s gave %+v, %v", versions, h, err)
		}
	}
}

// "TL" starts two preambles, and the last route must still get those bytes.
func TestTheBytesThatRuledOutARouteGoToTheNext(t *testing.T) {
	e := startEndpoint(t, "127.0.0.1:0", func(m *Mux) {
		m.Handle(api.SessionPreamble, func(context.Context, *Conn) {})
		m.Handle("", func(_ context.Context, conn *Conn) {
			line, _ := readLine(conn)
			fmt.Fprint(conn, "heard ", line)
		})
	})
	if answer := exchange(t, e.addr, "TLDR\n"); answer != "heard TLDR" {
		t.Errorf("the answer was %q", answer)
	}
}

// While Receive is busy with an envelope, so is whoever read and decoded it.
func TestABulkEnvelopeDoesNotHoldUpHeartbeats(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
	a.openLane(t, b, peer.Bulk)
	large := numbered(1)
	large.Fetched = []peer.Fetched{{Checkpoint: bytes.Repeat([]byte("state"), 1<<20)}}
	a.Send(b.addr, peer.Bulk, large)
	await(t, b.bulkArrived)
	a.reach(t, b, 2)
	if got := await(t, b.bulk); !bytes.Equal(got.Fetched[0].Checkpoint, large.Fetched[0].Checkpoint) {
		t.Error("the checkpoint has changed on its way")
	}
}

// The name leads to a node that advertises another, as with a stale answer from DNS.
func TestALinkToAnotherNodeCarriesOnlyQuestionsAndIsDialledAgain(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
	name := strings.Replace(b.addr, "127.0.0.1", "localhost", 1)
	connections := func() int {
		b.mu.Lock()
		defer b.mu.Unlock()
		return len(b.accepted)
	}
	questions := 0
	for deadline := time.Now().Add(patience); connections() < 2 || questions == 0; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d questions came on %d connections", questions, connections())
		}
		e := numbered(1)
		e.StatusRequest = &peer.StatusRequest{Addr: name}
		a.Send(name, peer.Control, e)
		for ; len(b.received) > 0; questions++ {
			if got := <-b.received; got.Heartbeat != nil || got.StatusRequest == nil {
				t.Fatalf("got %+v", got)
			}
		}
	}
}
