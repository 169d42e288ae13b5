package guard

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/harborline/tideline/internal/access"
)

var (
	errRevoked = status.Error(codes.Unauthenticated, access.ErrWrong.Error())
	errTooMany = status.Error(codes.ResourceExhausted, "the token holds too much open on this node: end some of it, or call another node")
)

// passKey finds a call's pass in its context. Only health checks have none.
type passKey struct{}

// ServerOptions make a gRPC server check the "authorization" metadata of every
// call but the health check. A method that package access doesn't know is for admins.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	if g.open {
		return nil
	}
	return []grpc.ServerOption{grpc.InTapHandle(g.admitCall), grpc.UnaryInterceptor(checkUnary), grpc.StreamInterceptor(checkStream)}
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
		return nil, status.Error(codes.Aborted, err.Error()) // The code for "not done: safe to repeat".
	case text == "":
		return nil, status.Errorf(codes.Unauthenticated, `%v, in the header "Authorization: Bearer TOKEN"`, err)
	default:
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
}

// admitCall runs on a call's headers, so a stranger's request is never even read.
func (g *Guard) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	if info.FullMethodName == healthpb.Health_Check_FullMethodName {
		return ctx, nil
	}
	var header string
	if values := info.Header.Get("authorization"); len(values) > 0 {
		header = values[0]
	}
	pass, err := g.Bearer(header)
	return context.WithValue(ctx, passKey{}, pass), err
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

func checkUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if info.FullMethod == healthpb.Health_Check_FullMethodName {
		return handle(ctx, request)
	}
	pass := ctx.Value(passKey{}).(*Pass)
	if err := pass.Allow(request); err != nil {
		return nil, err
	}
	if !pass.Connections.Take(1) {
		return nil, errTooMany
	}
	defer pass.Connections.Give(1)
	return handle(access.WithCaller(ctx, pass.Serial), request)
}

func checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	pass := stream.Context().Value(passKey{}).(*Pass)
	if !pass.Streams.Take(1) {
		return errTooMany
	}
	defer pass.Streams.Give(1)
	ctx, cancel := pass.Begin(stream.Context())
	defer cancel()

	// Reflection tells no more than the .proto file does, so any token will do.
	public := strings.HasPrefix(info.FullMethod, "/grpc.reflection.")
	err := handle(service, &checkedStream{stream, ctx, pass, public})
	if err != nil && pass.Revoked() {
		return errRevoked
	}
	return err
}

type checkedStream struct {
	grpc.ServerStream
	ctx    context.Context
	pass   *Pass
	public bool
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil || s.public {
		return err
	}
	return s.pass.Allow(request)
}

// SendMsg doesn't rely on the context, which ends a moment after the token does.
func (s *checkedStream) SendMsg(response any) error {
	if s.pass.Revoked() {
		return errRevoked
	}
	return s.ServerStream.SendMsg(response)
}
