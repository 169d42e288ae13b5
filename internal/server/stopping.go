package server

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

// problems returns node.World.Problems. From when ctx ends the node fails its probes, so that a load balancer sends it no new callers.
func (c *Config) problems(ctx context.Context) func() []*api.Problem {
	return func() (problems []*api.Problem) {
		if ctx.Err() != nil {
			problems = api.ProblemNotReady.Each(node.Stopping)
		}
		if c.certProblems != nil {
			problems = append(problems, c.certProblems()...)
		}
		return problems
	}
}

// delayed returns a context that ends a while after ctx does.
func delayed(ctx context.Context, delay time.Duration) context.Context {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(delay, cancel) })
	return later
}
