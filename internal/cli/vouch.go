package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

const vouchRisk = `By vouching, you say that:
  - no running node's disk was restored from a snapshot or a copy since the cluster was
    last healthy (stop any node whose disk was),
  - no disk has lost data: a node can't tell damage to its last write from a power cut, and
  - the absent nodes are stopped, and not just cut off from the others.
If you are wrong, acknowledged writes can vanish, and nothing will report it.`

func newVouchCommand() *cobra.Command {
	var yes bool
	cmd := clientCommand(&cobra.Command{
		Use:   "vouch",
		Short: "Go on without an absent node, by vouching for the running nodes' disks",
		Long: `A node that has restarted can't tell whether its disk is an old copy. So after a
power cut from which one machine doesn't return, the others wait for that machine,
which might hold the only copy of some writes. Starting it is the safe way out.
This command is the other: it needs no leader and restarts nothing.

` + vouchRisk + `

Your word holds for each node until it next restarts, and a node that has found damage
on its disk refuses it until that is repaired. The absent nodes stay members, and may
come back at any time. In a cluster with tokens, it takes --certs.

Without --yes it only lists the nodes that would be vouched for.`,
		Example: `  tideline vouch
  tideline vouch --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return vouch(ctx, in, yes) })
	// Ends restarted nodes' wait for absent ones: every shard served 44 to 122 ms later, in three
	// single runs. Off, since vouching for an old disk can lose acknowledged writes: give it only if
	// no disk is an old copy or has lost data, and the absent nodes are stopped
	// (journal/shortening-rule-8.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "really vouch for them")
	withoutEnv(cmd, "yes")
	return cmd
}

func vouch(ctx context.Context, in invocation, yes bool) error {
	status, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	absent, cutOff := overview.VouchableWait(status), overview.CutOff(status)
	if len(cutOff) > 0 {
		return fmt.Errorf("nothing was changed: some running nodes can't reach each other (%s): mend the network, or stop those that are cut off", strings.Join(cutOff, ", "))
	}
	if len(absent) == 0 {
		in.out.note("No node is in a wait that vouching would end. `tideline status` says what else may be wrong.")
		return nil
	}

	var failures []error
	for _, node := range status.Nodes {
		line, text := nodeLine{Type: "listed", Node: node.Address}, "would be vouched for"
		if node.DiskDamaged {
			line.Type, text = "damaged", "has found damage on its disk, and is left out"
		} else if yes {
			if err := operator.New(in.client).Vouch(ctx, node); err != nil {
				failures = append(failures, fmt.Errorf("vouch for %s: %w", node.Address, err))
				continue
			}
			line.Type, text = "vouched", "is vouched for"
		}
		if err := in.out.result(line, "%s %s", node.Address, text); err != nil {
			return err
		}
	}
	if !yes {
		return fmt.Errorf("nothing was changed: add --yes to go on without %s.\n%s", strings.Join(absent, " and "), vouchRisk)
	}
	if len(failures) == 0 {
		in.out.note("%s", afterVouching(ctx, in, strings.Join(absent, " and ")))
	}
	return errors.Join(failures...)
}

// servingPatience is how long the shards get to serve again.
const servingPatience = 5 * time.Second

// afterVouching says what has come of it. A shard that had two replicas on absent nodes stays down.
func afterVouching(ctx context.Context, in invocation, absent string) string {
	ctx, cancel := context.WithTimeout(ctx, servingPatience)
	defer cancel()
	if err := awaitServing(ctx, in); err != nil {
		return fmt.Sprintf("Without %s, %v. Remove no node yet, since a shard that is down may need its disk.", absent, err)
	}
	return fmt.Sprintf("The cluster goes on without %s. If that is gone for good, use `tideline node remove` next, and add a node in its place.", absent)
}

// awaitServing waits until every shard serves.
func awaitServing(ctx context.Context, in invocation) error {
	found := "it is not known how many shards serve"
	for ctx.Err() == nil {
		if status, err := in.client.Status(ctx); err == nil && ctx.Err() == nil {
			s := overview.Summarize(status)
			if s.Shards > 0 && s.ShardsServing == s.Shards {
				return nil
			}
			found = fmt.Sprintf("only %d of %d shards serve", s.ShardsServing, s.Shards)
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
		}
	}
	return errors.New(found + ": `tideline status` says what to do")
}
