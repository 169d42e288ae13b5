package gateway

import (
	"cmp"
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
	// maxChanges bounds a message, which is held while its watches are admitted one by one.
	maxChanges = 100
)

var (
	errTooManyChanges = status.Errorf(codes.InvalidArgument, "a message may have %d changes", maxChanges)
	errWatchID        = status.Error(codes.InvalidArgument, "another watch of the call has that id")
	// errNoRoomForChanges is no refusal, which would seem to speak for the call's other watches.
	errNoRoomForChanges = status.Error(codes.Unavailable, "the token has too many bytes of requests under way on this node")
)

// A watchPipeline is the watches of one call.
type watchPipeline struct {
	gateway *Gateway
	ctx     context.Context
	end     context.CancelCauseFunc
	out     *bundle

	mu      sync.Mutex
	watches map[uint64]*pipedWatch
}

type pipedWatch struct {
	bundled
	stop   context.CancelFunc
	credit atomic.Int64
	// spent is all the credit that it has used.
	spent atomic.Int64
	// credited signals that credit has risen.
	credited chan struct{}
}

// isEager reports whether the watch has had much, and its caller has room for much more.
func (w *pipedWatch) isEager() bool {
	return w.spent.Load() >= wideWatchBufferBytes && w.credit.Load() >= wideWatchBufferBytes/2
}

// WatchPipeline implements api.TidelineServer.
func (g *Gateway) WatchPipeline(stream api.Tideline_WatchPipelineServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	p := &watchPipeline{gateway: g, ctx: ctx, end: end, out: newBundle(ctx), watches: map[uint64]*pipedWatch{}}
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
		if err := p.applyAll(r); err != nil {
			return err
		}
	}
}

func (p *watchPipeline) applyAll(r *api.WatchManyRequest) error {
	if len(r.Changes) > maxChanges {
		return errTooManyChanges
	}
	release, err := guard.PassOf(p.ctx).HoldRequest(r, r.SizeVT(), func() { p.end(errNoRoomForChanges) })
	if err != nil {
		return errNoRoomForChanges
	}
	defer release()
	for _, change := range r.Changes {
		if err := cmp.Or(p.ctx.Err(), p.apply(change)); err != nil {
			return err
		}
	}
	return nil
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

// start returns once the guard has admitted the watch or refused it, so a caller has no more goroutines than it is
// charged for. It first waits while the caller is behind with reading the ends of others.
func (p *watchPipeline) start(id uint64, r *api.WatchRequest) *pipedWatch {
	p.out.awaitRoomForEnds()
	ctx, stop := context.WithCancel(p.ctx)
	w := &pipedWatch{bundled: bundled{id: id}, stop: stop, credited: make(chan struct{}, 1)}
	p.mu.Lock()
	p.watches[id] = w
	p.mu.Unlock()
	service := admitting{p.gateway, w, make(chan struct{}, 1)}
	go func() {
		p.serve(ctx, service, w, r)
		signal(service.decided)
	}()
	<-service.decided
	return w
}

// admitting signals decided when the guard passes a watch on.
type admitting struct {
	*Gateway
	watch   *pipedWatch
	decided chan struct{}
}

func (a admitting) Watch(r *api.WatchRequest, stream api.Tideline_WatchServer) error {
	signal(a.decided)
	return a.serveWatch(r, stream, a.watch.isEager)
}

func (p *watchPipeline) serve(ctx context.Context, service api.TidelineServer, w *pipedWatch, r *api.WatchRequest) {
	defer w.stop()
	err := guard.PassOf(ctx).Stream(ctx, service, calls.Of(api.Tideline_Watch_FullMethodName), r, func(ctx context.Context, answer any) error {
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
		w.spent.Add(int64(cost))
		return p.out.add(ctx, &w.bundled, event, cost)
	})
	if ctx.Err() == nil { // Otherwise the caller has stopped it, or the call is over.
		p.out.end(&w.bundled, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watches, w.id)
}
