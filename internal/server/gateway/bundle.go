package gateway

import (
	"context"
	"sync"

	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/guard"
)

const (
	// bundleBytes bounds a message of WatchPipeline, unless it has only one event. A busy
	// event loop reads one message in a few turns, so this also bounds what it gets in that time.
	bundleBytes = 1 << 20
	// bundleEnds is how many ends of watches may be unsent before no more watches are started.
	bundleEnds = 64
)

// A bundle gathers what the watches of one call have to say, while its sender is busy or waits for its turn.
type bundle struct {
	// filled has a token if there may be parts, and emptied one if there may be room.
	filled, emptied chan struct{}
	// line has a token while some watch waits for room. The others queue for that, so each gets its turn.
	line chan struct{}

	mu     sync.Mutex // guards the rest, and each bundled
	taken  sync.Cond
	closed bool
	parts  []*api.WatchManyResponse_Part
	// number is that of the next message, from 1.
	number      uint64
	bytes, ends int
	// unsent has been charged for charged of those bytes.
	unsent  *guard.Unsent
	charged int
}

// bundled is a watch's place in a bundle: the index of its part in the message of this number.
type bundled struct {
	id, number uint64
	index      int
}

func newBundle(ctx context.Context) *bundle {
	b := &bundle{number: 1, unsent: guard.NewUnsent(ctx), filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1), line: make(chan struct{}, 1)}
	b.taken.L = &b.mu
	return b
}

// add waits until there is room for an event.
func (b *bundle) add(ctx context.Context, w *bundled, event *api.Event, cost int) error {
	if len(b.line) == 0 && b.tryAdd(w, event, cost) {
		return nil
	}
	select {
	case b.line <- struct{}{}:
		defer func() { <-b.line }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !b.tryAdd(w, event, cost) {
		select {
		case <-b.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tryAdd always has room for one event, as a call of Watch has. So a token that is at its limit still gets on.
func (b *bundle) tryAdd(w *bundled, event *api.Event, cost int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes > 0 {
		if b.bytes+cost > bundleBytes || b.unsent.Take(cost) != nil {
			return false
		}
		b.charged += cost
	}
	b.bytes += cost
	part := b.partOf(w)
	part.Events = append(part.Events, event)
	part.Cost += uint32(cost)
	return true
}

// end says why a watch has ended. It doesn't wait.
func (b *bundle) end(w *bundled, why error) {
	failure := status.Convert(toStatus(why))
	b.mu.Lock()
	defer b.mu.Unlock()
	part := b.partOf(w)
	part.Code, part.Message = uint32(failure.Code()), failure.Message()
	b.ends++
}

func (b *bundle) partOf(w *bundled) *api.WatchManyResponse_Part {
	if w.number != b.number {
		w.number, w.index = b.number, len(b.parts)
		b.parts = append(b.parts, &api.WatchManyResponse_Part{Id: w.id})
		if len(b.parts) == 1 {
			signal(b.filled)
		}
	}
	return b.parts[w.index]
}

func (b *bundle) awaitRoomForEnds() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.ends >= bundleEnds && !b.closed {
		b.taken.Wait()
	}
}

// await waits until there is a message, and reports false once the bundle is closed.
func (b *bundle) await() bool {
	<-b.filled
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.closed
}

// take returns all that has gathered. gRPC's own buffers are charged for it next.
func (b *bundle) take() *api.WatchManyResponse {
	b.mu.Lock()
	defer b.mu.Unlock()
	message := &api.WatchManyResponse{Parts: b.parts}
	b.unsent.Give(b.charged)
	b.parts = nil
	b.bytes, b.charged, b.ends = 0, 0, 0
	b.number++
	signal(b.emptied)
	b.taken.Signal()
	return message
}

func (b *bundle) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	signal(b.filled)
	b.taken.Signal()
}
