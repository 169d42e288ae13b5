package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/salvage"
)

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive claim|discard|finish|resume",
		Short: "Finish the archive, or say which history of the cluster it is for",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say claim, discard, finish or resume") },
	}
	new(clientFlags).add(cmd)
	var yes bool
	claim := clientCommand(&cobra.Command{
		Use:   "claim",
		Short: "Let the cluster delete what it had archived before it last started",
		Long: `A cluster whose nodes have all restarted, or that was recovered, can't tell whether it is a
copy of one that still needs the archive. So it uploads and reads as usual, but deletes
none of the older objects. Nor does a cluster that has found a copy's objects there.

This command says that no other copy needs the archive, whether it runs or is stopped.
The cluster then deletes its older events that have expired or been removed, for good.
Never run it in a drill. Another history's objects stay, with all that it may need, until
'tideline archive discard'.

Without --yes it only says whether the archive is held.`,
		Example: `  tideline archive claim
  tideline archive claim --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return claimArchive(ctx, in, yes) })
	// Lets expired and removed events leave the bucket. Off, since a copy that claims the archive may delete
	// what a stopped original needs: give it only on the real cluster (journal/archive-eras.md).
	claim.Flags().BoolVar(&yes, "yes", false, "really claim it")
	withoutEnv(claim, "yes")
	cmd.AddCommand(claim, newDiscardEraCommand(), newFinishArchiveCommand(), newResumeWritesCommand())
	return cmd
}

func newDiscardEraCommand() *cobra.Command {
	var url string
	var yes bool
	cmd := clientCommand(&cobra.Command{
		Use:   "discard ID",
		Short: "Delete what another history of the cluster has archived",
		Long: `A drill on a copy of the disks leaves objects in the archive, and so do the nodes that a
'tideline recover' gave up. The cluster never deletes those, nor the older objects that it
shares with them. Once the archive is claimed, 'tideline status' names their eras.

This command deletes the other history's objects of the era ID, for good. They may be the last
copy of acknowledged events, which 'tideline backup FILE --from-archive URL --era ID' saves.
Be sure that --addr names the real cluster, and that the other is stopped for good.
It refuses until the archive has been claimed for that cluster.

It goes to the bucket itself, and needs its keys. Without --yes it only counts the objects.`,
		Example: `  tideline archive discard 5f0c2a9e41d7b683 --archive s3://history/tideline --yes`,
		Args:    arguments(1, 1),
	}, func(ctx context.Context, in invocation) error { return discardEra(ctx, in, url, yes) })
	cmd.Flags().StringVar(&url, "archive", "", "the `URL` that is the cluster's --archive")
	// Frees the space, and lets removed events leave the bucket. Off, since it destroys the
	// other history: give it once that is saved or unwanted (journal/other-histories-in-the-archive.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "really delete them")
	withoutEnv(cmd, "yes")
	return cmd
}

func discardEra(ctx context.Context, in invocation, url string, yes bool) error {
	era, err := parseEra("an era's ID", in.args[0])
	if err != nil {
		return err
	}
	a, err := openArchive(ctx, "--archive", url)
	if err != nil {
		return err
	}
	node, err := awaitEra(ctx, in.client)
	if err != nil {
		return err
	}
	cluster, err := in.client.Cluster(ctx)
	if err != nil {
		return err
	}
	left, err := salvage.Leftovers(a, cluster.ID, cluster.Shards, shardmap.EraID(node.Archive.Era), era)
	counts := map[string]any{"objects": len(left.Names), "packs": left.Packs, "bytes": left.Bytes}
	what := fmt.Sprintf("%d objects (%s), of which %d are packs of events", len(left.Names), humanize.IBytes(uint64(left.Bytes)), left.Packs)
	switch {
	case err != nil:
		return fmt.Errorf("nothing was deleted: %w", err)
	case len(left.Names) == 0:
		return in.out.result(counts, "The archive has nothing of another history in era %016x.", era)
	case !yes:
		return fmt.Errorf("nothing was deleted. Era %016x has %s, that this cluster doesn't need: if nobody else does, add --yes", era, what)
	}
	if err := a.Discard(left); err != nil {
		return err
	}
	return in.out.result(counts, "Deleted %s.", what)
}

func claimArchive(ctx context.Context, in invocation, yes bool) error {
	node, err := awaitEra(ctx, in.client)
	switch {
	case err != nil:
		return err
	case node.Archive.Hold == 0:
		return in.out.result(map[string]any{"claimed": false}, "The archive is not held, so there is nothing to claim.")
	case !yes:
		return errors.New("nothing was changed, and the archive is still held: if this is the real cluster, and no copy of it needs the archive, add --yes")
	}
	if err := in.client.ClaimArchive(ctx, node); err != nil {
		return err
	}
	return in.out.result(map[string]any{"claimed": true}, "The archive is claimed. What has expired or been removed will leave it, unless `tideline status` names another history.")
}

// awaitEra returns the status of a node that writes to the archive. A cluster that has just started has yet to begin its hold.
func awaitEra(ctx context.Context, c *client.Client) (*api.NodeStatus, error) {
	const pause = 100 * time.Millisecond
	for end := time.Now().Add(2 * timing.ArchivePatience); time.Now().Before(end); time.Sleep(pause) {
		status, err := c.Status(ctx)
		if err != nil {
			return nil, err
		}
		if !overview.HasLeader(status) {
			continue
		}
		if !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Archive != nil }) {
			return nil, errors.New("no node that answers was started with --archive")
		}
		for _, n := range status.Nodes {
			if n.Archive.GetEra() != 0 && n.MapVersion == overview.Newest(status).MapVersion {
				return n, nil
			}
		}
	}
	return nil, errors.New("nothing was changed, since the cluster has yet to begin archiving: `tideline status` says what it waits for")
}
