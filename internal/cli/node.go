package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
)

const drainPollInterval = 250 * time.Millisecond

// removalWarning takes the other members that are absent, and the node that is removed.
const removalWarning = `Warning: other members don't answer (%s), and won't hear of this removal.
Until they are back and "tideline status" lists no problem:
  - start no node at %s, or they may take it for the old one, and go on apart from the rest;
  - don't remove or wipe them if you can avoid it: two lost disks can lose acknowledged writes.`

func newNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node (drain | remove) HOST:PORT",
		Short: "Take a node out of the cluster",
		Long: `Take a node out of the cluster. To retire a working one: drain it, stop it, and
remove it. A restart needs neither, and to add a node, just start it with --join.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say drain or remove") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		clientCommand(&cobra.Command{
			Use:   "drain HOST:PORT",
			Short: "Move everything off a node",
			Long: `Move a node's shards and its vote to the others, and wait until they have copied
all that it held. That takes as long as it takes, unless --timeout is given.
Interrupting the command ends only the wait: run it again to see the progress.`,
			Example: "  tideline node drain 10.0.0.4:7400",
			Args:    arguments(1, 1),
		}, drainNode),
		clientCommand(&cobra.Command{
			Use:   "remove HOST:PORT",
			Short: "Declare a node gone for good",
			Long: `Declare a node and its disk gone for good, so that the cluster stops waiting for
it and makes new copies of what it held. If it still works, drain it first.
It must be stopped, and not merely cut off.

Remove a node only while all the others answer. The command warns if one doesn't,
and says what to avoid until that one is back.`,
			Example: "  tideline node remove 10.0.0.4:7400",
			Args:    arguments(1, 1),
		}, removeNode),
	)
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
	if err := in.client.Drain(ctx, addr); err != nil {
		return err
	}

	for shown := ""; ; {
		remaining := "no node answers"
		if status, err := in.client.Status(ctx); err == nil {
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

func removeNode(ctx context.Context, in invocation) error {
	addr := in.args[0]
	status, err := statusWithMember(ctx, in, addr)
	if err != nil {
		return err
	}
	if others := slices.DeleteFunc(overview.Absent(status), func(a string) bool { return a == addr }); len(others) > 0 {
		in.out.note(removalWarning, strings.Join(others, ", "), addr)
	}
	if err := in.client.Remove(ctx, addr); err != nil {
		return err
	}
	return in.out.result(nodeLine{"removed", addr, ""}, "%s is removed.", addr)
}
