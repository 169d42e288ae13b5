package poller

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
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
	c := adopt(t, p, accepted, Options{Urgent: true}, newHooks(nil))
	c.Send(message(make([]byte, size)), size)
	p.Write(p.Sent())
	c.Close(io.EOF)
	c.io.Lock()
	defer c.io.Unlock()
	if c.socket.full() {
		t.Errorf("it holds %d bytes that are charged to nobody", len(c.socket.unwritten))
	}
}

func TestARoundStopsReadingOnceCostlyFramesHaveUsedItsTime(t *testing.T) {
	p := start(t)
	p.reading.Lock()
	// Each connection has more than a round's worth of work, so each needs a round of its own.
	rounds := make(chan time.Time, readsPerLook)
	for range readsPerLook {
		client, accepted := socketPair(t)
		_, err := client.Write(frame.Append(nil, message(make([]byte, bytesPerLook)).Encode))
		check(t, err)
		adopt(t, p, accepted, Options{MaxFrame: bytesPerLook}, newHooks(func() {
			time.Sleep(longestRead)
			rounds <- p.reading.began
		}))
	}
	p.reading.Unlock()
	seen := map[time.Time]bool{}
	for range readsPerLook {
		seen[<-rounds] = true
	}
	if len(seen) < readsPerLook {
		t.Errorf("%d connections were read in %d rounds, with no look at the peers in between", readsPerLook, len(seen))
	}
}
