package server

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
)

// unreadyOnceStopping has a node fail its probes from when ctx ends, so that a load balancer sends it no new callers.
func unreadyOnceStopping(ctx context.Context, status func() (*api.NodeStatus, error)) func() (*api.NodeStatus, error) {
	return func() (*api.NodeStatus, error) {
		s, err := status()
		if err == nil && ctx.Err() != nil {
			s.Ready, s.Problems = false, append(s.Problems, "this node is stopping")
		}
		return s, err
	}
}

// delayed returns a context that ends a while after ctx does.
func delayed(ctx context.Context, delay time.Duration) context.Context {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(delay, cancel) })
	return later
}
