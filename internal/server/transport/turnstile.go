package transport

import (
	"container/list"
	"sync"
	"time"
)

// A turnstile has the tokens with which handshakes compute. Callers give up soon, so in a crowd the
// oldest are about to leave, and serving them in order would serve nobody. So the newest go first,
// after those that the node has already spent work on. Those from an address that floods go after all others.
type turnstile struct {
	mu   sync.Mutex
	free int
	// Each line has a waiter for each handshake, the newest first.
	lines [ranks]list.List

	sources sources
}

type waiter struct {
	turn  chan struct{}
	since time.Time
}

// A rank names a line. They are served in this order.
type rank int

const (
	// begun is the handshakes that the node has answered.
	begun rank = iota
	// fresh is the first of a line for each class of address.
	fresh
	// dragging is those that have had usualTurns. Sent a byte at a time, they could keep any line full.
	dragging = fresh + heats
	ranks    = dragging + 1
)

// usualTurns is more than a handshake needs, unless it comes in small pieces.
const usualTurns = 16

// join returns a channel that is closed once the caller has a token. One that gives up calls leave.
func (t *turnstile) join(r rank) (turn chan struct{}, leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn, line := make(chan struct{}), &t.lines[r]
	place := line.PushFront(waiter{turn, time.Now()})
	t.admit()
	return turn, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		select {
		case <-turn:
			t.free++
			t.admit()
		default:
			line.Remove(place)
		}
	}
}

// lag returns the longest that a handshake has been waiting. Those that drag have only themselves to blame.
func (t *turnstile) lag() (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for r := range dragging {
		if oldest := t.lines[r].Back(); oldest != nil {
			longest = max(longest, time.Since(oldest.Value.(waiter).since))
		}
	}
	return longest
}

func (t *turnstile) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.admit()
}

func (t *turnstile) admit() {
	for r := range ranks {
		for line := &t.lines[r]; t.free > 0 && line.Len() > 0; t.free-- {
			close(line.Remove(line.Front()).(waiter).turn)
		}
	}
}
