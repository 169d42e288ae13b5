package transport

import (
	"container/list"
	"sync"
)

// A turnstile has the tokens with which handshakes compute. Callers give up soon, so in a crowd the
// oldest are about to leave, and serving them in order would serve nobody. So the newest go first,
// after those that the node has already spent work on.
type turnstile struct {
	mu   sync.Mutex
	free int
	// Each line has a chan struct{} for each handshake, the newest first.
	begun, waiting list.List
}

// join returns a channel that is closed once the caller has a token. One that gives up calls leave.
func (t *turnstile) join(begun bool) (turn chan struct{}, leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn, line := make(chan struct{}), &t.waiting
	if begun {
		line = &t.begun
	}
	place := line.PushFront(turn)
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

func (t *turnstile) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.admit()
}

func (t *turnstile) admit() {
	for _, line := range [...]*list.List{&t.begun, &t.waiting} {
		for ; t.free > 0 && line.Len() > 0; t.free-- {
			close(line.Remove(line.Front()).(chan struct{}))
		}
	}
}
