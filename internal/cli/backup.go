package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/overview"
)

// incomplete ends the name of a backup that lacks events which were retained when it began.
const incomplete = ".incomplete"

const clusterHasLost = "the cluster can't read some records, and nobody has accepted that loss: see `tideline status`, and keep your earlier backups"

func newBackupCommand() *cobra.Command {
	var dirs []string
	var source archiveSource
	cmd := clientCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running cluster's events and saved cursors to a file",
		Long: `Copy the retained events, saved cursors, values, groups, fences and namespaces to a
compressed, checksummed file, while the cluster goes on working. It holds every event
that was acknowledged before the command began. FILE appears only once it is complete
and synced.

If events are removed before they can be copied, as by --max-bytes, or are lost and
nobody has accepted that, the command fails, and leaves the rest in FILE.incomplete,
which can be restored too. It holds up retention while it runs, so that events
don't age out meanwhile.

With --data or --from-archive, it copies what is left of a cluster that no longer runs.
One directory of a cluster of three has every shard, but may lack the last events. Those of
its last half minute, or ten in a shard with many timers, are marked unsure, since it can't
tell whether they were committed.
Give both flags if the directories have given events up to an archive.

Registrations are not copied. See 'tideline restore --help' for what comes back.`,
		Example: `  tideline backup monday.tlb
  tideline restore --check monday.tlb`,
		Args: arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		switch {
		case len(dirs) > 0:
			return backUpDirectories(ctx, in, dirs, source.url)
		case source.url == "":
			return runBackup(ctx, in)
		}
		parts, err := source.parts(ctx, in.out, 0)
		if err != nil {
			return err
		}
		return source.save(in, parts)
	})
	cmd.Flags().StringArrayVar(&dirs, "data", nil, "read the data `DIR` of a stopped node, and ask no cluster; give it for each that is left")
	withoutEnv(cmd, "data")
	source.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("data", "cluster")
	cmd.MarkFlagsMutuallyExclusive("data", "era")
	return cmd
}

func runBackup(ctx context.Context, in invocation) error {
	s, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	// The newest map may be the other side's, whichever side --addr names.
	node := overview.Newest(s).Address
	if apart := overview.Apart(s); len(apart) > 0 {
		return fmt.Errorf("no backup was made: %s is apart from %s, and it could be of either. Check --addr, and stop any node that was removed."+
			" If the cluster has split, stop one side while you back up the other", node, strings.Join(apart, ", "))
	}
	next, stop := backupParts(ctx, in.client)
	defer stop()
	return saveBackup(in.out, in.args[0], clusterHasLost, next)
}

// saveBackup keeps a backup that lacks events, since the next may lack them
// too. But it must neither pass for a complete one nor replace one.
func saveBackup(out *output, path, ifLost string, next nextPart) error {
	var contents *backup.Contents
	note := out.pacedNotes()
	err := writeAtomically(path, func(f *os.File) (suffix string, err error) {
		contents, err = backup.Write(f, next, func(c *backup.Contents) {
			note("Copying: %d events, %s so far", c.Events, humanize.IBytes(c.Bytes))
		})
		if err != nil {
			return "", err
		}
		if contents.Overtaken > 0 || contents.Unaccepted > 0 || contents.Apart || contents.HalfRestored {
			suffix = incomplete
		}
		return suffix, nil
	})
	switch {
	case err != nil:
		return fmt.Errorf("no backup was made: %s", status.Convert(err).Message())
	case contents.HalfRestored:
		return errors.Join(printContents(out, path+incomplete, contents),
			fmt.Errorf("a restore into this cluster has not ended: keep the backup that it was given. %s has what the cluster has", path+incomplete))
	case contents.Unaccepted > 0:
		return errors.Join(printContents(out, path+incomplete, contents),
			fmt.Errorf("%s. %s has the rest", ifLost, path+incomplete))
	case contents.Overtaken > 0:
		return errors.Join(printContents(out, path+incomplete, contents),
			fmt.Errorf("retention overtook the backup: try again, or use %s, which has the rest", path+incomplete))
	case contents.Apart:
		return errors.Join(printContents(out, path+incomplete, contents),
			fmt.Errorf("the shards never answered closely enough together: try again, or use %s", path+incomplete))
	}
	return printContents(out, path, contents)
}

