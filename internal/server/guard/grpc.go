package guard

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/calls"
)

var (
	errRevoked      = status.Error(codes.Unauthenticated, access.ErrWrong.Error())
	errOtherCluster = status.Error(codes.Unavailable, "the node is not in the cluster that this client began with: check the addresses, or restart the client once a restore has ended")
)

// connFinder tells each call which Conn it came on. Any TLS has been set up before
// gRPC gets the connection.
type connFinder struct {
	credentials.TransportCredentials
}

type connInfo struct {
	conn   *Conn
	frames *frameMeter
}

func (connInfo) AuthType() string { return "guard" }

func (connFinder) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := ConnUnder(conn)
	if under == nil {
		return nil, nil, errors.New("the connection didn't come through the guard's listener")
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

// wire is the part of a call that only gRPC has.
type wire struct {
	conn   *Conn
	stream *stream
	// payer is the account of the call's headers, which is the strangers' if they have no token.
	payer *Account
	// timeout ends the call unless its request arrives.
	timeout      *time.Timer
	stopMetering func() int
	// history is the one that the caller has named, or has been told.
	history uint64
}

// arrived is called once the whole request has been read.
func (w *wire) arrived() {
	w.timeout.Stop()
	w.stopMetering()
}

// admitCall runs on a call's headers, so a call is counted before any of its request is
// read, and a stranger's is never read at all, unless it is a health check, or of xDS and may have a token in it.
func (g *Guard) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	// This comes first, since a node knows nothing of another cluster's tokens.
	if wanted := info.Header.Get(api.ClusterHeader); len(wanted) > 0 && wanted[0] != api.ClusterName(g.Cluster()) {
		return ctx, errOtherCluster
	}
	history, err := g.AdmitHistory(strings.Join(info.Header[api.HistoryHeader], ","))
	if err != nil {
		return ctx, err
	}
	remote, _ := peer.FromContext(ctx)
	on := remote.AuthInfo.(connInfo)
	c := &call{kind: calls.Of(info.FullMethodName)}
	account, timeout := g.strangers, healthCheckTimeout
	if info.FullMethodName != healthpb.Health_Check_FullMethodName {
		var header string
		if values := info.Header.Get("authorization"); len(values) > 0 {
			header = values[0]
		}
		pass, err := g.Enter(on.conn, header, c.monitors())
		if err == nil {
			c.pass, account, timeout = pass, pass.Account, RequestTimeout
		} else if info.FullMethodName != healthpb.Health_Watch_FullMethodName && (c.kind != calls.XDS || header != "") {
			c.sendElsewhere(on.conn, err)
			return ctx, err
		}
	}

	ctx, err = c.begin(ctx, account)
	if err != nil {
		return ctx, err
	}
	c.wire = wire{
		conn: on.conn, stream: on.frames.admitted(), payer: account, stopMetering: on.conn.ExpectRequest(), history: history,
		timeout: time.AfterFunc(timeout, func() { c.cancel(context.DeadlineExceeded) }),
	}
	context.AfterFunc(ctx, func() {
		c.arrived()
		c.hold.Close()
		if c.stream != nil {
			c.stream.end(c.answersUse())
		}
	})
	return ctx, nil
}

func (g *Guard) checkUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (answer any, err error) {
	c := callOf(ctx)
	c.arrived()
	answerPlainly(ctx)
	defer c.hold.Close() // Before the answer leaves, so that the caller's next call finds the room.
	if c.pass != nil {
		answer, err = c.serveUnary(ctx, request, handle)
	} else {
		answer, err = handle(ctx, request)
	}
	if err != nil {
		return nil, toWire(ctx, err)
	}
	if c.pass != nil { // Not on a failure, which a stock client no longer repeats once it has had a header.
		g.tellHistory(ctx, c)
	}
	return meteredAnswer{message: answer, conn: c.conn}, nil
}

