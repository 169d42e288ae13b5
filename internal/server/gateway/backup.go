package gateway

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
)

// Backup implements api.TidelineServer.
func (g *Gateway) Backup(_ *api.BackupRequest, stream api.Tideline_BackupServer) error {
	ctx := stream.Context()
	c, err := g.connect()
	if err == nil {
		err = backup.Take(ctx, c, stream.Send)
	}
	if err != nil {
		return toStatus(ctx, err)
	}
	return nil
}
