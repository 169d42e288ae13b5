package cli

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
)

// nextPart returns the parts of a backup, one at a time.
type nextPart = func() (*api.BackupPart, error)

// backupParts begins a backup of the cluster that c is connected to. It is made
// in this process, so it depends on no one node, and goes on through a failover.
func backupParts(ctx context.Context, c *client.Client) (next nextPart, stop func()) {
	const partsAhead = 8
	ctx, cancel := context.WithCancel(ctx)
	parts := make(chan *api.BackupPart, partsAhead)
	var failure error
	go func() {
		defer close(parts)
		failure = backup.Take(ctx, c, backup.ReadAhead, func(part *api.BackupPart) error {
			parts <- part
			return ctx.Err()
		})
	}()
	next = func() (*api.BackupPart, error) {
		if part, ok := <-parts; ok {
			return part, nil
		}
		return nil, failure
	}
	return next, func() {
		cancel()
		for range parts { // Take releases its hold on retention before it returns.
		}
	}
}
