package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

const drainPollInterval = 250 * time.Millisecond

// removalWarning takes the other members that are absent.
const removalWarning = `Warning: other members don't answer (%s), and won't hear of this removal. Until they are back and
"tideline status" lists no problem, don't remove or wipe them if you can avoid it: two lost disks can lose acknowledged writes.`

// forcedWarning takes the node that is removed.
const forcedWarning = `Until then, start no node at %s, or they may take it for the old one, and go on apart from the rest.`

func newNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node (drain | undrain | remove | balance)",
		Short: "Take a node out of the cluster, or even out the disks",
		Long: `Take a node out of the cluster. To retire a working one: drain it, stop it, and
remove it. A restart needs neither, and to add a node, just start it with --join.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say drain, undrain, remove or balance") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		clientCommand(&cobra.Command{
			Use:   "drain HOST:PORT",
			Short: "Move everything off a node",
			Long: `Move a node's shards and its vote to the others, and wait until they have copied
all that it held. That takes as long as it takes, unless --timeout is given.
Interrupting the command ends only the wait: run it again to see the progress.
"tideline node undrain" calls the drain off, as does having fewer than three other
nodes left meanwhile.`,
			Example: "  tideline node drain 10.0.0.4:7400",
			Args:    arguments(1, 1),
		}, drainNode),
		clientCommand(&cobra.Command{
			Use:   "undrain HOST:PORT",
			Short: "Call off a drain",
			Long: `Take a node back into service, whether its drain has finished or not. Shards then
move to it by themselves, and "tideline status" shows what it has left to copy.
A node that has been removed can come back only with an empty data directory.`,
			Example: "  tideline node undrain 10.0.0.4:7400",
			Args:    arguments(1, 1),
		}, undrainNode),
		newRemoveCommand(),
		newBalanceCommand(),
	)
	return cmd
}

func newRemoveCommand() *cobra.Command {
	var force bool
	cmd := clientCommand(&cobra.Command{
		Use:   "remove HOST:PORT",
		Short: "Declare a node gone for good",
		Long: `Declare a node and its disk gone for good, so that the cluster stops waiting for
it and makes new copies of what it held. If it still works, drain it first.
It must be stopped, and not merely cut off.

The command refuses a node that answers. It also refuses one that may hold the last
copy of some records, or that an absent member may still take for a voter. --force
overrules those two, for a disk that is really lost. It warns if another member
doesn't answer, and says what to avoid until that one is back.`,
		Example: "  tideline node remove 10.0.0.4:7400",
		Args:    arguments(1, 1),
	}, func(ctx context.Context, in invocation) error { return removeNode(ctx, in, force) })
	// Removes a node that may hold a shard's last copy. Off, since that can lose acknowledged writes:
	// use it only when the disk is gone for good. The gain wasn't measured
	// (journal/bugs/removal-of-last-copies.md).
	cmd.Flags().BoolVar(&force, "force", false, "its disk is lost: remove it even if that may lose acknowledged writes")
	withoutEnv(cmd, "force")
	return cmd
}

// nodeLine is a step of a drain, a removal or a vouching, in JSON.
type nodeLine struct {
	Type      string `json:"type"`
	Node      string `json:"node"`
	Remaining string `json:"remaining,omitempty"`
}

// statusWithMember returns the cluster's status, or an error if addr is not a member.
// That keeps a mistyped address from looking like a node that has left.
func statusWithMember(ctx context.Context, in invocation, addr string) (client.Status, error) {
	status, err := in.client.Status(ctx)
	if err == nil && !overview.IsMember(overview.Newest(status), addr) {
		err = fmt.Errorf("%s is not a member: give an address as `tideline status` shows it", addr)
	}
	return status, err
}

func drainNode(ctx context.Context, in invocation) error {
	addr := in.args[0]
	if timeout, _ := in.Flags().GetDuration("timeout"); in.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if _, err := statusWithMember(ctx, in, addr); err != nil {
		return err
	}
	if err := operator.New(in.client).Drain(ctx, addr); err != nil {
		return err
	}

	for shown := ""; ; {
		remaining := "no node answers"
		if status, err := in.client.Status(ctx); err == nil {
			if overview.DrainCalledOff(status, addr) {
				return fmt.Errorf("the drain of %s was called off, by `tideline node undrain` or because too few other nodes are left: in that case start or add one, and run this again", addr)
			}
			remaining = overview.DrainRemaining(status, addr)
		}
		if remaining == "" {
			return in.out.result(nodeLine{"drained", addr, ""},
				"%s is drained. Stop it, then run `tideline node remove %[1]s`.", addr)
		}
		if remaining != shown && ctx.Err() == nil {
			shown = remaining
			if err := in.out.result(nodeLine{"progress", addr, remaining}, "draining %s: %s", addr, remaining); err != nil {
				return err
			}
		}
		select {
		case <-time.After(drainPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting, but the drain goes on (%s): run this again to follow it", shown)
		}
	}
}

func undrainNode(ctx context.Context, in invocation) error {
	addr := in.args[0]
	status, err := statusWithMember(ctx, in, addr)
	if err != nil {
		return err
	}
	// A node of an older release would take the request for another.
	if version := overview.Newest(status).ClusterVersion; api.ClusterVersion(version) < api.ClusterVersion4 {
		return fmt.Errorf("nothing was changed: this needs cluster version 4, and the cluster is at %d: upgrade every node, and run `tideline upgrade finish`", version)
	}
	if err := operator.New(in.client).Undrain(ctx, addr); err != nil {
		return err
	}
	return in.out.result(nodeLine{"undrained", addr, ""}, "%s is in service, and shards move to it by themselves.", addr)
}

func removeNode(ctx context.Context, in invocation, force bool) error {
	addr := in.args[0]
	status, err := statusWithMember(ctx, in, addr)
	if err != nil {
		return err
	}
	// The members refuse too, but it may be cut off from them and not from here.
	if overview.IsRunningMember(status, addr) {
		return fmt.Errorf("nothing was changed: %s is running: drain it and stop it first", addr)
	}
	remove := operator.New(in.client).Remove
	if force {
		remove = operator.New(in.client).ForceRemove
	}
	if others := slices.DeleteFunc(overview.Absent(status), func(a string) bool { return a == addr }); len(others) > 0 {
		if in.out.note(removalWarning, strings.Join(others, ", ")); force {
			in.out.note(forcedWarning, addr)
		}
	}
	if err := remove(ctx, addr); err != nil {
		return err
	}
	return in.out.result(nodeLine{"removed", addr, ""}, "%s is removed.", addr)
}
