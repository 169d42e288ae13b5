package guard

import (
	"context"
	"fmt"
	"runtime/debug"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

// This file is how a protocol other than gRPC calls the public service. All its errors have gRPC codes.

// Call makes a unary call for the holder of the pass. If that succeeds, use is given the
// answer, whose memory stays charged until use returns.
func (p *Pass) Call(ctx context.Context, service api.TidelineServer, kind *calls.Call, request any, use func(answer any)) error {
	return p.direct(ctx, kind, func(ctx context.Context, c *call) error {
		answer, err := c.serveUnary(ctx, request, func(ctx context.Context, request any) (any, error) {
			return kind.Unary(ctx, service, request)
		})
		if err == nil {
			use(answer)
		}
		return err
	})
}

// Stream is Call for a call with many answers. send must return soon after its context has ended.
func (p *Pass) Stream(ctx context.Context, service api.TidelineServer, kind *calls.Call, request any, send func(context.Context, any) error) error {
	return p.direct(ctx, kind, func(ctx context.Context, c *call) error {
		release, err := c.becomeWatch(p.Account)
		if err != nil {
			return err
		}
		defer release()
		return c.serveStream(ctx, func(ctx context.Context, out *outlet) error {
			releaseRequest, err := c.admitRequest(request)
			if err != nil {
				return err
			}
			defer releaseRequest()
			write := func(answer any) error { return send(ctx, answer) }
			return kind.Stream(ctx, service, request, func(answer any) error { return out.send(answer, write) })
		})
	})
}

func (p *Pass) direct(ctx context.Context, kind *calls.Call, serve func(context.Context, *call) error) error {
	defer crashOnPanic()
	c := &call{kind: kind, pass: p}
	ctx, err := c.begin(ctx, p.Account)
	if err != nil {
		return err
	}
	defer c.end()
	return shortened(serve(ctx, c))
}

// end gives back the call's room before it returns. HTTP next charges the answer as
// unread, and would lose its connection if a large one still counted here too.
func (c *call) end() {
	if c.answers != nil {
		c.answers.hold.Close()
	}
	c.hold.Close()
	c.cancel(nil)
}

// crashOnPanic keeps net/http from recovering a panic of the service. The node would otherwise go
// on with a token's client locked or half changed, and all of that token's calls would hang.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		report := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go panic(report)
		select {}
	}
}
