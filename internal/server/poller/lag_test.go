package poller

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
)

// A slowReader takes longer over frames than their sender does.
type slowReader struct{ stuck }

func (slowReader) Frame([]byte) error {
	time.Sleep(time.Millisecond)
	return nil
}

func TestAConnectionThatNeverRunsDryIsLagOnlyForItsPayer(t *testing.T) {
	const payer, behind = 7, 40 * time.Millisecond
	p := start(t)
	client, accepted := socketPair(t)
	c := adopt(t, p, accepted, Options{MaxFrame: 1 << 20, Renewals: true, Payer: payer}, slowReader{})
	c.Control(func(fd int) { check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<20)) })
	burst := bytes.Repeat(frame.Append(nil, message(make([]byte, 16<<10)).Encode), 64)
	go func() {
		for err := error(nil); err == nil; {
			_, err = client.Write(burst)
		}
	}()
	await := func(what string, holds func(lags map[access.Tenant]time.Duration) bool) {
		for end := time.Now().Add(30 * time.Second); !holds(p.RenewalLags()); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s: the lags are %v", what, p.RenewalLags())
			}
		}
	}
	await("in the flood", func(lags map[access.Tenant]time.Duration) bool {
		return lags[payer] > behind && lags[0] < lags[payer]/2
	})
	client.Close()
	await("after it", func(lags map[access.Tenant]time.Duration) bool { return lags[payer] == 0 })
}

// A read that fills its buffer looks like one that has left something, and no further read comes.
func TestAConnectionThatFallsSilentAfterAFullReadIsNoLag(t *testing.T) {
	const payer = 7
	p, resume := startHeld(t, func() {})
	client, accepted := socketPair(t)
	reader := stuck{make(chan struct{}), make(chan struct{})}
	c := adopt(t, p, accepted, Options{MaxFrame: 1 << 20, Renewals: true, Payer: payer}, reader)
	c.Control(func(fd int) { check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<20)) })
	header := len(frame.Append(nil, message(nil).Encode))
	go client.Write(frame.Append(nil, message(make([]byte, inputBytes-header)).Encode))
	time.Sleep(moment) // So that one read gets all of it.
	resume()

	<-reader.entered
	time.Sleep(socketSlice) // So that it is the round's last.
	close(reader.release)
	time.Sleep(moment)
	for end := time.Now().Add(10 * time.Second); p.RenewalLags()[payer] > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the lags are %v", p.RenewalLags())
		}
	}
}
