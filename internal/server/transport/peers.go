package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/poller"
)

// PeersConfig connects Peers to a node. Its functions are called from many
// goroutines.
type PeersConfig struct {
	// Addr is this node's advertised address.
	Addr   string
	Dialer net.Dialer
	// Poller reads and writes the links. What Send is given leaves at the end of the turn.
	Poller *poller.Poller
	// TLS, if set, is asked for the configuration of each link that this node dials.
	TLS func() *tls.Config
	// Receive takes an envelope that had size bytes on the wire. It must not block.
	// It is called in one of the poller's rounds, except for the bulk lane.
	Receive func(lane peer.Lane, e *peer.Envelope, size int)
	// Disconnected is told whenever addr closes or refuses the control link.
	Disconnected func(addr string)
	Log          *slog.Logger
}

// Peers is a node's links, to and from all other nodes.
type Peers struct {
	config  PeersConfig
	ctx     context.Context
	abort   context.CancelFunc
	closing chan struct{}
	running sync.WaitGroup

	keepalives keepalives

	mu    sync.Mutex
	links map[linkID]*link
	// inflows has each lane from each address, while it has a connection.
	inflows map[linkID]*inflow
}

// NewPeers returns Peers with no links yet. Each is dialled when first used.
func NewPeers(config PeersConfig) *Peers {
	p := &Peers{config: config, closing: make(chan struct{}), links: make(map[linkID]*link), inflows: make(map[linkID]*inflow)}
	p.ctx, p.abort = context.WithCancel(context.Background())
	p.keepalives.born, p.keepalives.wanted = time.Now(), make(chan struct{}, 1)
	p.running.Go(p.keepAlive)
	return p
}

// Send queues e for addr, or drops it if the queue is full. It never blocks. It is
// for the node's turns, and must not be called once Close has been.
func (p *Peers) Send(addr string, lane peer.Lane, e *peer.Envelope) {
	p.keepalives.note(addr, e)
	p.send(linkID{addr, lane}, e, (*poller.Conn).Send)
}

// SendNow is Send for any goroutine.
func (p *Peers) SendNow(addr string, lane peer.Lane, e *peer.Envelope) {
	p.send(linkID{addr, lane}, e, (*poller.Conn).SendNow)
}

func (p *Peers) send(id linkID, e *peer.Envelope, by sender) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.links[id]
	if l == nil {
		l = &link{linkID: id, peers: p, wanted: make(chan struct{}, 1), heard: make(chan struct{}, 1)}
		p.links[id] = l
		p.running.Go(func() {
			l.run(p.ctx)
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.links, id)
		})
	}
	l.send(e, by)
}

// Close gives the links that are up at most grace to write their queues, and
// ends them all.
func (p *Peers) Close(grace time.Duration) {
	close(p.closing)
	defer p.abort()
	defer time.AfterFunc(grace, p.abort).Stop()
	p.running.Wait()
}

// Serve receives a link that another node has dialled, until it ends.
func (p *Peers) Serve(ctx context.Context, conn *Conn) {
	conn.SetDeadline(time.Now().Add(OpeningTimeout))
	line, err := readLine(conn)
	if err != nil {
		return
	}
	h, err := parseHello(line)
	if !conn.Trusted {
		err = errors.New("only a node's certificate opens a link")
	}
	if err != nil {
		fmt.Fprintln(conn, err) // The dialling node logs it.
		return
	}
	if _, err := fmt.Fprintf(conn, "%s\n%s\n", welcome, p.config.Addr); err != nil {
		return
	}
	conn.SetDeadline(time.Time{})
	p.heardFrom(h.from)

	flow, leave := p.join(linkID{h.from, h.lane})
	defer leave()
	in := &inbound{end: newEnd(), inflow: flow, config: &p.config, lane: h.lane}
	read := in.readInRounds
	if h.lane == peer.Bulk {
		read = in.readAlone
	}
	if err := read(ctx, conn); errors.Is(err, frame.ErrMalformed) {
		p.config.Log.Warn("closing a link", "peer", h.from, "error", err)
	}
}

// An inflow is shared by all of a lane's connections. Their order doesn't say which is in use:
// a node that wakes from a pause may greet one that was given up after the one that replaced it.
type inflow struct {
	// These are as in peer.Inflow.
	envelopes, pieces atomic.Uint64
	// connections is guarded by Peers.mu.
	connections int
}

// join returns the inflow for a lane's new connection, which calls leave when it ends.
func (p *Peers) join(id linkID) (in *inflow, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if in = p.inflows[id]; in == nil {
		in = new(inflow)
		p.inflows[id] = in
	}
	in.connections++
	return in, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if in.connections--; in.connections == 0 {
			delete(p.inflows, id)
		}
	}
}

// Inflow returns what has arrived on a lane from addr.
func (p *Peers) Inflow(addr string, lane peer.Lane) peer.Inflow {
	p.mu.Lock()
	defer p.mu.Unlock()
	in := p.inflows[linkID{addr, lane}]
	if in == nil {
		return peer.Inflow{}
	}
	return peer.Inflow{Envelopes: in.envelopes.Load(), Pieces: in.pieces.Load()}
}

// Outflow returns what has been sent to addr.
func (p *Peers) Outflow(addr string) (out peer.Outflow) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, lane := range [...]peer.Lane{peer.Control, peer.Replication} {
		if l := p.links[linkID{addr, lane}]; l != nil {
			out.Sent, out.Resent = out.Sent+l.sent.Load(), out.Resent+l.resent.Load()
		}
	}
	return out
}

// inbound is the receiving end of a link.
type inbound struct {
	*end
	*inflow
	config *PeersConfig
	lane   peer.Lane
}

// Receiving implements poller.Handler.
func (in *inbound) Receiving() { in.pieces.Add(1) }

// A pieceReader is read for no more than the rest of a frame, so a short read ends none.
type pieceReader struct {
	io.Reader
	in *inbound
}

func (r pieceReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if 0 < n && n < len(b) {
		r.in.Receiving()
	}
	return n, err
}

// readInRounds has the poller read the link, and returns why it ended.
func (in *inbound) readInRounds(ctx context.Context, conn *Conn) error {
	if err := in.adopt(in.config.Poller, conn, in.lane, in); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { in.conn.Close(ctx.Err()) })()
	return <-in.closed
}

// readAlone reads the link on the caller's goroutine, and returns why it ended. A checkpoint
// takes long to gather and decode, and in a round it would hold up the thread's other links.
func (in *inbound) readAlone(ctx context.Context, conn *Conn) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for largest := 0; ; {
		payload, err := frame.ReadExpecting(pieceReader{conn, in}, peer.MaxEnvelopeBytes, largest)
		if err == nil {
			largest = max(largest, len(payload))
			err = in.Frame(payload)
		}
		if err != nil {
			return err
		}
	}
}

// Frame implements poller.Handler.
func (in *inbound) Frame(payload []byte) error {
	in.envelopes.Add(1)
	e, err := peer.Decode(payload)
	if err != nil {
		return fmt.Errorf("%w: %w", frame.ErrMalformed, err)
	}
	in.config.Receive(in.lane, e, len(payload))
	return nil
}

func (p *Peers) heardFrom(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for lane := range peer.Lanes {
		if l := p.links[linkID{addr, lane}]; l != nil {
			signal(l.heard)
		}
	}
}
