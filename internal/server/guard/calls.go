package guard

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/calls"
)

// This file is what every call of the public service goes through, whatever its protocol: the check
// of its rights, and the charges for the call, its request and its answers. grpc.go and direct.go lead here.

const (
	// blockedAfter is how long a stream's message may wait for its reader before the
	// stream is charged for its buffers.
	blockedAfter = time.Second
	// RequestTimeout is how long a caller may take to send a gRPC or HTTP request.
	RequestTimeout = time.Minute
	// healthCheckTimeout is the same for a health check, which has a few bytes.
	healthCheckTimeout = 2 * time.Second
)

var (
	errTooManyCalls   = exhausted("the token has too many calls under way on this node: wait for some, or call another node")
	errTooManyStreams = exhausted("the token has too many watches on this node: end some, or call another node")
	errTooManyBytes   = exhausted("the token has too many bytes of requests under way on this node: wait for some, or call another node")
	errStreamEvicted  = exhausted("the node ended this stream to make room: its token has too many, or has stopped reading too many")
	errEvicted        = errors.New("the node needs the room for another caller")
)

func exhausted(message string) error { return status.Error(codes.ResourceExhausted, message) }

// Enter is Bearer for a request that came on conn, which it claims for the token.
// conn is nil if the connection didn't come through Listen.
//
// An operator needs metrics and status most when a node is at its limits. So with monitors set,
// a connection for which the token has no room stays a stranger's, and is served.
func (g *Guard) Enter(conn *Conn, header string, monitors bool) (*Pass, error) {
	pass, err := g.Bearer(header)
	if err != nil || conn == nil {
		return pass, err
	}
	if err := conn.Claim(pass.Account, conn.hangUp); err != nil && !monitors {
		return nil, exhausted(err.Error())
	}
	return pass, nil
}

// HoldRequest charges the memory of a request that is about to be served. The error
// has a gRPC code. request is nil if it has yet to be decoded. See Quota.NewReservation for evict.
func (a *Account) HoldRequest(request any, bytes int, evict func()) (release func(), err error) {
	if bytes <= freeBytes {
		return func() {}, nil
	}
	hold := a.newRequestReservation(request, evict)
	if !hold.Take(bytes) {
		return nil, errTooManyBytes
	}
	return hold.Close, nil
}

// PassOf returns the pass of a call, given its context.
func PassOf(ctx context.Context) *Pass { return callOf(ctx).pass }

// A call is what the guard knows of one call. It is in the call's context.
type call struct {
	kind *calls.Call
	// pass is nil for a health check.
	pass *Pass
	// hold counts the call among its account's Calls.
	hold   *Reservation
	cancel context.CancelCauseFunc
	// answers is its gathering, if it has one.
	answers *gathering
	// wire is empty unless the call came by gRPC.
	wire
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// begin charges an account for the call, and returns the call's context.
func (c *call) begin(ctx context.Context, account *Account) (context.Context, error) {
	ctx, c.cancel = context.WithCancelCause(ctx)
	if c.hold = account.acquire(Calls, CallBytes, c.evict); c.hold == nil && c.monitors() {
		c.hold = account.strangers.acquire(Calls, CallBytes, c.evict)
	}
	if c.hold == nil {
		c.cancel(errTooManyCalls)
		return ctx, errTooManyCalls
	}
	return context.WithValue(ctx, callKey{}, c), nil
}

func (c *call) monitors() bool { return c.kind == calls.Of(api.Tideline_Status_FullMethodName) }

func (c *call) answersUse() Use {
	if c.kind != nil && (c.kind.Stream != nil || c.kind == calls.XDS || c.kind.Method == api.Tideline_WatchPipeline_FullMethodName) {
		return Deliveries
	}
	return Answers
}

func (c *call) evict() { c.cancel(errEvicted) }

// Allow fails, with a gRPC code, unless the pass may make this request.
func (p *Pass) Allow(kind *calls.Call, request any) error {
	if p.Revoked() {
		return errRevoked
	}
	if err := kind.Allow(&p.Rights, request); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// admitRequest checks a request's rights, and charges its memory.
func (c *call) admitRequest(request any) (release func(), err error) {
	if err := checkDecoded(request); err != nil {
		return nil, err
	}
	if err := c.pass.Allow(c.kind, request); err != nil {
		return nil, err
	}
	bytes := 0
	if m, ok := request.(generatedMessage); ok {
		bytes = m.SizeVT() + ElementBytes(request)
	}
	return c.pass.HoldRequest(request, bytes, c.evict)
}

// serveUnary admits a request and has it handled. An answer that may be large is gathered.
func (c *call) serveUnary(ctx context.Context, message any, handle func(context.Context, any) (any, error)) (answer any, err error) {
	releaseRequest, err := c.admitRequest(message)
	if err != nil {
		return nil, err
	}
	defer releaseRequest()
	if !c.kind.Large {
		return handle(ctx, message)
	}
	err = Gather(ctx, func(request.Room) (err error) {
		answer, err = handle(ctx, message)
		return err
	})
	return answer, err
}

// becomeWatch counts the call among its account's Watches in place of its Calls, so that
// watches can't shut out renewals.
func (c *call) becomeWatch(account *Account) (release func(), err error) {
	hold := account.acquire(Watches, CallBytes, c.evict)
	if hold == nil {
		return nil, errTooManyStreams
	}
	c.hold.Close()
	return hold.Close, nil
}

// serveStream runs a call with many answers, which ends if its token is revoked.
// handle must send each of them through the outlet.
func (c *call) serveStream(ctx context.Context, handle func(context.Context, *outlet) error) error {
	ctx, cancel := c.pass.Begin(ctx)
	defer cancel()
	out := &outlet{call: c, stalled: c.pass.NewWaitingReservation(c.answersUse(), c.evict), charged: make(chan struct{}, 1)}
	defer out.stalled.Close()

	err := handle(ctx, out)
	switch {
	case err != nil && c.pass.Revoked():
		return errRevoked
	case context.Cause(ctx) == errEvicted:
		return errStreamEvicted
	}
	return err
}

// An outlet sends a stream's answers, one at a time.
type outlet struct {
	call *call
	// stalled holds blockedStreamBytes once an answer has waited for blockedAfter, which timer
	// measures. The timer's function puts a token in charged when it is done.
	stalled *Reservation
	timer   *time.Timer
	charged chan struct{}
}

// send doesn't rely on the context, which ends a moment after the token does.
func (o *outlet) send(answer any, write func(any) error) error {
	if o.call.pass.Revoked() {
		return errRevoked
	}
	if o.timer == nil {
		o.timer = time.AfterFunc(blockedAfter, o.chargeStall)
	} else {
		o.timer.Reset(blockedAfter)
	}
	err := write(answer)
	if !o.timer.Stop() {
		<-o.charged
		o.stalled.Resize(0)
	}
	return err
}

func (o *outlet) chargeStall() {
	if !o.stalled.Take(blockedStreamBytes) {
		o.call.evict()
	}
	o.charged <- struct{}{}
}

// shortened cuts an error's message, which may quote the request, to what a frameMeter allows for.
func shortened(err error) error {
	s, _ := status.FromError(err)
	if len(s.Message()) <= maxErrorBytes {
		return err
	}
	short := s.Proto()
	short.Message = strings.ToValidUTF8(short.Message[:maxErrorBytes], "") + "..."
	if resume := calls.ResumeOf(err); resume != "" {
		return &calls.GapError{Status: status.FromProto(short), Resume: resume}
	}
	return status.ErrorProto(short)
}
