package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
)

type restoreCommand struct {
	check   bool
	unsure  string
	above   uint64
	archive archiveSource
}

func newRestoreCommand() *cobra.Command {
	var r restoreCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "restore [FILE]",
		Short: "Fill a new cluster from a backup or an archive",
		Long: `Verify a backup, and append it to a new cluster that has no events, values, fences or groups.
A cluster takes one restore, ever. Keep other clients away until it is done.

Events come back in their order, at new positions, and their retention starts
again. Any cursor that the old cluster gave out is refused by the new one.

Cursors that were saved in the cluster are moved to the same place among the
events. A watch of a stream, or of a prefix of streams, goes on exactly, unless retention or
a loss had overtaken its cursor. That one says "resync" first, as does a watch of anything else.

The new cluster must have as many shards as the old, or a multiple of that. Each stream keeps
its order, and saved cursors and groups go on exactly. Only a watcher of a shard must start
afresh among more shards.

Under --max-bytes, the new cluster may remove the oldest events at once. The
restore then fails, and says whether the cluster has the rest.

A backup from after 'tideline recover' may have unsure events, of which nobody
knows whether they were acknowledged. Then you must give --unsure: keep makes them
ordinary events, and drop leaves a loss in their place.

With --from-archive in place of FILE, it restores what a lost cluster had archived. It only
reads that, so the new cluster may have the same --archive. If objects are missing or
damaged it refuses, and 'tideline backup --from-archive' saves the rest in a file.
If the archive may have more than one history, it lists their eras and wants --era.
Each shard ends in a loss, unless the old cluster had run 'tideline archive finish'.

Registrations don't come back: their holders must register again. Offsets, and so
fencing tokens, go on from this machine's time of day, and above every offset and fence
in the backup. The command refuses if most nodes' clocks differ from its own. If the old
cluster was recovered or restored after the backup, with a wrong clock or with --above,
give the highest token in use as --above. With tokens on, use an admin's over all names.`,
		Example: `  tideline restore --check monday.tlb          # only verify the file
  tideline restore --addr new-1:7400 monday.tlb`,
		Args: arguments(0, 1),
	}, r.run)
	cmd.Flags().BoolVar(&r.check, "check", false, "verify the file and say what it holds; needs no cluster")
	// Lets a backup with unsure events be restored. It has no default, since keep may pass off events
	// that were never acknowledged, and drop may lose some that were: give it when restore asks, by
	// which harms less. Not measured (journal/bugs/unsure-records-read-as-history.md).
	cmd.Flags().StringVar(&r.unsure, "unsure", "", "what to do with unsure events, if there are any: `keep|drop`")
	addAboveFlag(cmd, &r.above)
	r.archive.addFlags(cmd)
	withoutEnv(cmd, "check", "unsure")
	return cmd
}

func (r *restoreCommand) run(ctx context.Context, in invocation) error {
	unsure := backup.Unsure(r.unsure)
	if unsure != "" && unsure != backup.KeepUnsure && unsure != backup.DropUnsure {
		return usagef("--unsure must be keep or drop")
	}
	if (len(in.args) == 0) == (r.archive.url == "") {
		return usagef("give either a FILE or --from-archive")
	}
	if r.archive.url != "" {
		return r.fromArchive(ctx, in)
	}
	f, err := os.Open(in.args[0])
	if err != nil {
		return err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	if _, err := f.Seek(0, io.SeekStart); err != nil && !r.check {
		return err // It would be read twice.
	}
	return r.restore(ctx, in, f.Name(), backup.FileParts(f))
}

func (r *restoreCommand) fromArchive(ctx context.Context, in invocation) (err error) {
	var target client.Cluster
	if !r.check {
		if target, err = in.client.Cluster(ctx); err != nil {
			return err
		}
	}
	parts, err := r.archive.parts(ctx, in.out, target.ID)
	if err != nil {
		return err
	}
	if r.archive.doubt != nil && !r.check {
		return fmt.Errorf("nothing was restored, since %w", r.archive.doubt)
	}
	return errors.Join(r.restore(ctx, in, r.archive.url, parts), r.archive.doubt)
}

func (r *restoreCommand) restore(ctx context.Context, in invocation, name string, parts backup.Parts) error {
	note := in.out.pacedNotes()
	contents, err := backup.VerifyParts(parts, func(c *backup.Contents) { note("Verifying: %d events so far", c.Events) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if r.archive.url != "" && contents.HalfRestored {
		return errors.New("nothing was restored, since that cluster's own restore had not ended: restore what it was given, or else the file that `tideline backup --from-archive` leaves")
	}
	if r.archive.url != "" && contents.Unaccepted > 0 {
		return fmt.Errorf("nothing was restored, since %d stretches of the archive are missing or damaged: to go on without them, restore the file that `tideline backup --from-archive` leaves", contents.Unaccepted)
	}
	if err := printContents(in.out, name, contents); err != nil || r.check {
		return err
	}

	done, err := backup.RestoreParts(ctx, in.client, parts, contents, backup.Options{Unsure: backup.Unsure(r.unsure), Above: r.above}, func(events uint64) {
		note("Restoring: %d of %d events", events, contents.Events)
	})
	if err != nil {
		return err
	}
	if len(done.OvertakenCursors) > 0 {
		in.out.note("Events after these saved cursors were already gone, so they will say resync first: %s", strings.Join(done.OvertakenCursors, " "))
	}
	for _, prefix := range slices.Sorted(maps.Keys(done.RaisedQuotas)) {
		in.out.note("Warning: the events of namespace %q would not have fitted its quota, so that is now %d bytes, and all but full.", prefix, done.RaisedQuotas[prefix])
	}
	if done.Timers > 0 {
		in.out.note("%d timers are pending again.", done.Timers)
	}
	cluster := fmt.Sprintf("%016x", done.Cluster)
	err = in.out.result(map[string]any{
		"type": "restored", "cluster": cluster, "floor": done.Floor, "events": done.Events, "cursors": done.Cursors, "fences": done.Fences, "timers": done.Timers,
		"overtaken_cursors": append([]string{}, done.OvertakenCursors...), "trimmed_shards": done.TrimmedShards,
		"raised_quotas": done.RaisedQuotas,
	}, "Restored %d events and %d saved cursors or values into cluster %s", done.Events, done.Cursors, cluster)
	if err == nil && done.TrimmedShards > 0 {
		return fmt.Errorf("--max-bytes or --retention has already removed the oldest events of %d shards. The cluster has the rest: to keep all, wipe it and restore with a higher limit", done.TrimmedShards)
	}
	return err
}
