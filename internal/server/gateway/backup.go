package gateway

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
)

// Backup implements api.TidelineServer.
func (g *Gateway) Backup(r *api.BackupRequest, stream api.Tideline_BackupServer) error {
	ctx := stream.Context()
	t, err := g.enter(ctx)
	if err != nil {
		return toStatus(err)
	}
	defer g.leave(t)
	if r.Format < api.BackupFormat {
		return status.Errorf(codes.InvalidArgument, "a backup has format %d, and this caller might drop parts of it: upgrade the tideline command, or state that format", api.BackupFormat)
	}
	if err := backup.Take(ctx, t.client, stream.Send); err != nil {
		return toStatus(err)
	}
	return nil
}
