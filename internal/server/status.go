package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
)

// statusMaxAge bounds how often outsiders can make the node build its status.
const statusMaxAge = 250 * time.Millisecond

// A statusCache answers questions about the node from any goroutine.
type statusCache struct {
	loop *loop

	mu     sync.Mutex
	status *api.NodeStatus
	taken  time.Time
}

// get returns a recent status, which the caller must not modify.
func (c *statusCache) get(ctx context.Context) (*api.NodeStatus, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) > statusMaxAge {
		status, err := c.loop.status(ctx)
		if err != nil {
			return nil, err
		}
		c.status, c.taken = status, time.Now()
	}
	return c.status, nil
}

func (c *statusCache) isMember(ctx context.Context, addr string) bool {
	status, err := c.get(ctx)
	return err == nil && slices.ContainsFunc(status.Members, func(m *api.MemberStatus) bool { return m.Address == addr })
}
