package grpcclient

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A Watcher is one watch, through any number of calls. Only Close is safe for concurrent use.
type Watcher struct {
	client *Client
	// request has the cursor after the last event that the call has yielded.
	request *api.WatchRequest
	life    context.Context
	stop    context.CancelFunc
	// following is set once the watch ends with the context of Next.
	following bool

	// call receives, and is nil while there is none. called is when it was made, and at which node.
	call    func() (*api.Event, error)
	at      *visit
	endCall func()
	called  time.Time
	// marks has what is left to yield of a prefix watch's progress mark.
	marks []client.Event
}

// Watch starts a watch, which lasts until it is closed. ctx covers only the start. The
// watcher owns request.
func (c *Client) Watch(ctx context.Context, request *api.WatchRequest) (*Watcher, error) {
	w := &Watcher{client: c, request: request}
	w.life, w.stop = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, w.stop)()
	for {
		err := w.open()
		if err == nil {
			return w, nil
		}
		if !w.pauseAfter(err) {
			w.Close()
			return nil, err
		}
	}
}

// open resumes the watch at the node that the client is with.
func (w *Watcher) open() error {
	v, err := w.client.awaitVisit(w.life)
	if err != nil {
		return err
	}
	request := &api.WatchRequest{Source: w.request.Source, After: w.request.After}
	w.called, w.at = time.Now(), v
	if !v.plainWatches.Load() {
		f := v.watches().start(request)
		unhook := context.AfterFunc(w.life, f.stop)
		w.call = func() (*api.Event, error) { return f.receive(w.life) }
		w.endCall = func() {
			unhook()
			f.stop()
		}
		return nil
	}
	ctx, cancel := context.WithCancel(v.ctx)
	unhook := context.AfterFunc(w.life, cancel)
	w.endCall = func() {
		unhook()
		cancel()
	}
	call, err := v.service.Watch(ctx, request)
	if err != nil {
		w.endCall()
		return err
	}
	w.call = call.Recv
	return nil
}

// pauseAfter reports whether the watch should be resumed after err, and if so waits a little, unless the client has moved.
func (w *Watcher) pauseAfter(err error) bool {
	if err == client.ErrClosed || !worthRepeating(status.Code(err)) || w.life.Err() != nil {
		return false
	}
	return (w.at != nil && w.at.ctx.Err() != nil) || sleep(w.life, retryPause)
}

// Next waits for the next event. The watch ends with the context of the first Next.
func (w *Watcher) Next(ctx context.Context) (client.Event, error) {
	if !w.following {
		w.following = true
		context.AfterFunc(ctx, w.stop)
	}
	for len(w.marks) == 0 {
		received, err := w.receive()
		if err != nil {
			if !w.pauseAfter(err) {
				return client.Event{}, err
			}
			continue
		}
		w.request.After = received.Cursor
		e := toEvent(received)
		if e.Type < client.Snapshot {
			return e, nil
		}
		e.AsOf = w.called.Add(time.Duration(received.AsOfMs) * time.Millisecond)
		if e.Type != client.Progress {
			return dated(e), nil
		}
		// The checker wants a mark for each shard, and a prefix watch gets one for all.
		shards, err := w.client.config.Cluster.LocateAll(w.Cursor())
		if err != nil {
			return client.Event{}, err
		}
		for _, s := range shards {
			e.Shard, e.Offset = s.Shard, s.Next
			w.marks = append(w.marks, e)
		}
	}
	mark := w.marks[0]
	w.marks = w.marks[1:]
	return dated(mark), nil
}

func (w *Watcher) receive() (*api.Event, error) {
	if w.call == nil {
		if err := w.open(); err != nil {
			return nil, err
		}
	}
	e, err := w.call()
	if err != nil {
		w.endCall()
		w.call = nil
	}
	return e, err
}

// dated gives e its staleness as of now.
func dated(e client.Event) client.Event {
	e.Staleness = min(time.Since(e.AsOf), client.UnknownStaleness)
	return e
}

// Cursor returns where a watch goes on after the events that Next has returned.
func (w *Watcher) Cursor() client.Cursor { return client.Cursor(w.request.After) }

// Close ends the watch.
func (w *Watcher) Close() { w.stop() }
