package guard

import (
	"context"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

// blockedAfter is how long a stream's message may wait for its reader before the
// stream is charged for its buffers.
const blockedAfter = time.Second

var errRevoked = status.Error(codes.Unauthenticated, access.ErrWrong.Error())

// ServerOptions make a gRPC server check the "authorization" metadata of every
// call but the health check, and charge each call to its caller. A method that
// package access doesn't know is for admins.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(connFinder{insecure.NewCredentials()}),
		grpc.ForceServerCodecV2(newCodec()),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.ReadBufferSize(0), // A frameMeter has one.
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.InTapHandle(g.admitCall),
		grpc.UnaryInterceptor(checkUnary),
		grpc.StreamInterceptor(checkStream),
	}
}

// connFinder tells each call which Conn it came on. Any TLS has been set up before
// gRPC gets the connection.
type connFinder struct {
	credentials.TransportCredentials
}

// A connInfo is empty for the node's own connection in memory.
type connInfo struct {
	conn   *Conn
	frames *frameMeter
}

func (connInfo) AuthType() string { return "guard" }

func (connFinder) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := ConnUnder(conn)
	if under == nil {
		return conn, connInfo{}, nil
	}
	frames := newFrameMeter(conn, under)
	return frames, connInfo{under, frames}, nil
}

// Bearer is Admit for the value of an Authorization header. Its errors have gRPC codes.
func (g *Guard) Bearer(header string) (*Pass, error) {
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		text = ""
	}
	switch pass, err := g.Admit(text); {
	case err == nil:
		return pass, nil
	case Passing(err):
		// Aborted would tell the repeat of a stored write that it will never take effect.
		return nil, status.Error(codes.Unavailable, err.Error())
	case text == "":
		return nil, status.Errorf(codes.Unauthenticated, `%v, in the header "Authorization: Bearer TOKEN"`, err)
	default:
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
}

// A call is what the guard knows of one gRPC call. It is in the call's context.
type call struct {
	// pass is nil for a health check, and conn and stream for a call that the node makes itself.
	pass   *Pass
	conn   *Conn
	stream *stream
	// lent is nil unless a translator keeps the call's answer. See KeepAnswer.
	lent *gathering
	// hold counts the call among its account's Calls.
	hold   *Reservation
	cancel context.CancelCauseFunc
	// timeout ends the call unless its request arrives. stopMetering is nil if conn is.
	timeout      *time.Timer
	stopMetering func() int
}

type callKey struct{}

func (c *call) evict() { c.cancel(errEvicted) }

// arrived is called once the whole request has been read.
func (c *call) arrived() {
	c.timeout.Stop()
	if c.conn != nil {
		c.stopMetering()
	}
}

// admitCall runs on a call's headers, so a call is counted before any of its request is
// read, and a stranger's is never read at all, unless it is a health check.
func (g *Guard) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	remote, _ := peer.FromContext(ctx)
	on := remote.AuthInfo.(connInfo)
	c := &call{conn: on.conn}
	account, timeout := g.strangers, healthCheckTimeout
	if info.FullMethodName != healthpb.Health_Check_FullMethodName {
		var header string
		if values := info.Header.Get("authorization"); len(values) > 0 {
			header = values[0]
		}
		pass, err := g.Enter(c.conn, header)
		if err != nil {
			return ctx, err
		}
		c.pass, account, timeout = pass, pass.Account, RequestTimeout
	}

	ctx, c.cancel = context.WithCancelCause(ctx)
	c.hold = account.acquire(Calls, CallBytes, c.evict)
	if c.hold == nil {
		c.cancel(errTooManyCalls)
		return ctx, errTooManyCalls
	}
	c.timeout = time.AfterFunc(timeout, func() { c.cancel(context.DeadlineExceeded) })
	if c.conn != nil {
		c.stopMetering, c.stream = c.conn.ExpectRequest(), on.frames.admitted()
	} else {
		c.lent = g.lentTo(info.Header)
	}
	context.AfterFunc(ctx, func() {
		c.arrived()
		c.hold.Close()
		if c.stream != nil {
			c.stream.end()
		}
	})
	return context.WithValue(ctx, callKey{}, c), nil
}

