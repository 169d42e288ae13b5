package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/server/certs"
)

// HTTP2Preamble is how an HTTP/2 connection without TLS begins.
const HTTP2Preamble = "PRI * "

// OpeningTimeout is how long a new connection has to say what it is.
const OpeningTimeout = 10 * time.Second

// A Mux hands each connection on one port to the protocol that its first bytes
// name. The protocol reads those bytes again. Add every route before Serve.
type Mux struct {
	// TLS, if set, is asked for each connection's configuration, and the first bytes
	// that count are those inside.
	TLS func() *tls.Config

	listener net.Listener
	log      *slog.Logger
	routes   []route
	// computing has a token for each handshake that is using a thread. See pacedConn.
	computing *turnstile
}

type route struct {
	preamble string
	handle   func(context.Context, *Conn)
}

// NewMux returns a Mux that owns listener.
func NewMux(listener net.Listener, log *slog.Logger) *Mux {
	return &Mux{listener: listener, log: log, computing: &turnstile{free: max(runtime.GOMAXPROCS(0)/4, 1)}}
}

// HandshakeLag returns how long callers have been waiting for the node to compute a handshake.
func (m *Mux) HandshakeLag() time.Duration { return m.computing.lag() }

// Handle gives handle the connections that begin with preamble, each on its own
// goroutine. The first route that matches wins, so the empty preamble goes last.
// Unless handle keeps it (see Conn.Keep), a connection is closed when handle
// returns, or when the Mux stops.
func (m *Mux) Handle(preamble string, handle func(context.Context, *Conn)) {
	m.routes = append(m.routes, route{preamble, func(ctx context.Context, conn *Conn) {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if handle(ctx, conn); !conn.kept {
			conn.Close()
		}
	}})
}

// Listen is Handle for servers that want a net.Listener. They close their own
// connections.
func (m *Mux) Listen(preamble string) net.Listener {
	l := &routeListener{addr: m.listener.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	m.routes = append(m.routes, route{preamble, l.offer})
	return l
}

// Serve accepts connections until ctx ends. Then it closes the port, and waits
// for its handlers.
func (m *Mux) Serve(ctx context.Context) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	context.AfterFunc(ctx, func() { m.listener.Close() })
	for {
		conn, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Most likely out of file descriptors, which passes.
			m.log.Warn("can't accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		handlers.Go(func() { m.dispatch(ctx, conn) })
	}
}

func (m *Mux) dispatch(ctx context.Context, socket net.Conn) {
	conn := &Conn{Conn: socket, Trusted: m.TLS == nil, socket: socket}
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(OpeningTimeout))
	var r *route
	if m.TLS == nil || m.handshake(conn) {
		r, conn.unread = m.sniff(conn)
	}
	socket.SetDeadline(time.Time{})
	if !stop() || r == nil {
		conn.Close()
		return
	}
	r.handle(ctx, conn)
}

// handshake puts TLS under conn, and reports whether that worked.
func (m *Mux) handshake(conn *Conn) bool {
	paced := newPacedConn(conn.Conn, m.computing)
	secured := tls.Server(paced, m.TLS())
	err := secured.Handshake()
	paced.finish()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		plain.Conn.Write(useTLS(string(plain.RecordHeader[:])))
	}
	if err != nil {
		m.log.Debug("a TLS handshake failed", "from", conn.RemoteAddr(), "error", err)
		return false
	}
	conn.Conn, conn.Trusted = secured, certs.IsNode(secured.ConnectionState())
	return true
}

// useTLS returns a refusal in the protocol that begins with head.
func useTLS(head string) []byte {
	switch {
	case strings.HasPrefix(PeerPreamble, head):
		return []byte("it uses TLS: start this node with --certs\n")
	case strings.HasPrefix(api.SessionPreamble, head):
		return frame.AppendMessage(nil, &api.Response{Code: api.Code_DENIED, Message: "the cluster needs TLS and a token"})
	}
	return []byte("HTTP/1.0 400 Bad Request\r\n\r\nThis port uses TLS: begin with https://\n")
}

// sniff reads until the bytes so far settle the route, or rule out all.
func (m *Mux) sniff(conn net.Conn) (*route, []byte) {
	var head []byte
	for i := range m.routes {
		r := &m.routes[i]
		for len(head) < len(r.preamble) && strings.HasPrefix(r.preamble, string(head)) {
			more := make([]byte, len(r.preamble)-len(head))
			n, err := conn.Read(more)
			if err != nil {
				return nil, nil
			}
			head = append(head, more[:n]...)
		}
		if strings.HasPrefix(string(head), r.preamble) {
			return r, head
		}
	}
	return nil, nil
}

type routeListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *routeListener) offer(ctx context.Context, conn *Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed:
		conn.Close()
	case <-ctx.Done():
		conn.Close()
	}
}

func (l *routeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *routeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *routeListener) Addr() net.Addr { return l.addr }
