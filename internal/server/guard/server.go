package guard

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// A Server is a gRPC server that checks the "authorization" metadata of every call but the health check, and
// charges each call to its caller. A method that package calls doesn't know is for admins.
//
// The guard reads every request itself. gRPC would inflate one without knowing whose it is, or whether its call has ended.
type Server struct{ *grpc.Server }

// NewServer returns a server for a listener that came from Listen.
func (g *Guard) NewServer(options ...grpc.ServerOption) Server {
	return Server{grpc.NewServer(append(options,
		grpc.Creds(connFinder{insecure.NewCredentials()}),
		grpc.ForceServerCodecV2(newCodec()),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.ReadBufferSize(0), // A frameMeter has one.
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.InTapHandle(g.admitCall),
		grpc.UnaryInterceptor(g.checkUnary),
		grpc.StreamInterceptor(g.checkStream),
	)...)}
}

// RegisterService implements grpc.ServiceRegistrar. A unary call's request is read before any interceptor runs, so it replaces that step.
func (s Server) RegisterService(description *grpc.ServiceDesc, service any) {
	guarded := *description
	guarded.Methods = slices.Clone(description.Methods)
	for i, method := range description.Methods {
		guarded.Methods[i].Handler = func(service any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(request any) error { return receiveUnary(ctx, request) }, intercept)
		}
	}
	s.Server.RegisterService(&guarded, service)
}
