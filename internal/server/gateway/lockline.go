package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/guard"
)

// This file has a token's calls at one lock share their look-ups and their watch.
// If each fetched the queue for itself, a crowd would cost its square.

const (
	// contenderBytes is about what a watch holds for each contender, beside its value.
	contenderBytes = 1 << 10
	// restPerContender is the pause after each copy of a queue, so that copying a long one takes a small part of a core.
	restPerContender = 20 * time.Microsecond
)

var errQueueTooLong = status.Error(codes.ResourceExhausted, "the token's watches have no room for this lock's queue on this node: end some, or call another node")

// lockLines has a tenant's lines by lock, each for as long as a call is in it. The zero value is ready to use.
type lockLines struct {
	mu    sync.Mutex
	lines map[string]*lockLine
}

// A lockLine is what the calls at one lock share.
type lockLine struct {
	client  *client.Client
	account *guard.Account
	lock    string
	life    context.Context
	end     context.CancelFunc
	calls   int // guarded by lockLines.mu

	// looking is held for each look-up, and the rest after it.
	looking chan struct{}

	mu sync.Mutex // guards the rest
	// next is the look-up that has yet to begin, or nil.
	next     *queueLookup
	watching bool
	// first is the holder's token as the watch last saw it, and passed is closed when that changes.
	first  uint64
	passed chan struct{}
}

type queueLookup struct {
	done   chan struct{}
	places []lockPlace // by token
	err    error
}

// A lockPlace is one contender's. The zero value is none.
type lockPlace struct {
	token uint64
	ttl   time.Duration
	first bool
}

func (ls *lockLines) enter(c *client.Client, account *guard.Account, lock string) (l *lockLine, leave func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.lines == nil {
		ls.lines = map[string]*lockLine{}
	}
	if l = ls.lines[lock]; l == nil {
		l = &lockLine{client: c, account: account, lock: lock, looking: make(chan struct{}, 1), passed: make(chan struct{})}
		l.life, l.end = context.WithCancel(context.Background())
		ls.lines[lock] = l
	}
	l.calls++
	return l, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if l.calls--; l.calls == 0 {
			l.end()
			delete(ls.lines, lock)
		}
	}
}

// find returns a token's place. It is linearizable, since it shares only a look-up that has yet to begin.
func (l *lockLine) find(ctx context.Context, token uint64, patience time.Duration) (lockPlace, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	l.mu.Lock()
	if l.next == nil {
		l.next = &queueLookup{done: make(chan struct{})}
		go l.lookUp(l.next)
	}
	lookup := l.next
	l.mu.Unlock()
	select {
	case <-lookup.done:
	case <-ctx.Done():
		return lockPlace{}, ctx.Err()
	}
	i, found := slices.BinarySearchFunc(lookup.places, token, func(p lockPlace, token uint64) int { return cmp.Compare(p.token, token) })
	if !found {
		return lockPlace{}, lookup.err
	}
	return lockPlace{token, lookup.places[i].ttl, i == 0}, nil
}

func (l *lockLine) lookUp(lookup *queueLookup) {
	l.looking <- struct{}{}
	defer func() { <-l.looking }()
	l.mu.Lock()
	l.next = nil
	l.mu.Unlock()
	listing, err := l.client.Discover(l.life, api.QueueOf(l.lock), client.DiscoverOptions{IncludeUnheard: true})
	for _, in := range listing.Instances {
		lookup.places = append(lookup.places, lockPlace{token: in.Incarnation, ttl: in.TTL})
	}
	slices.SortFunc(lookup.places, func(a, b lockPlace) int { return cmp.Compare(a.token, b.token) })
	lookup.err = err
	close(lookup.done)
	l.rest(len(lookup.places))
}

func (l *lockLine) rest(contenders int) {
	select {
	case <-time.After(time.Duration(contenders) * restPerContender):
	case <-l.life.Done():
	}
}

// awaitTurn reports whether the watch shows nobody before a token, by the time that ctx ends.
// The watch may be older than the call, so this only says when to look again.
func (l *lockLine) awaitTurn(ctx context.Context, token uint64) bool {
	for {
		l.mu.Lock()
		if !l.watching {
			l.watching = true
			go l.watch()
		}
		first, passed := l.first, l.passed
		l.mu.Unlock()
		if first >= token {
			return true
		}
		select {
		case <-passed:
		case <-ctx.Done():
			return false
		}
	}
}

// watch follows the holder. If it fails, calls wait out their time, and the next starts it again.
func (l *lockLine) watch() {
	_ = watchQueue(l.life, l.client, l.account, l.lock, func(state client.LockState) error {
		l.mu.Lock()
		if len(state.Queue) > 0 && state.Queue[0].Token != l.first {
			close(l.passed)
			l.first, l.passed = state.Queue[0].Token, make(chan struct{})
		}
		l.mu.Unlock()
		l.rest(len(state.Queue))
		return nil
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching, l.first = false, 0
}

// watchQueue gives use each state of a lock, and charges an account for the watch's copy of the queue. It ends only with an error.
func watchQueue(ctx context.Context, c *client.Client, account *guard.Account, lock string, use func(client.LockState) error) (failure error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hold := account.NewReservation(guard.Watches, func() { cancel(errQueueTooLong) })
	defer hold.Close()
	c.WatchLockState(ctx, lock)(func(state client.LockState, err error) bool {
		bytes := 0
		for _, h := range state.Queue {
			bytes += contenderBytes + 2*len(h.Value) // The view has one copy, and a message on its way another.
		}
		switch {
		case context.Cause(ctx) == errQueueTooLong, err == nil && !hold.Resize(bytes):
			failure = errQueueTooLong
		case err != nil:
			failure = err
		default:
			failure = use(state)
		}
		return failure == nil
	})
	return failure
}
