package gateway

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/server/guard"
)

// backupBytes is about what a backup holds: its filter of names, the pages that it reads ahead, and one as it is sent.
const backupBytes, backupReadAhead = 12 << 20, 2 << 20

var errNoRoomForBackup = status.Error(codes.ResourceExhausted, "the token has no room on this node for a backup: end some of its watches or backups, or call another node")

var errOldFormat = status.Errorf(codes.InvalidArgument,
	"a backup has format %d, and this caller might drop parts of it: upgrade the tideline command, or state that format", api.BackupFormat)

// Backup implements api.TidelineServer.
func (g *Gateway) Backup(r *api.BackupRequest, stream api.Tideline_BackupServer) error {
	ctx := stream.Context()
	t, err := g.enter(ctx)
	if err != nil {
		return toStatus(err)
	}
	defer g.leave(t)
	if r.Format < api.PlainBackupFormat {
		return errOldFormat
	}
	send := func(part *api.BackupPart) error {
		if part.GetTimer() != nil && r.Format < api.BackupFormat {
			return errOldFormat
		}
		return stream.Send(part)
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	room := guard.PassOf(ctx).NewReservation(guard.Watches, func() { end(errNoRoomForBackup) })
	defer room.Close()
	if !room.Take(backupBytes) {
		return errNoRoomForBackup
	}
	if err := backup.Take(ctx, t.client, backupReadAhead, send); err != nil {
		return toStatus(cmp.Or(context.Cause(ctx), err))
	}
	return nil
}
