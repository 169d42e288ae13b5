package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// A mutedConn hands over no answer while its mutex is locked.
type mutedConn struct {
	net.Conn
	mute *sync.RWMutex
}

func (c mutedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mute.RLock()
	defer c.mute.RUnlock()
	return n, err
}

func mutedBy(mute *sync.RWMutex, timeout time.Duration) client.Config {
	return client.Config{Timeout: timeout, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return mutedConn{conn, mute}, nil
	}}
}

func TestALockThatIsGivenUpUnansweredReturnsAndLeavesTheQueue(t *testing.T) {
	t.Parallel()
	var mute sync.RWMutex
	ctx, other := connect(t, client.Config{})
	_, c := connect(t, mutedBy(&mute, time.Hour))
	name := newName()
	must(0, must(c.Lock(ctx, name, client.LockOptions{})).Unlock(ctx))

	mute.Lock()
	impatient, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err := c.Lock(impatient, name, client.LockOptions{TTL: time.Hour})
	if mute.Unlock(); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it got %v", err)
	}
	if _, err := other.Lock(ctx, name, client.LockOptions{}); err != nil {
		t.Errorf("the next in line got %v", err)
	}
}

func TestALockWaitsThroughAnOutageThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	var mute sync.RWMutex
	mute.Lock()
	_, c := connect(t, mutedBy(&mute, time.Second))
	time.AfterFunc(1500*time.Millisecond, mute.Unlock)
	if _, err := c.Lock(t.Context(), newName(), client.LockOptions{}); err != nil {
		t.Error(err)
	}
}

func TestNextYieldsNoBacklogOnceItsContextHasEnded(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	w := must(c.WatchService(ctx, newName(), client.WatchOptions{})) // Its snapshot has arrived.
	defer w.Close()
	ended, cancel := context.WithCancel(ctx)
	cancel()
	if e, err := w.Next(ended); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, %v", e.Type, err)
	}
	if e := must(w.Next(ctx)); e.Type != client.Snapshot {
		t.Errorf("it went on with a %v", e.Type)
	}
}
