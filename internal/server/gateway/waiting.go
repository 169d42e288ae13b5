package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

// A watch may wait in several lines before its first event: for its start to be found, for its token's pace
// of new subscriptions, for a snapshot, or for room. A caller that took that for silence would call
// again, and so lose its place and throw away what had been done for it.

// longestWaiting is when the pulse ends, in case the watch is stuck for a reason that another node would not have.
const longestWaiting = time.Minute

// A waitingPulse sends WAITING until the watch has its next event. Its zero value sends nothing.
type waitingPulse struct {
	// mu is held during a send, so that none overlaps the watch's own.
	mu    sync.Mutex
	timer *time.Timer
	// running is used only by the watch's goroutine.
	running bool
}

// start begins the pulse, unless it runs already. It skips a beat whenever hopeless says that another node may do better.
func (p *waitingPulse) start(hopeless func() bool, send func(*api.Event) error) {
	if p.running {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = true
	end := time.Now().Add(longestWaiting)
	var timer *time.Timer
	timer = time.AfterFunc(api.ProgressInterval, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.timer != timer || time.Now().After(end) {
			return
		}
		if hopeless() || send(&api.Event{Type: api.Event_WAITING}) == nil {
			timer.Reset(api.ProgressInterval)
		}
	})
	p.timer = timer
}

// stop returns once no more will be sent.
func (p *waitingPulse) stop() {
	if !p.running {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer.Stop()
	p.timer, p.running = nil, false
}

// isBeyond reports whether the node can get none of a watch's shards served.
func isBeyond(r *api.WatchRequest, shards int, reach node.Reach) bool {
	switch source := r.Source.(type) {
	case *api.WatchRequest_Stream:
		return slices.Contains(reach.Beyond, api.ShardOf(source.Stream, shards))
	case *api.WatchRequest_Service:
		return slices.Contains(reach.Beyond, api.ShardOf(source.Service, shards))
	case *api.WatchRequest_Shard:
		return slices.Contains(reach.Beyond, source.Shard)
	}
	return len(reach.Beyond) == shards
}
