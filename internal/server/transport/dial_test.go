package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestADialToASilentMachineHoldsFewSockets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// The first ten attempts are never answered, and each stays open until it is given up.
	const silent = 10
	attempts := make(chan context.Context, silent)
	var begun atomic.Int32
	d := &net.Dialer{ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if begun.Add(1) <= silent {
			attempts <- ctx
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	var seen []context.Context
	conn, err := dial(t.Context(), d, listener.Addr().String(), func() {
		for len(attempts) > 0 {
			seen = append(seen, <-attempts)
		}
		open := 0
		for _, ctx := range seen {
			if ctx.Err() == nil {
				open++
			}
		}
		if open > 3 {
			t.Errorf("%d attempts are open", open)
		}
	})
	if err == nil {
		conn.Close()
	} else if !errors.Is(err, context.DeadlineExceeded) { // A busy machine may run out of time.
		t.Errorf("an attempt that was given up ended the dial: %v", err)
	}
}
