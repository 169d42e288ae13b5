package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive claim",
		Short: "Say that the archive is this cluster's alone",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say claim") },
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
The cluster then deletes all that it doesn't need itself, for good. Never run it in a drill.

Without --yes it only says whether the archive is held.`,
		Example: `  tideline archive claim
  tideline archive claim --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return claimArchive(ctx, in, yes) })
	// Lets expired and removed events leave the bucket. Off, since a copy that claims the archive destroys
	// the original's history: give it only on the real cluster (journal/archive-eras.md).
	claim.Flags().BoolVar(&yes, "yes", false, "really claim it")
	withoutEnv(claim, "yes")
	cmd.AddCommand(claim)
	return cmd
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
	return in.out.result(map[string]any{"claimed": true}, "The archive is claimed. The cluster now deletes what it doesn't need.")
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
