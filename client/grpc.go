package client

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/harborline/tideline/api"
)

// grpcWindow is fixed, as credit already bounds what a node sends. That also spares
// the pings with which gRPC would otherwise measure the link after each message.
const grpcWindow = 4 << 20

// A grpcTransport is one Sessions.Open stream, on a connection of its own.
type grpcTransport struct {
	conn   *grpc.ClientConn
	stream api.Sessions_OpenClient
}

func openGRPC(ctx context.Context, conn net.Conn) (transport, error) {
	// gRPC gets this one connection only. Whether and how to dial again is for the
	// session to decide.
	var used atomic.Bool
	cc, err := grpc.NewClient("passthrough:///tideline",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if used.Swap(true) {
				return nil, net.ErrClosed
			}
			return conn, nil
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(grpcWindow),
		grpc.WithStaticConnWindowSize(grpcWindow),
	)
	if err != nil {
		return nil, err
	}
	stream, err := api.NewSessionsClient(cc).Open(ctx, grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		cc.Close()
		return nil, err
	}
	return &grpcTransport{cc, stream}, nil
}

func (t *grpcTransport) send(r *api.Request) error {
	if err := t.stream.Send(r); !errors.Is(err, io.EOF) {
		return err
	}
	return nil // The stream has ended, and receive will say why.
}

func (t *grpcTransport) receive() (*api.Response, error) { return t.stream.Recv() }
func (t *grpcTransport) close()                          { t.conn.Close() }

// codec is protobuf through the generated methods, which use no reflection.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	b, err := v.(*api.Request).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(b)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	b := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer b.Free()
	return v.(*api.Response).UnmarshalVT(b.ReadOnlyData())
}
