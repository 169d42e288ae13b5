package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/operator"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade finish",
		Short: "Switch on a new release's formats",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say finish") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(clientCommand(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster version, once every member runs the new binary",
		Long: `Raise the cluster version, which switches on the features that need new formats.
Run it once every member has been restarted with the new binary. Until then it
changes nothing, and names the members that don't answer or run an older one.
The cluster does this by itself 10 minutes later, unless a node has --hold-upgrade.

It can't be undone: afterwards a node with an older binary refuses to start.
"tideline status" shows the version.`,
		Args: arguments(0, 0),
	}, finishUpgrade))
	return cmd
}

func finishUpgrade(ctx context.Context, in invocation) error {
	version, err := operator.New(in.client).FinishUpgrade(ctx)
	if err != nil {
		return err
	}
	return in.out.result(map[string]any{"cluster_version": version}, "The cluster is at version %d.", version)
}
