package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
)

func newFinishArchiveCommand() *cobra.Command {
	var yes bool
	cmd := clientCommand(&cobra.Command{
		Use:   "finish",
		Short: "Stop all writes, and upload the rest, so that a restore lacks nothing",
		Long: `A restore from an archive ends each shard in a loss, since the cluster may have taken writes
after its last upload. Run this command before you give up a cluster on purpose.

The cluster refuses all writes from then on, also after a restart, until 'tideline archive
resume'. Reads, watches and the registry go on. The command returns once every shard has
uploaded its last records and a final marker. It needs every member to be running.

If it is interrupted, writes stay stopped, and you can run it again.`,
		Example: `  tideline archive finish --yes`,
		Args:    arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return finishArchive(ctx, in, yes) })
	// Lets a restore from the archive end in no loss. Off, since the cluster then refuses
	// writes: give it before a planned move (journal/finishing-the-archive.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "really stop all writes")
	withoutEnv(cmd, "yes")
	return cmd
}

func newResumeWritesCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "resume",
		Short: "Take writes again after 'archive finish'",
		Long: `The cluster first voids the archive's final markers, so this needs the bucket. A later
restore ends each shard in a loss again. Don't resume a cluster that another has replaced.`,
		Args: arguments(0, 0),
	}, resumeWrites)
}

func finishArchive(ctx context.Context, in invocation, yes bool) error {
	node, err := awaitEra(ctx, in.client)
	if err != nil {
		return err
	}
	if !yes {
		return errors.New("nothing was changed: to stop all writes until `tideline archive resume`, add --yes")
	}
	finish, err := in.client.FinishArchive(ctx, node)
	if err != nil {
		return err
	}
	err = awaitArchive(ctx, in, finish, func(now *api.ArchiveStatus) (bool, error) {
		if !now.WritesStopped {
			return false, errors.New("writes have been resumed, so the archive is not finished")
		}
		return now.Finished, nil
	})
	if err != nil {
		return err
	}
	return in.out.result(map[string]any{"finished": true}, "The archive is finished, and has all that the cluster has. That takes no more writes until `tideline archive resume`.")
}

func resumeWrites(ctx context.Context, in invocation) error {
	node, err := awaitEra(ctx, in.client)
	if err != nil {
		return err
	}
	if !node.Archive.WritesStopped {
		return in.out.result(map[string]any{"resumed": false}, "Writes are not stopped, so there is nothing to resume.")
	}
	if err := in.client.ResumeWrites(ctx, node); err != nil {
		return err
	}
	err = awaitArchive(ctx, in, node.Archive.Finish, func(now *api.ArchiveStatus) (bool, error) {
		if now.Finish > node.Archive.Finish {
			return false, errors.New("writes have been stopped again")
		}
		return !now.WritesStopped, nil
	})
	if err != nil {
		return err
	}
	return in.out.result(map[string]any{"resumed": true}, "The cluster takes writes again, and its archive is no longer finished.")
}

// awaitArchive waits, however long uploads take, until every node that knows of a finish is done. It says meanwhile what they wait for.
func awaitArchive(ctx context.Context, in invocation, finish uint64, isDone func(*api.ArchiveStatus) (bool, error)) error {
	const pause = 200 * time.Millisecond
	for note := in.out.pacedNotes(); ; time.Sleep(pause) {
		status, err := in.client.Status(ctx)
		if err != nil {
			return fmt.Errorf("the cluster goes on with the order, and `tideline status` says how far it is: %w", err)
		}
		nodes := slices.DeleteFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Archive.GetFinish() < finish })
		all := len(nodes) > 0
		for _, n := range nodes {
			done, err := isDone(n.Archive)
			if err != nil {
				return err
			}
			all = all && done
			for _, p := range n.Findings {
				if !done && p.Kind == api.ProblemWritesStopped.Name {
					note("Waiting: %s.", p.Text)
				}
			}
		}
		if all {
			return nil
		}
	}
}
