package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/overview"
)

func newConfirmRecoveryCommand() *cobra.Command {
	var yes bool
	cmd := clientCommand(&cobra.Command{
		Use:   "confirm-recovery",
		Short: "Check the namespaces after a recovery, and let events age out again",
		Long: `The lost disks may have had a longer retention or a larger quota. So after 'tideline recover'
no event ages out, or is dropped for a quota or --max-bytes, and the disks fill.

Without --yes this lists the namespaces. Put right any that is out of date or missing, with
'tideline namespace set'. It also lists the trims and deletions that the recovery left out,
since they may never have been committed. 'tideline trim STREAM --before CURSOR' repeats
one, and spares the events that have come since.

With --yes it says that the namespaces are right. Events are then dropped by them, for good.`,
		Example: `  tideline confirm-recovery
  tideline confirm-recovery --yes`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return confirmRecovery(ctx, in, yes) })
	// Lets retention and limits drop events again. Off, since a setting that is out of date drops them for
	// good: give it after reading the list (journal/confirming-a-recovery.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "the namespaces are right")
	withoutEnv(cmd, "yes")
	return cmd
}

func confirmRecovery(ctx context.Context, in invocation, yes bool) error {
	status, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	if !overview.HasLeader(status) {
		return errors.New("nothing was changed, since the epoch store has no leader: `tideline status` says what it waits for")
	}
	if !yes {
		if err := errors.Join(listNamespaces(ctx, in, ""), listUnsureTrims(ctx, in)); err != nil {
			return err
		}
	}
	node := overview.Newest(status)
	switch {
	case node.UnconfirmedRecovery == 0:
		return in.out.result(map[string]any{"confirmed": false}, "No recovery is waiting to be confirmed.")
	case !yes:
		return errors.New("nothing was changed, and no event ages out yet: if these namespaces are right, and none is missing, add --yes")
	}
	if err := in.client.ConfirmRecovery(ctx, node); err != nil {
		return err
	}
	return in.out.result(map[string]any{"confirmed": true}, "The recovery is confirmed. Retention and limits now drop events again.")
}

func listUnsureTrims(ctx context.Context, in invocation) error {
	trims, err := in.client.UnsureTrims(ctx)
	if err != nil {
		return fmt.Errorf("list the trims and deletions that were left out: %w", err)
	}
	for _, t := range trims {
		kind := "trim"
		if t.Deletion {
			kind = "deletion"
		}
		line := map[string]any{"type": "unsure_" + kind, "stream": t.Stream, "before": t.Before}
		if err := in.out.result(line, "An unsure %s of %s was left out. To repeat it, trim that stream with --before %s", kind, printable(t.Stream), t.Before); err != nil {
			return err
		}
	}
	return nil
}
