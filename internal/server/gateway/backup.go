package gateway

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
)

// Backup implements api.TidelineServer.
func (g *Gateway) Backup(_ *api.BackupRequest, stream api.Tideline_BackupServer) error {
	ctx := stream.Context()
	t, err := g.enter(ctx)
	if err != nil {
		return toStatus(err)
	}
	defer g.leave(t)
	if err := backup.Take(ctx, t.client, stream.Send); err != nil {
		return toStatus(err)
	}
	return nil
}
