package grpcclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

const (
	// A watch's window doubles between these whenever it has read a whole one within a second.
	firstWatchWindow, largestWatchWindow = 64 << 10, 2 << 20
	// messageChanges is a node's limit.
	messageChanges = 100
)

// A watchCall is the one call of WatchPipeline of a visit.
type watchCall struct {
	wake chan struct{}

	mu      sync.Mutex // guards the rest, and each feed's parts
	lastID  uint64
	feeds   map[uint64]*feed
	changes []*api.WatchManyRequest_Change
	// err is set once the call has ended.
	err error
}

// A feed is one watch of such a call.
type feed struct {
	call  *watchCall
	id    uint64
	wake  chan struct{}
	parts []*api.WatchManyResponse_Part

	// The rest belongs to its reader. It has yet to give back owed, and has read lately since it began to count.
	reading              *api.WatchManyResponse_Part
	window, owed, lately uint32
	countingSince        time.Time
}

// watches returns the visit's call, and makes it if there is none or it has ended.
func (v *visit) watches() *watchCall {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.watchCall == nil || v.watchCall.failure() != nil {
		v.watchCall = &watchCall{wake: make(chan struct{}, 1), feeds: map[uint64]*feed{}}
		go v.watchCall.run(v)
	}
	return v.watchCall
}

func (c *watchCall) failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *watchCall) run(v *visit) {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	call, err := v.service.WatchPipeline(ctx)
	if err == nil {
		go c.sendAll(ctx, call)
		err = c.receiveAll(call)
	}
	if status.Code(err) == codes.Unimplemented {
		v.plainWatches.Store(true)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
	for _, f := range c.feeds {
		signal(f.wake)
	}
}

func (c *watchCall) sendAll(ctx context.Context, call api.Tideline_WatchPipelineClient) {
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		changes := c.changes
		c.changes = nil
		c.mu.Unlock()
		for some := range slices.Chunk(changes, messageChanges) {
			_ = call.Send(&api.WatchManyRequest{Changes: some}) // The receiver learns why it has failed.
		}
	}
}

func (c *watchCall) receiveAll(call api.Tideline_WatchPipelineClient) error {
	for {
		message, err := call.Recv()
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, part := range message.Parts {
			if f := c.feeds[part.Id]; f != nil {
				f.parts = append(f.parts, part)
				signal(f.wake)
			}
		}
		c.mu.Unlock()
	}
}

func (c *watchCall) change(change *api.WatchManyRequest_Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes = append(c.changes, change)
	if change.Stop {
		delete(c.feeds, change.Id)
	}
	signal(c.wake)
}

func (c *watchCall) start(request *api.WatchRequest) *feed {
	c.mu.Lock()
	c.lastID++
	f := &feed{call: c, id: c.lastID, wake: make(chan struct{}, 1), window: firstWatchWindow, countingSince: time.Now()}
	c.feeds[f.id] = f
	c.mu.Unlock()
	c.change(&api.WatchManyRequest_Change{Id: f.id, Start: request, Credit: f.window})
	return f
}

func (f *feed) stop() { f.call.change(&api.WatchManyRequest_Change{Id: f.id, Stop: true}) }

// receive is like Recv on a call of Watch.
func (f *feed) receive(ctx context.Context) (*api.Event, error) {
	for len(f.reading.GetEvents()) == 0 {
		if code := f.reading.GetCode(); code != 0 {
			return nil, status.Error(codes.Code(code), f.reading.Message)
		}
		f.giveBack(f.reading.GetCost())
		var err error
		if f.reading, err = f.take(ctx); err != nil {
			return nil, err
		}
	}
	event := f.reading.Events[0]
	f.reading.Events = f.reading.Events[1:]
	return event, nil
}

func (f *feed) take(ctx context.Context) (*api.WatchManyResponse_Part, error) {
	for {
		f.call.mu.Lock()
		parts, err := f.parts, f.call.err
		if len(parts) > 0 {
			part := parts[0]
			f.parts = slices.Delete(parts, 0, 1)
			f.call.mu.Unlock()
			return part, nil
		}
		f.call.mu.Unlock()
		if err != nil {
			return nil, err
		}
		select {
		case <-f.wake:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (f *feed) giveBack(cost uint32) {
	f.owed += cost
	f.lately += cost
	if f.lately >= f.window {
		if time.Since(f.countingSince) < time.Second && f.window < largestWatchWindow {
			f.owed += f.window
			f.window *= 2
		}
		f.lately, f.countingSince = 0, time.Now()
	}
	if f.owed >= f.window/4 {
		f.call.change(&api.WatchManyRequest_Change{Id: f.id, Credit: f.owed})
		f.owed = 0
	}
}
