package gateway

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

// This file serves WatchPipeline. Each of its watches is a call of Watch that goes through the guard,
// as one over HTTP does, so it has the same rights, charges and errors. Only the way out is shared:
//
//	watch --(its credit)--> bundle --> sender --> caller
//	  ^                                             |
//	  +----------------- receiver <-----------------+

const (
	// eventCost is what an event takes of its watch's credit, besides its size.
	eventCost = 64
	// maxWatchesOfACall bounds those that have yet to be admitted too.
	maxWatchesOfACall = 1 << 16
)

var (
	errTooManyChanges = status.Errorf(codes.InvalidArgument, "a message may have %d changes", api.MaxManyRequests)
	errWatchID        = status.Error(codes.InvalidArgument, "another watch of the call has that id")
	errTooManyWatches = status.Error(codes.ResourceExhausted, "the call has too many watches")
)

// A watchPipeline is the watches of one call.
type watchPipeline struct {
	gateway *Gateway
	ctx     context.Context
	out     *bundle

	mu      sync.Mutex
	watches map[uint64]*pipedWatch
}

type pipedWatch struct {
	bundled
	stop   context.CancelFunc
	credit atomic.Int64
	// credited signals that credit has risen.
	credited chan struct{}
}

// WatchPipeline implements api.TidelineServer.
func (g *Gateway) WatchPipeline(stream api.Tideline_WatchPipelineServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	p := &watchPipeline{gateway: g, ctx: ctx, out: newBundle(ctx), watches: map[uint64]*pipedWatch{}}
	defer context.AfterFunc(g.watching, func() { end(errStopping) })()
	defer context.AfterFunc(ctx, p.out.close)()
	defer p.out.close()
	go func() { end(p.receiveAll(stream.Recv)) }()

	for p.out.await() {
		if err := stream.Send(p.out.take()); err != nil {
			return err
		}
	}
	if why := context.Cause(ctx); why != io.EOF {
		return toStatus(why)
	}
	return nil
}

func (p *watchPipeline) receiveAll(receive func() (*api.WatchManyRequest, error)) error {
	for {
		r, err := receive()
		if err != nil {
			return err
		}
		if len(r.Changes) > api.MaxManyRequests {
			return errTooManyChanges
		}
		for _, change := range r.Changes {
			if err := p.apply(change); err != nil {
				return err
			}
		}
	}
}

func (p *watchPipeline) apply(change *api.WatchManyRequest_Change) error {
	p.mu.Lock()
	w := p.watches[change.Id]
	p.mu.Unlock()
	if change.Start != nil {
		if w != nil {
			return errWatchID
		}
		w = p.start(change.Id, change.Start)
	}
	switch {
	case w == nil:
	case change.Stop:
		w.stop()
	default:
		w.credit.Add(int64(change.Credit))
		signal(w.credited)
	}
	return nil
}

// start returns nil if the watch has ended at once. It waits while the caller is behind with reading the ends of others.
func (p *watchPipeline) start(id uint64, r *api.WatchRequest) *pipedWatch {
	p.out.awaitRoomForEnds()
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &pipedWatch{bundled: bundled{id: id}, credited: make(chan struct{}, 1)}
	if len(p.watches) >= maxWatchesOfACall {
		p.out.end(&w.bundled, errTooManyWatches)
		return nil
	}
	var ctx context.Context
	ctx, w.stop = context.WithCancel(p.ctx)
	p.watches[id] = w
	go p.serve(ctx, w, r)
	return w
}

func (p *watchPipeline) serve(ctx context.Context, w *pipedWatch, r *api.WatchRequest) {
	defer w.stop()
	err := guard.PassOf(ctx).Stream(ctx, p.gateway, calls.Of(api.Tideline_Watch_FullMethodName), r, func(ctx context.Context, answer any) error {
		for w.credit.Load() <= 0 {
			select {
			case <-w.credited:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		event := answer.(*api.Event)
		cost := event.SizeVT() + eventCost
		w.credit.Add(-int64(cost))
		return p.out.add(ctx, &w.bundled, event, cost)
	})
	if ctx.Err() == nil { // Otherwise the caller has stopped it, or the call is over.
		p.out.end(&w.bundled, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watches, w.id)
}