// tellHistory sets the header of a call's first answer.
func (g *Guard) tellHistory(ctx context.Context, c *call) {
	var name string
	name, c.history = g.historyAfter(c.history)
	if name != "" {
		_ = grpc.SetHeader(ctx, metadata.Pairs(api.HistoryHeader, name)) // Fails only if the call is over.
	}
}

func (g *Guard) checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
	c := callOf(stream.Context())
	defer func() { c.sendElsewhere(c.conn, err) }()
	answerPlainly(stream.Context())
	reader, err := readerOf(stream.Context())
	if err != nil {
		return err
	}
	s := &checkedStream{ServerStream: stream, reader: reader, guard: g, call: c}
	if c.pass == nil { // It watches the node's health, which takes no right, or has yet to show its token.
		if c.pass = newPass(access.Rights{}, g.strangers); c.kind == calls.XDS {
			if s.first, err = g.admitByFirstRequest(s); err != nil {
				return toWire(stream.Context(), err)
			}
		}
	}
	// Reflection tells no more than the .proto file does, so any token will do. Its
	// requests keep coming, so they have no timeout, and stay charged as partial.
	public := strings.HasPrefix(info.FullMethod, "/grpc.reflection.")
	if public {
		c.timeout.Stop()
	}
	pipeline := info.IsClientStream && !public
	if !pipeline || c.kind == calls.XDS {
		release, err := c.becomeWatch(c.pass.Account)
		if err != nil {
			return err
		}
		defer release()
	}
	return toWire(stream.Context(), c.serveStream(stream.Context(), func(ctx context.Context, out *outlet) error {
		s.ctx, s.public, s.pipeline, s.out = ctx, public, pipeline, out
		if pipeline {
			return handle(service, newPipelineStream(s))
		}
		return handle(service, s)
	}))
}

// answerPlainly keeps gRPC from compressing answers as the request was, since it would then hold a copy that no meteredAnswer counts.
func answerPlainly(ctx context.Context) {
	_ = grpc.SetSendCompressor(ctx, "identity") // Fails only if the call is over.
}

// toWire returns the error with which a gRPC call ends, and sets its trailer.
func toWire(ctx context.Context, err error) error {
	if resume := calls.ResumeOf(err); resume != "" {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(api.ResumeTrailer, resume)) // Fails only if the call is over.
	}
	return withinTrailers(shortened(err))
}

// MaxDetailBytes bounds what a conflict quotes. That travels in a trailer, and stock gRPC clients refuse 8 KiB of those.
const MaxDetailBytes = 4 << 10

// withinTrailers leaves a larger registration out of a conflict. HTTP has room for it.
func withinTrailers(err error) error {
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if conflict, ok := detail.(*api.Conflict); ok && conflict.Registration.SizeVT() > MaxDetailBytes {
			conflict.Registration = nil
			if smaller, failure := status.New(s.Code(), s.Message()).WithDetails(conflict); failure == nil {
				return smaller.Err()
			}
		}
	}
	return err
}

type checkedStream struct {
	grpc.ServerStream
	reader messageReader
	ctx    context.Context
	call   *call
	public bool
	out    *outlet
	guard  *Guard
	// pipeline is set if requests keep coming, and answered once the header has been set.
	pipeline, answered bool
	// first is a request that was read for its token, and that the handler has yet to get.
	first *calls.XDSRequest
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) RecvMsg(request any) error {
	if s.public {
		return s.receive(request)
	}
	if err := s.receive(request); err == io.EOF {
		return errNoRequest
	} else if err != nil {
		return err
	}
	defer s.call.arrived()
	release, err := s.call.admitRequest(request)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, release)
	return awaitEnd(s.reader)
}

func (s *checkedStream) SendMsg(answer any) error {
	if !s.answered {
		s.answered = true
		s.guard.tellHistory(s.ctx, s.call)
	} else if s.pipeline && s.guard.LaterHistory(s.call.history) != "" { // It can't have a second header.
		return errHistoryChanged
	}
	return s.out.send(meteredAnswer{message: answer, conn: s.call.conn, stream: s.call.stream, delivery: s.call.answersUse() == Deliveries}, s.ServerStream.SendMsg)
}