// Allow is Rights.Call with a gRPC code.
func (p *Pass) Allow(request any) error {
	if p.Revoked() {
		return errRevoked
	}
	if err := p.Call(request); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// admitRequest checks a request's rights, and charges its memory.
func (c *call) admitRequest(request any) (release func(), err error) {
	if err := checkDecoded(request); err != nil {
		return nil, err
	}
	if err := c.pass.Allow(request); err != nil {
		return nil, err
	}
	bytes := 0
	if m, ok := request.(generatedMessage); ok {
		bytes = m.SizeVT() + ElementBytes(request)
	}
	return c.pass.HoldRequest(request, bytes, c.evict)
}

func checkUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	c := ctx.Value(callKey{}).(*call)
	c.arrived()
	defer c.hold.Close() // Before the answer leaves, so that the caller's next call finds the room.
	if c.pass != nil {
		releaseRequest, err := c.admitRequest(request)
		if err != nil {
			return nil, err
		}
		defer releaseRequest()
	}
	response, err := handleUnary(ctx, request, handle)
	if err != nil || c.conn == nil {
		return response, shortened(err)
	}
	return meteredAnswer{message: response, conn: c.conn}, nil
}

// handleUnary gathers the answer of a read, which may be large and can be asked for again.
func handleUnary(ctx context.Context, request any, handle grpc.UnaryHandler) (response any, err error) {
	switch request.(type) {
	case *api.ReadRequest, *api.ReadLastRequest, *api.DiscoverRequest:
		err = Gather(ctx, func(ctx context.Context) (err error) {
			response, err = handle(ctx, request)
			return err
		})
		return response, err
	}
	return handle(ctx, request)
}

func checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	c := stream.Context().Value(callKey{}).(*call)
	public := strings.HasPrefix(info.FullMethod, "/grpc.reflection.")
	// A pipeline stays among the account's Calls, so that watches can't shut out renewals.
	pipeline := info.IsClientStream && !public
	if !pipeline {
		hold := c.pass.acquire(Watches, CallBytes, c.evict)
		if hold == nil {
			return errTooManyStreams
		}
		defer hold.Close()
		c.hold.Close()
	}
	ctx, cancel := c.pass.Begin(stream.Context())
	defer cancel()

	s := &checkedStream{ServerStream: stream, ctx: ctx, call: c, stalled: c.pass.NewWaitingReservation(Answers, c.evict)}
	defer s.stalled.Close()
	// Reflection tells no more than the .proto file does, so any token will do. Its
	// requests keep coming, so they have no timeout, and stay charged as partial.
	s.public = public
	if s.public {
		c.timeout.Stop()
	}

	var checked grpc.ServerStream = s
	if pipeline {
		checked = newPipelineStream(s)
	}

	err := handle(service, checked)
	switch {
	case err != nil && c.pass.Revoked():
		return errRevoked
	case context.Cause(ctx) == errEvicted:
		return errStreamEvicted
	}
	return shortened(err)
}

// shortened cuts an error's message, which may quote the request, to what a frameMeter allows for.
func shortened(err error) error {
	s, _ := status.FromError(err)
	if len(s.Message()) <= maxErrorBytes {
		return err
	}
	short := s.Proto()
	short.Message = strings.ToValidUTF8(short.Message[:maxErrorBytes], "") + "..."
	return status.ErrorProto(short)
}

type checkedStream struct {
	grpc.ServerStream
	ctx    context.Context
	call   *call
	public bool
	// stalled holds blockedStreamBytes while a message can't be sent.
	stalled *Reservation
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil || s.public {
		return err
	}
	s.call.arrived()
	release, err := s.call.admitRequest(request)
	if err == nil {
		context.AfterFunc(s.ctx, release)
	}
	return err
}

// SendMsg doesn't rely on the context, which ends a moment after the token does.
func (s *checkedStream) SendMsg(response any) error {
	if s.call.pass.Revoked() {
		return errRevoked
	}
	if s.call.conn != nil {
		response = meteredAnswer{message: response, conn: s.call.conn, stream: s.call.stream}
	}
	counted := make(chan struct{})
	stall := time.AfterFunc(blockedAfter, func() {
		defer close(counted)
		if !s.stalled.Take(blockedStreamBytes) {
			s.call.evict()
		}
	})
	err := s.ServerStream.SendMsg(response)
	if !stall.Stop() {
		<-counted
		s.stalled.Resize(0)
	}
	return err
}
