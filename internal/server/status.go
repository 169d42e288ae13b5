package server

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
)

// statusMaxAge bounds how often outsiders can make the node build its status.
const statusMaxAge = 250 * time.Millisecond

// A statusCache answers questions about the node from any goroutine.
type statusCache struct {
	// build asks the node, and takes a turn to do so.
	build func() (*api.NodeStatus, error)

	mu     sync.Mutex
	latest *statusResult
}

// A statusResult is shared by all who asked while it was being built or was recent.
type statusResult struct {
	// done is closed once the rest is set.
	done   chan struct{}
	status *api.NodeStatus
	err    error
	taken  time.Time
}

// get returns a recent status, which the caller must not modify.
func (c *statusCache) get(ctx context.Context) (*api.NodeStatus, error) {
	result := c.recent()
	select {
	case <-result.done:
		return result.status, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// recent starts a new result if the last is too old. The result outlives the caller that
// started it, or callers with tiny deadlines could each make the node build one.
func (c *statusCache) recent() *statusResult {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil || c.latest.stale() {
		result := &statusResult{done: make(chan struct{})}
		c.latest = result
		go func() {
			defer close(result.done)
			result.status, result.err = c.build()
			result.taken = time.Now()
		}()
	}
	return c.latest
}

func (r *statusResult) stale() bool {
	select {
	case <-r.done:
		return time.Since(r.taken) > statusMaxAge
	default:
		return false
	}
}
