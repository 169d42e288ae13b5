// Package calls is the table of the public service: each call's right, its HTTP route, and
// how to invoke it. Every protocol reads this table, so none can skip a check.
//
//	gRPC, HTTP, DNS --> guard --> gateway
//	(translate)         (rights and budgets)   (the work, and its errors)
//
// To add a call, declare it in api/tideline.proto, give it a row in table.go, and write its
// method in package gateway. It is then served over gRPC and HTTP.
package calls

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

// A Call is one rpc of the public service.
type Call struct {
	// Method is its full name in gRPC.
	Method string
	// Route is like "GET /v1/read", or empty if only gRPC has the call. Names may hold slashes,
	// so a GET has its fields in the query, a POST has them in the body, and neither in the path.
	Route string
	// Large is set for a call that asks every shard, or reads something that may be large. It waits for room, and may
	// be invoked again, so it must need no more room once it has written.
	Large bool

	NewRequest func() proto.Message
	// Allow fails unless the rights cover the request.
	Allow func(rights *access.Rights, request any) error
	// Unary is set if the call has one answer, and Stream if it has one request and many answers.
	Unary  func(context.Context, api.TidelineServer, any) (any, error)
	Stream func(ctx context.Context, s api.TidelineServer, request any, send func(any) error) error
}

var byMethod = func() map[string]*Call {
	index := map[string]*Call{healthpb.Health_Watch_FullMethodName: {Allow: anyToken[any]}, XDS.Method: XDS}
	for _, c := range All {
		index[c.Method] = c
	}
	return index
}()

var unlisted = &Call{Allow: admins[any]}

// Of returns the row of a gRPC method. A method that has none is for the cluster's admins.
func Of(method string) *Call {
	if c := byMethod[method]; c != nil {
		return c
	}
	return unlisted
}

// MightAllow fails if the rights cover no request of this call, whatever it names. Such a request needn't be decoded.
func (c *Call) MightAllow(rights *access.Rights) error {
	overAll := func(prefixes []string) []string { return make([]string, min(len(prefixes), 1)) }
	widened := access.Rights{Read: overAll(rights.Read), Write: overAll(rights.Write), Admin: overAll(rights.Admin), Monitor: rights.Monitor}
	if err := c.Allow(&widened, c.NewRequest()); err != nil {
		return fmt.Errorf("%w, and over any one", err)
	}
	return nil
}

// message is satisfied by a pointer to the generated struct T.
type message[T any] interface {
	*T
	proto.Message
}

// pipeline returns the row of a call with many requests, each of which must pass the rule.
func pipeline[T any, R message[T]](name string, allow rule[R]) *Call {
	return &Call{
		Method:     "/" + api.Tideline_ServiceDesc.ServiceName + "/" + name,
		NewRequest: func() proto.Message { return R(new(T)) },
		Allow:      func(rights *access.Rights, request any) error { return allow(rights, request.(R)) },
	}
}

func unary[T, Answer any, R message[T]](name, route string, method func(service, context.Context, R) (*Answer, error), allow rule[R]) *Call {
	c := pipeline(name, allow)
	c.Route = route
	c.Unary = func(ctx context.Context, s service, request any) (any, error) { return method(s, ctx, request.(R)) }
	return c
}

// streaming returns the row of a call with many answers. HTTP sends them as server-sent events.
func streaming[T, Answer any, R message[T]](name, route string, method func(service, R, grpc.ServerStreamingServer[Answer]) error, allow rule[R]) *Call {
	c := pipeline(name, allow)
	c.Route = route
	c.Stream = func(ctx context.Context, s service, request any, send func(any) error) error {
		return method(s, request.(R), sender[Answer]{ctx: ctx, send: send})
	}
	return c
}

func (c *Call) large() *Call {
	c.Large = true
	return c
}

// A sender has the two methods of a gRPC stream that the gateway may use. The others are gRPC's own.
type sender[Answer any] struct {
	grpc.ServerStream
	ctx  context.Context
	send func(any) error
}

func (s sender[Answer]) Context() context.Context { return s.ctx }
func (s sender[Answer]) Send(a *Answer) error     { return s.send(a) }

// A rule fails unless the rights cover a request.
type rule[R any] func(*access.Rights, R) error

func needs[R any](right access.Right, name func(R) string) rule[R] {
	return func(rights *access.Rights, request R) error { return rights.Need(right, name(request)) }
}

func each[R, Part any](parts func(R) []Part, allow rule[Part]) rule[R] {
	return func(rights *access.Rights, request R) error {
		for _, part := range parts(request) {
			if err := allow(rights, part); err != nil {
				return err
			}
		}
		return nil
	}
}

func anyToken[R any](*access.Rights, R) error          { return nil }
func monitors[R any](rights *access.Rights, _ R) error { return rights.NeedMonitor() }
func admins[R any](rights *access.Rights, _ R) error   { return rights.Need(access.Admin, "") }

// A GapError is the failure of a read that has met missing events. gRPC sends Resume as a
// trailer, and HTTP in the body.
type GapError struct {
	Status *status.Status
	// Resume is the next cursor that can be read.
	Resume string
}

func (e *GapError) Error() string { return e.Status.Err().Error() }

// GRPCStatus gives the error its code.
func (e *GapError) GRPCStatus() *status.Status { return e.Status }

// ResumeOf returns the Resume of a GapError, or "" for any other error.
func ResumeOf(err error) string {
	if gap, ok := errors.AsType[*GapError](err); ok {
		return gap.Resume
	}
	return ""
}
