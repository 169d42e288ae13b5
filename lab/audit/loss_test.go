package main

import (
	"testing"
	"time"
)

// The survivor may have been stopped with a hole that it had yet to repair.
func TestAWatcherMayHaveReadThroughAHoleBeforeItsLossWasAccepted(t *testing.T) {
	const acceptedAt = 20 * time.Second
	for _, pass := range []struct {
		at       time.Duration
		to       uint64
		breaches int
	}{{acceptedAt - 1, 99, 0}, {acceptedAt, 99, 1}, {acceptedAt - 1, 100, 1}} {
		c := check(nil)
		c.ops = []op{{Kind: kindWatch, Spans: []span{{Next: 8}}}, {Kind: kindProgress, Got: pass.at, Spans: []span{{Next: pass.to}}}}
		c.checkResyncs(&op{Sent: acceptedAt}, map[uint32][]span{0: {{From: 5, Horizon: 9}, {From: 12, Horizon: 100}}})
		if found := c.findings["D8"]; len(found) != pass.breaches {
			t.Errorf("%+v: D8 found %q", pass, found)
		}
	}
}
