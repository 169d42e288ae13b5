package poller

import (
	"io"
	"sync/atomic"
	"testing"
	"time"
)

func TestWhatTheOtherEndHasNotReadIsReported(t *testing.T) {
	const size = 32 << 20 // More than a socket takes.
	client, accepted := socketPair(t)
	var unread atomic.Int64
	c := adopt(t, start(t), accepted, Options{Unread: func(change int) { unread.Add(int64(change)) }}, newHooks(nil))
	waitUntil := func(what string, holds func() bool) {
		for end := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s, %d bytes are reported", what, unread.Load())
			}
		}
	}
	c.SendNow(message(make([]byte, size)), size)
	waitUntil("with nothing read", func() bool { return unread.Load() > size/2 })
	go io.Copy(io.Discard, client)
	waitUntil("with everything read", func() bool { return unread.Load() == 0 })
}

func TestAClosedConnectionKeepsNoAnswers(t *testing.T) {
	const size = 32 << 20
	_, accepted := socketPair(t)
	p := start(t)
	c := adopt(t, p, accepted, Options{Class: Control}, newHooks(nil))
	c.SendNow(message(make([]byte, size)), size)
	eventually(t, "the socket was full", func() bool { return c.Backlog() == 0 && !c.Drained() })
	c.Close(io.EOF)
	c.io.Lock()
	defer c.io.Unlock()
	if c.socket.full() {
		t.Errorf("it holds %d bytes that are charged to nobody", len(c.socket.unwritten))
	}
}
