package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"
)

// HTTP2Preamble is how an HTTP/2 connection without TLS begins.
const HTTP2Preamble = "PRI * "

// openingTimeout is how long a new connection has to say what it is.
const openingTimeout = 10 * time.Second

// A Mux hands each connection on one port to the protocol that its first bytes
// name. The protocol reads those bytes again. Add every route before Serve.
type Mux struct {
	listener net.Listener
	log      *slog.Logger
	routes   []route
}

type route struct {
	preamble string
	handle   func(context.Context, net.Conn)
}

// NewMux returns a Mux that owns listener.
func NewMux(listener net.Listener, log *slog.Logger) *Mux {
	return &Mux{listener: listener, log: log}
}

// Handle gives handle the connections that begin with preamble, each on its own
// goroutine. The first route that matches wins, so the empty preamble goes last.
// A connection is closed when handle returns, or when the Mux stops.
func (m *Mux) Handle(preamble string, handle func(context.Context, net.Conn)) {
	m.routes = append(m.routes, route{preamble, func(ctx context.Context, conn net.Conn) {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		handle(ctx, conn)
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

func (m *Mux) dispatch(ctx context.Context, conn net.Conn) {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(openingTimeout))
	r, head := m.sniff(conn)
	conn.SetReadDeadline(time.Time{})
	if !stop() || r == nil {
		conn.Close()
		return
	}
	r.handle(ctx, &replayConn{Conn: conn, head: head})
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

// A replayConn gives back the bytes that sniff took.
type replayConn struct {
	net.Conn
	head []byte
}

func (c *replayConn) Read(p []byte) (int, error) {
	if len(c.head) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.head)
	c.head = c.head[n:]
	return n, nil
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *replayConn) NetConn() net.Conn { return c.Conn }

type routeListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *routeListener) offer(ctx context.Context, conn net.Conn) {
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
