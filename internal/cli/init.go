package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/operator"
)

func newInitCommand() *cobra.Command {
	var lost []string
	cmd := clientCommand(&cobra.Command{
		Use:   "init",
		Short: "Found a cluster on empty nodes",
		Long: `Found a cluster on the empty nodes at --addr, which 'tideline serve' has started. It takes
three or more. The nodes in their --join lists are founders too. The command
waits up to --timeout for the nodes to start, and returns when the cluster serves.
The cluster gets the --shards, --retention and --max-event-bytes of the founder whose
address sorts first.

If a node belongs to a cluster already, or hears one that it is to join, init changes
nothing and exits 1. So it does if an address in --join stays silent, since a cluster may
be running there. If you know that none is, name the address in --lost.

Run it once for a cluster, and never from a node's start-up script or init container.
Nodes that have lost their disks and are cut off from the rest look like new ones, and
if --join names only such nodes, it would found a second cluster on them.

Nodes with TLS have no tokens yet, so give it --certs.`,
		Example: `  tideline init --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --certs /etc/tideline/certs`,
		Args:    arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return runInit(ctx, in, lost) })
	cmd.Flags().StringSliceVar(&lost, "lost", nil, "don't wait for `NODE,...` of --join, which are in no cluster")
	withoutEnv(cmd, "lost")
	return cmd
}

func runInit(ctx context.Context, in invocation, lost []string) error {
	if in.config.TLS != nil && !in.Flags().Changed("certs") || in.config.Token != "" {
		return errors.New("nothing was changed: only a cluster that exists already has tokens. To found a new one, give --certs DIR instead")
	}
	ctx, cancel := context.WithTimeout(ctx, in.config.Timeout)
	defer cancel()
	founding, err := operator.New(in.client).Init(ctx, lost...)
	if err != nil {
		return err
	}
	if err := awaitServing(ctx, in); err != nil {
		return fmt.Errorf("cluster %016x is founded, so don't run init again, but %w", founding.ID, err)
	}
	line := struct {
		Cluster  string   `json:"cluster"`
		Founders []string `json:"founders"`
	}{fmt.Sprintf("%016x", founding.ID), founding.Nodes}
	return in.out.result(line, "Founded cluster %s on %s.", line.Cluster, strings.Join(line.Founders, ", "))
}
