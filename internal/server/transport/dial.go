package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

const (
	dialTimeout    = 2 * time.Second
	redialInterval = 100 * time.Millisecond
	// extraAttempts bounds those that a dial keeps open beside its first. A node
	// that has lost touch with many others would otherwise run out of descriptors.
	extraAttempts = 2
)

// dial connects to addr. The kernel waits a second before it repeats a lost SYN,
// and one short timeout would never reach a distant node, so dial overlaps its
// attempts: a new one each redialInterval, until one of them ends. It keeps the first
// and the newest few, and calls slow whenever it adds one.
func dial(ctx context.Context, d *net.Dialer, addr string, slow func()) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()

	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result)
	attempt := func(own context.Context) {
		conn, err := d.DialContext(own, "tcp", addr)
		if err != nil && own.Err() != nil {
			return // It was given up.
		}
		select {
		case first <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}

	again := time.NewTicker(redialInterval)
	defer again.Stop()
	var giveUp []context.CancelFunc
	go attempt(ctx)
	for {
		select {
		case r := <-first:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-again.C:
			slow()
		}
		if len(giveUp) == extraAttempts {
			giveUp[0]()
			giveUp = giveUp[1:]
		}
		own, cancel := context.WithCancel(ctx)
		giveUp = append(giveUp, cancel)
		go attempt(own)
	}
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
