package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

func newBalanceCommand() *cobra.Command {
	var apply bool
	cmd := clientCommand(&cobra.Command{
		Use:   "balance",
		Short: "Even out the history on the nodes' disks",
		Long: `Every node keeps as many shards, but a few busy streams make some shards far larger.
This plans for large shards on full nodes to change places with small ones, and shows
what each node would then hold. It counts packed records, so not the last few minutes'.

With --apply the shards move, and keep serving. A node is not ready until it has copied
its new shards, and "tideline status" shows the progress. The old copies go as they age.`,
		Example: "  tideline node balance\n  tideline node balance --apply",
		Args:    arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return balanceNodes(ctx, in, apply) })
	// Evens out the disks. Off, since the copying takes time in which nodes are not ready: give it after
	// looking at the plan (journal/homes-by-bytes.md).
	cmd.Flags().BoolVar(&apply, "apply", false, "carry the plan out")
	withoutEnv(cmd, "apply")
	return cmd
}

// balanceLine is a plan in JSON.
type balanceLine struct {
	Type   string            `json:"type"`
	Swaps  [][2]uint32       `json:"swaps"`
	Before map[string]uint64 `json:"bytes_before"`
	After  map[string]uint64 `json:"bytes_after"`
	Copied uint64            `json:"bytes_copied"`
}

func balanceNodes(ctx context.Context, in invocation, apply bool) error {
	status, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	if absent := overview.Absent(status); len(absent) > 0 {
		return fmt.Errorf("%s doesn't answer: start or remove it first", absent[0])
	}
	for _, n := range status.Nodes {
		if !overview.Complete(n) {
			return fmt.Errorf("%s is not ready, or is still copying history: see `tideline status`", n.Address)
		}
	}
	plan := overview.PlanBalance(status)
	if !in.out.json {
		rows := [][]any{{"NODE", "NOW", "AFTERWARDS"}}
		for _, addr := range slices.Sorted(maps.Keys(plan.Before)) {
			rows = append(rows, []any{addr, humanize.IBytes(plan.Before[addr]), humanize.IBytes(plan.After[addr])})
		}
		if err := in.out.table(rows); err != nil {
			return err
		}
	}
	line := balanceLine{"plan", plan.Swaps, plan.Before, plan.After, plan.Copied}
	switch {
	case len(plan.Swaps) == 0:
		return in.out.result(line, "No move is worth its copying.")
	case !apply:
		return in.out.result(line, "That would move %d shards, and copy %s. To do so, add --apply.", 2*len(plan.Swaps), humanize.IBytes(plan.Copied))
	}
	for i, swap := range plan.Swaps {
		if err := operator.New(in.client).SwapHomes(ctx, overview.Newest(status), swap[0], swap[1]); err != nil {
			return fmt.Errorf("%d of %d shards are moving, and the rest stay: %w", 2*i, 2*len(plan.Swaps), err)
		}
	}
	line.Type = "applied"
	return in.out.result(line, "%d shards are moving, with %s to copy.", 2*len(plan.Swaps), humanize.IBytes(plan.Copied))
}
