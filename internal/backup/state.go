package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/operation"
)

// This file copies the entries of each machine.Durable, without knowing what they mean.

func (t *taking) states(ctx context.Context) error {
	for _, machine := range operation.BackedUp() {
		for shard := range uint32(t.cluster.Shards) {
			if err := t.state(ctx, machine, shard); err != nil {
				return fmt.Errorf("reading the %s of shard %d: %w", machine, shard, err)
			}
		}
	}
	return nil
}

func (t *taking) state(ctx context.Context, machine string, shard uint32) error {
	for after := ""; ; {
		page, err := outwaitStall(func() ([]*api.BackupPart_State, error) { return t.client.ExportState(ctx, machine, shard, after) })
		if err != nil || len(page) == 0 {
			return err
		}
		for _, entry := range page {
			if err := t.send(&api.BackupPart{Part: &api.BackupPart_State_{State: entry}}); err != nil {
				return err
			}
			after = entry.Name
			t.groups.Add(entry)
		}
	}
}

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
		byShard[entry.Shard] = append(byShard[entry.Shard], entry)
	}
	importing, ctx := errgroup.WithContext(ctx)
	importing.SetLimit(cursorsInFlight)
	for _, entries := range byShard {
		importing.Go(func() error {
			for _, entry := range entries {
				if err := r.client.ImportState(ctx, entry); err != nil {
					return fmt.Errorf("restoring %q of the %s: %w", entry.Name, entry.Machine, err)
				}
			}
			return nil
		})
	}
	return importing.Wait()
}
