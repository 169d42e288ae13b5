package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
)

// rebuildWarning takes the members.
const rebuildWarning = `The newest map that is left has these members: %s.
If the cluster has had any other since, that map is from an old disk: add the other to --addr, and accept nothing until it answers.`

func newAcceptLossCommand() *cobra.Command {
	var yes bool
	var options client.LossOptions
	cmd := clientCommand(&cobra.Command{
		Use:   "accept-loss",
		Short: "Give up records of which every copy is gone",
		Long: `When more disks are lost than the cluster can bear, it stops the shards concerned
and names the ranges in status, rather than pretend that they never existed. This
command gives those ranges up, for good, so that the shards can go on. Acknowledged
writes may be among them. Bring back any disk that you can first.

If the disks of two of the epoch store's three voters are lost, it rebuilds the store
from the newest map that is left. Every member must be running for that, those that
lost their disks with empty ones, and so must every node in --addr and --join. List all
that you know of in --addr. The map may lack a revocation, so a rebuild revokes every
token. To keep them, check "tideline token list" and add --keep-tokens.
In a cluster with tokens, a rebuild takes --certs. Records that the members' disks have
are kept, but those not known to be committed take "tideline read --include-unsure".

New offsets go on from this machine's time of day. The command refuses if the
clocks of most nodes differ from that.

Without --yes it only lists what would be given up.`,
		Example: `  tideline accept-loss
  tideline accept-loss --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return acceptLoss(ctx, in, yes, options) })
	// Lets shards that lost every copy of some records go on. Off, since acknowledged writes may be
	// given up for good: give it once no lost disk can come back. The gain wasn't measured
	// (journal/rebuilding-the-epoch-store.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "really give them up")
	// For what this gains and when to use it, see client.LossOptions.KeepTokens.
	cmd.Flags().BoolVar(&options.KeepTokens, "keep-tokens", false, "keep the tokens in a rebuild, though one may have been revoked")
	withoutEnv(cmd, "yes")
	withoutEnv(cmd, "keep-tokens")
	return cmd
}

func acceptLoss(ctx context.Context, in invocation, yes bool, options client.LossOptions) error {
	status, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	if why := overview.RebuildRefusal(status); why != "" {
		return fmt.Errorf("nothing was changed: %s", why)
	}
	type loss struct {
		Shard      uint32 `json:"shard"`
		From       uint64 `json:"from"`
		To         uint64 `json:"to,omitempty"`
		EpochStore bool   `json:"epoch_store,omitempty"`
	}
	var losses []*api.Loss
	listed := make(map[loss]bool)
	for _, n := range status.Nodes {
		for _, reported := range n.Losses {
			l := loss{reported.Shard, reported.From, reported.To, reported.EpochStore}
			if listed[l] {
				continue
			}
			listed[l], losses = true, append(losses, reported)
			if err := in.out.result(l, "%s", describeLoss(reported, options)); err != nil {
				return err
			}
		}
	}

	if slices.ContainsFunc(losses, (*api.Loss).GetEpochStore) {
		in.out.note(rebuildWarning, strings.Join(overview.Members(status), ", "))
	}
	switch {
	case len(listed) == 0:
		in.out.note("No node reports a loss, so there is nothing to accept.")
		return nil
	case !yes:
		return errors.New("nothing was changed: add --yes to give these records up for good")
	}
	if err := in.client.AcceptLoss(ctx, losses, options); err != nil {
		return err
	}
	in.out.note("The cluster has given these up. Look at `tideline status` again, since one loss can hide another.")
	return nil
}

func describeLoss(l *api.Loss, options client.LossOptions) string {
	const shards = "every shard that is out of service: whatever no member's disk still has (the last records that are left may become unsure)"
	switch {
	case l.EpochStore && options.KeepTokens:
		return shards + "; and the last changes to the tokens, so a revoked one may work again"
	case l.EpochStore:
		return shards + "; and every token, unless you add --keep-tokens"
	case l.To == 0:
		return fmt.Sprintf("shard %d: from offset %d to the end of its open epoch", l.Shard, l.From)
	}
	return fmt.Sprintf("shard %d: from offset %d to offset %d", l.Shard, l.From, l.To-1)
}