func printContents(out *output, file string, c *backup.Contents) error {
	if lost := c.Losses - c.Unaccepted; lost > 0 {
		out.note("Warning: the cluster had lost %d stretches of records, so the backup lacks them too.", lost)
	}
	if c.Unaccepted > 0 {
		out.note("Warning: %d stretches of records could not be read, so the backup lacks them.", c.Unaccepted)
	}
	if c.OpenEnded > 0 {
		out.note("Warning: the archive was not finished with `tideline archive finish`, so it may lack the last writes. %d shards end in a loss, of which their readers are told.", c.OpenEnded)
	}
	if c.Overtaken > 0 {
		out.note("Warning: retention removed the oldest events of %d shards before the backup had copied them, so it begins later there.", c.Overtaken)
	}
	if c.Apart {
		out.note("Warning: the shards are of different moments, so the backup may have a write and lack an earlier one of another shard.")
	}
	if c.Unsure > 0 {
		out.note("Warning: %d events from just before a loss are unsure. They are marked, and a restore must be told to keep or drop them.", c.Unsure)
	}
	if c.HalfRestored {
		out.note("Warning: the cluster's own restore had not ended, so the backup may lack any of its data.")
	}
	for _, name := range c.UnsureState {
		out.note("Warning: the last change of the value, fence or group %s may never have been committed.", printable(name))
	}
	if len(c.UnsureState) > 0 && !c.InDoubt {
		out.note("Unless a restore has --unsure keep, it serves no value, fence or group until you have put those right, and run `tideline confirm-recovery`.")
	}
	for _, stream := range c.Spared {
		out.note("Warning: an unsure trim or deletion of %s was left out, so its events are kept. After a restore, readers meet a loss in its place.", printable(stream))
	}
	if c.Unconfirmed {
		out.note("The namespaces' settings may be out of date. So after a restore no event ages out, or is dropped for a limit, until you run `tideline confirm-recovery`.")
	}
	if c.InDoubt {
		out.note("Values, fences and groups may have gone back in a loss. So after a restore none is served until you run `tideline confirm-recovery`.")
	}
	if len(c.Timers) > 0 {
		out.note("It has %d pending timers. After a restore, those that are due fire at once.", len(c.Timers))
	}
	cluster, began := fmt.Sprintf("%016x", c.Cluster), c.Began.UTC().Format(time.RFC3339)
	return out.result(map[string]any{
		"type": "backup", "file": file, "cluster": cluster, "began": began, "shards": c.Shards,
		"events": c.Events, "bytes": c.Bytes, "cursors": len(c.Cursors), "timers": len(c.Timers), "losses": c.Losses + c.OpenEnded, "overtaken_shards": c.Overtaken, "unsure_events": c.Unsure,
		"spared_streams": append([]string{}, c.Spared...), "open_ended_shards": c.OpenEnded, "unconfirmed": c.Unconfirmed, "unsure_state": append([]string{}, c.UnsureState...),
	}, "%s holds %d events (%s) and %d saved cursors or values, from the %d shards of cluster %s at %s",
		file, c.Events, humanize.IBytes(c.Bytes), len(c.Cursors), c.Shards, cluster, began)
}

// writeAtomically leaves at path either what was there, or all that write wrote. That may add a suffix to path.
func writeAtomically(path string, write func(*os.File) (suffix string, err error)) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	dir, name := filepath.Split(path)
	dir = cmp.Or(dir, ".")
	f, err := os.CreateTemp(dir, name+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	suffix, err := write(f)
	if err := cmp.Or(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path+suffix); err != nil {
		return err
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
