package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/harborline/tideline/internal/netdial"
)

const (
	dialTimeout    = 2 * time.Second
	redialInterval = 100 * time.Millisecond
)

// dial connects to addr, and calls slow for each 100 ms that this takes.
func dial(ctx context.Context, d *net.Dialer, addr string, slow func()) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return (&netdial.Dialer{Socket: *d, Repeat: true, Slow: slow}).Dial(ctx, addr)
}

// secure returns what to read and write for a connection to addr.
func (c *PeersConfig) secure(conn net.Conn, addr string) net.Conn {
	if c.TLS == nil {
		return conn
	}
	config := c.TLS().Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	return tls.Client(conn, config)
}

// hungUp reports whether err came from the other machine's kernel, to say that
// no process is there. Silence proves no such thing.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNREFUSED) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
