package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/operator"
)

// This file restores the entries of each machine.Durable.

// importStates restores one machine after another, because an entry may refer to one
// of an earlier machine in another shard. A shard would drop the progress of a group that isn't defined yet.
func (r *restoring) importStates(ctx context.Context) error {
	for left := r.movedStates(); len(left) > 0; {
		n := 1
		for n < len(left) && left[n].Machine == left[0].Machine {
			n++
		}
		if err := r.importMachine(ctx, left[:n]); err != nil {
			return err
		}
		left = left[n:]
	}
	return nil
}

// importMachine restores the shards side by side, and each one's entries in order.
func (r *restoring) importMachine(ctx context.Context, states []*api.BackupPart_State) error {
	byShard := make([][]*api.BackupPart_State, len(r.ends))
	for _, entry := range states {
		parts := []*api.BackupPart_State{entry}
		if entry.Machine == groups.Ledgers.Name {
			parts = groups.Split(entry)
		}
		byShard[entry.Shard] = append(byShard[entry.Shard], parts...)
	}
	importing, ctx := errgroup.WithContext(ctx)
	importing.SetLimit(cursorsInFlight)
	for _, entries := range byShard {
		importing.Go(func() error {
			for _, entry := range entries {
				if err := operator.New(r.client).ImportState(ctx, entry); err != nil {
					return fmt.Errorf("restoring %q of the %s: %w", entry.Name, entry.Machine, err)
				}
			}
			return nil
		})
	}
	return importing.Wait()
}
