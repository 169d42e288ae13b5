package cli

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/netdial"
)

// headerPatience is how long a node's advertised address gets to show that it leads to the cluster.
const headerPatience = 3 * time.Second

// nextPart returns the parts of a backup, one at a time.
type nextPart = func() (*api.BackupPart, error)

// backupParts begins a backup of the cluster that the command's client is connected to.
//
// A node makes it fastest, since it is near the others. But from behind a tunnel or a load
// balancer, the address that it advertises may lead nowhere, or to another cluster. The
// client's own session then makes the backup, as it does for a node's certificate, which
// only a session takes.
func backupParts(ctx context.Context, in invocation, cluster uint64, node string) (next nextPart, stop func()) {
	if in.config.TLS == nil || in.config.Token != "" {
		if next, stop, ok := partsFromNode(ctx, in, cluster, node); ok {
			return next, stop
		}
	}
	return partsFromClient(ctx, in)
}

// partsFromNode fails unless the node at an address begins a backup of this cluster.
func partsFromNode(ctx context.Context, in invocation, cluster uint64, node string) (next nextPart, stop func(), ok bool) {
	conn, err := dialGateway(in, node)
	if err != nil {
		return nil, nil, false
	}
	hangUp := func() { conn.Close() }
	impatience := time.AfterFunc(headerPatience, hangUp)

	asCaller := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+in.config.Token)
	stream, err := api.NewTidelineClient(conn).Backup(asCaller, &api.BackupRequest{Format: api.BackupFormat}, grpc.MaxCallRecvMsgSize(backup.MaxPartBytes))
	var header *api.BackupPart
	if err == nil {
		header, err = stream.Recv()
	}
	if inTime := impatience.Stop(); !inTime || err != nil || header.GetHeader().GetCluster() != cluster {
		hangUp()
		return nil, nil, false
	}
	return func() (*api.BackupPart, error) {
		if first := header; first != nil {
			header = nil
			return first, nil
		}
		return stream.Recv()
	}, hangUp, true
}

// partsFromClient makes the backup in this process.
func partsFromClient(ctx context.Context, in invocation) (next nextPart, stop func()) {
	var failure error
	pull, stop := iter.Pull(func(yield func(*api.BackupPart) bool) {
		failure = backup.Take(ctx, in.client, func(part *api.BackupPart) error {
			if !yield(part) {
				return context.Canceled
			}
			return nil
		})
	})
	return func() (*api.BackupPart, error) {
		part, _ := pull()
		return part, failure
	}, stop
}

// dialGateway connects to the public service of a node.
func dialGateway(in invocation, node string) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if in.config.TLS != nil {
		transport = credentials.NewTLS(in.config.TLS())
	}
	return grpc.NewClient("passthrough:///"+node,
		grpc.WithTransportCredentials(transport),
		grpc.WithContextDialer(new(netdial.Dialer).Dial),
		grpc.WithNoProxy(), // The command's session uses none, and a backup must go no further than that does.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second}))
}
