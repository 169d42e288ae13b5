package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

func newAcceptLossCommand() *cobra.Command {
	var yes bool
	var lockTTL time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "accept-loss",
		Short: "Give up records of which every copy is gone",
		Long: `When more disks are lost than the cluster can bear, it stops the shards concerned
and names the ranges in status, rather than pretend that they never existed. This
command gives those ranges up, for good, so that the shards can go on. Acknowledged
writes may be among them. Bring back any disk that you can first.

It takes a quorum of the epoch store. If that is gone for good, see 'tideline recover'.

New offsets go on from this machine's time of day. The command refuses if the
clocks of most nodes differ from that.

The lost records may have granted a lock whose holder still runs. Give the longest TTL of
any lock or group member as --lock-ttl, and the command first waits that long. Without it,
shards that lose records grant none for 24 h, or until 'tideline confirm-recovery --lock-ttl'.

Without --yes it only lists what would be given up.`,
		Example: `  tideline accept-loss
  tideline accept-loss --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return acceptLoss(ctx, in, yes, lockTTL) })
	addLockTTLFlag(cmd, &lockTTL)
	// Lets shards that lost every copy of some records go on. Off, since acknowledged writes may be
	// given up for good: give it once no lost disk can come back. The gain wasn't measured
	// (journal/rebuilding-the-epoch-store.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "really give them up")
	cmd.Flags().Bool("keep-tokens", false, "")
	cobra.CheckErr(cmd.Flags().MarkDeprecated("keep-tokens", "it has no effect, since only `tideline recover` revokes tokens"))
	withoutEnv(cmd, "yes", "keep-tokens")
	return cmd
}

// statusAfterElection outwaits an election, so that a status without a leader means that there is no quorum.
func statusAfterElection(ctx context.Context, c *client.Client) (client.Status, error) {
	const longestElection, pause = 3 * time.Second, 100 * time.Millisecond
	for end := time.Now().Add(longestElection); ; time.Sleep(pause) {
		status, err := c.Status(ctx)
		if err != nil || overview.HasLeader(status) || time.Now().After(end) {
			return status, err
		}
	}
}

func acceptLoss(ctx context.Context, in invocation, yes bool, lockTTL time.Duration) error {
	status, err := statusAfterElection(ctx, in.client)
	if err != nil {
		return err
	}
	if !overview.HasLeader(status) {
		return errors.New("nothing was changed: the epoch store has no leader, and `tideline status` says what it waits for." +
			" Only if its quorum is gone for good, see `tideline recover --help`")
	}
	type loss struct {
		Shard uint32 `json:"shard"`
		From  uint64 `json:"from"`
		To    uint64 `json:"to,omitempty"`
	}
	var losses []*api.Loss
	listed := make(map[loss]bool)
	for _, n := range status.Nodes {
		for _, reported := range n.Losses {
			l := loss{reported.Shard, reported.From, reported.To}
			if listed[l] {
				continue
			}
			listed[l], losses = true, append(losses, reported)
			if err := in.out.result(l, "%s", describeLoss(reported)); err != nil {
				return err
			}
		}
	}

	switch {
	case len(listed) == 0:
		in.out.note("No node reports a loss, so there is nothing to accept.")
		return nil
	case !yes:
		return errors.New("nothing was changed: add --yes to give these records up for good")
	}
	if lockTTL, err = announceLockWait(in, lockTTL); err != nil {
		return err
	}
	if err := operator.New(in.client).AcceptLoss(ctx, losses, operator.LossOptions{LockTTL: lockTTL}); err != nil {
		return err
	}
	in.out.note("The cluster has given these up. Look at `tideline status` again, since one loss can hide another.")
	noteDoubts(in, lockTTL)
	return nil
}

func describeLoss(l *api.Loss) string {
	if l.To == 0 {
		return fmt.Sprintf("shard %d: from offset %d to the end of its open epoch", l.Shard, l.From)
	}
	return fmt.Sprintf("shard %d: from offset %d to offset %d", l.Shard, l.From, l.To-1)
}
