package bucket

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// A Pace waits until some bytes may be sent, and returns how many: at least one, and at most so many.
type Pace func(most int) int

const (
	// Writes under freeBytes wait for nothing, so that reads and listings pass the uploads.
	freeBytes = 4 << 10
	// pacedBytes is the most that a connection asks for at a time.
	pacedBytes = 256 << 10
)

// A pacer holds what is sent to a bucket to a Pace. An object of many megabytes would otherwise fill the node's link.
type pacer struct {
	pace Pace
	// waited is the time that all connections have spent in pace.
	waited atomic.Int64
}

func (p *pacer) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := dialBucket(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &pacedConn{Conn: conn, pacer: p}, nil
}

// withTimeout doesn't count the waits for the pace, or an upload that had given way would be thrown away.
func (p *pacer) withTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	waited := p.waited.Load()
	go func() {
		for left := timeout; left > 0; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(left):
			}
			now := p.waited.Load()
			left = min(time.Duration(now-waited), timeout)
			waited = now
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

type pacedConn struct {
	net.Conn
	pacer *pacer
	// allowed is what has been granted and not yet written. Only one goroutine writes at a time.
	allowed int
}

func (c *pacedConn) Write(b []byte) (written int, err error) {
	if len(b) < freeBytes {
		return c.Conn.Write(b)
	}
	for written < len(b) && err == nil {
		if c.allowed == 0 {
			began := time.Now()
			c.allowed = c.pacer.pace(pacedBytes)
			c.pacer.waited.Add(int64(time.Since(began)))
		}
		var n int
		n, err = c.Conn.Write(b[written:min(written+c.allowed, len(b))])
		written += n
		c.allowed -= n
	}
	return written, err
}
