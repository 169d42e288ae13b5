package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/backup"
)

type restoreCommand struct {
	check bool
}

func newRestoreCommand() *cobra.Command {
	var r restoreCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "restore FILE",
		Short: "Fill a new cluster from a backup",
		Long: `Verify a backup, and append it to a new cluster that has the same number of
shards and no events. Keep other clients away until it is done.

Events come back in their order, at new positions, and their retention starts
again. Any cursor that the old cluster gave out is refused by the new one.

Cursors that were saved in the cluster are moved to the same place among the
events. Two kinds are dropped, and listed: those of prefix watches, and those
that retention or a loss had already overtaken.

Registrations don't come back: their holders must register again, and whoever
watches a service must start again without a cursor. Incarnations can be lower
than before, so reset whatever uses them as fencing tokens.`,
		Example: `  tideline restore --check monday.tlb          # only verify the file
  tideline restore --addr new-1:7400 monday.tlb`,
		Args: arguments(1, 1),
	}, r.run)
	cmd.Flags().BoolVar(&r.check, "check", false, "verify the file and say what it holds; needs no cluster")
	withoutEnv(cmd, "check")
	return cmd
}

func (r *restoreCommand) run(ctx context.Context, in invocation) error {
	f, err := os.Open(in.args[0])
	if err != nil {
		return err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()

	note := in.out.pacedNotes()
	contents, err := backup.Verify(f, func(c *backup.Contents) { note("Verifying shard %d of %d", c.Shard+1, c.Shards) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	if err := printContents(in.out, f.Name(), contents); err != nil || r.check {
		return err
	}

	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	done, err := backup.Restore(ctx, in.client, f, contents, func(events uint64) {
		note("Restoring: %d of %d events", events, contents.Events)
	})
	if err != nil {
		return err
	}
	if len(done.DroppedCursors) > 0 {
		in.out.note("These saved cursors have no place in the new cluster, and were dropped: %s", strings.Join(done.DroppedCursors, " "))
	}
	cluster := fmt.Sprintf("%016x", done.Cluster)
	return in.out.result(map[string]any{
		"type": "restored", "cluster": cluster, "events": done.Events, "cursors": done.Cursors,
		"dropped_cursors": append([]string{}, done.DroppedCursors...),
	}, "Restored %d events and %d saved cursors into cluster %s", done.Events, done.Cursors, cluster)
}
