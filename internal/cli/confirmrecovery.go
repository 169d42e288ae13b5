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

func newConfirmRecoveryCommand() *cobra.Command {
	var yes bool
	var lockTTL time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "confirm-recovery",
		Short: "Check what a recovery or an accepted loss has left, and go on with it",
		Long: `The lost disks may have had a longer retention or a larger quota. So after 'tideline recover'
no event ages out, or is dropped for a quota or --max-bytes, and the disks fill. The same holds
after a restore from 'tideline backup --data', or from a cluster that was waiting for this command.

Without --yes this lists the namespaces. Put right any that is out of date or missing, with
'tideline namespace set'. It also lists the trims and deletions that the recovery left out,
since they may never have been committed. 'tideline trim STREAM --before CURSOR' repeats
one, and spares the events that have come since. Deletions and resets of groups and removals of
fences that were left out are listed too. Repeat those that you meant.

After 'tideline recover' or 'tideline accept-loss', a shard's values, saved cursors, fences,
groups and deletions may have gone back, so it refuses to answer from them. This lists those
values. Write again any that is wrong, and repeat any other change that may have been lost.
No timer fires meanwhile. This lists those that may have been cancelled or have fired.

With --yes it says that all of this is right. The state is then served as it is, timers fire,
and events are dropped by the namespaces, for good.

Unless those commands had --lock-ttl, such a shard also grants no lock for 24 h. To end that
sooner, add --lock-ttl here.

After 'tideline vouch', it lists any disks with records that the cluster went on without, and
--yes ends that problem in status.`,
		Example: `  tideline confirm-recovery
  tideline confirm-recovery --yes --lock-ttl 10s`,
		Args: arguments(0, 0),
	}, func(ctx context.Context, in invocation) error { return confirmRecovery(ctx, in, yes, lockTTL) })
	addLockTTLFlag(cmd, &lockTTL)
	// Lets retention and limits drop events again. Off, since a setting that is out of date drops them for
	// good: give it after reading the list (journal/confirming-a-recovery.md).
	cmd.Flags().BoolVar(&yes, "yes", false, "the namespaces and the state are right")
	withoutEnv(cmd, "yes")
	return cmd
}

func confirmRecovery(ctx context.Context, in invocation, yes bool, lockTTL time.Duration) error {
	// A shard's doubts begin just before it serves again. One that stays down must not hold up the others.
	patience, cancel := context.WithTimeout(ctx, servingPatience)
	defer cancel()
	down := awaitServing(patience, in)
	if down != nil {
		down = fmt.Errorf("repeat this once every shard serves, since it doesn't cover the others: %w", down)
	}
	status, err := statusAfterElection(ctx, in.client)
	if err != nil {
		return err
	}
	if !overview.HasLeader(status) {
		return errors.New("nothing was changed, since the epoch store has no leader: `tideline status` says what it waits for")
	}
	if !yes {
		err := errors.Join(listNamespaces(ctx, in, ""), listUnsureTrims(ctx, in), listUnsureChanges(ctx, in), listUnsureValues(ctx, in),
			listUnsureTimers(ctx, in, overview.Newest(status).ClusterVersion))
		if err != nil {
			return err
		}
	}
	node, leftOut := overview.Newest(status), noteLeftOut(in, status)
	switch settled := node.UnconfirmedRecovery == 0 && !node.StateInDoubt && !node.LocksInDoubt && !leftOut; {
	case settled && down != nil:
		return down
	case settled:
		return in.out.result(map[string]any{"confirmed": false}, "No recovery is waiting to be confirmed.")
	case !yes:
		return errors.New("nothing was changed: if these namespaces and values are right, and none is missing, add --yes")
	}
	if lockTTL, err = announceLockWait(in, lockTTL); err == nil && lockTTL != 0 {
		err = operator.New(in.client).ConfirmLocks(ctx, node, lockTTL)
	}
	if err == nil && leftOut {
		err = operator.New(in.client).ConfirmLeftOut(ctx, node)
	}
	if err != nil {
		return err
	}
	if err := operator.New(in.client).ConfirmRecovery(ctx, node); err != nil {
		return err
	}
	if lockTTL == 0 && node.LocksInDoubt {
		in.out.note("Some shards still grant no lock or place in a group. To end that, repeat this with the longest TTL in use as --lock-ttl.")
	}
	if down != nil {
		return fmt.Errorf("the recovery is confirmed so far, but %w", down)
	}
	return in.out.result(map[string]any{"confirmed": true}, "The recovery is confirmed. The state is served, and retention and limits drop events again.")
}

// noteLeftOut names each node that has the problem records_left_out, and reports whether there is one.
func noteLeftOut(in invocation, status client.Status) (found bool) {
	for _, n := range status.Nodes {
		for _, p := range n.Findings {
			if p.Kind == api.ProblemRecordsLeftOut.Name {
				found = true
				in.out.note("%s: %s.", n.Address, p.Text)
			}
		}
	}
	return found
}

func listUnsureValues(ctx context.Context, in invocation) error {
	values, err := in.client.ValuesWithUnsure(ctx, "")
	if err != nil {
		return fmt.Errorf("list the unsure values: %w", err)
	}
	for _, v := range values {
		if v.Unsure {
			err = errors.Join(err, in.out.result(map[string]any{"type": "unsure_value", "key": v.Key}, "The value of %s is unsure.", printable(v.Key)))
		}
	}
	return err
}

func listUnsureTrims(ctx context.Context, in invocation) error {
	trims, err := operator.New(in.client).UnsureTrims(ctx)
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

func listUnsureChanges(ctx context.Context, in invocation) error {
	changes, err := operator.New(in.client).UnsureChanges(ctx)
	if err != nil {
		return fmt.Errorf("list the changes of groups and fences that were left out: %w", err)
	}
	for _, c := range changes {
		line, text := describeUnsure(c)
		if err := in.out.result(line, "%s", text); err != nil {
			return err
		}
	}
	return nil
}

func describeUnsure(c operator.UnsureChange) (line map[string]any, text string) {
	name := printable(c.Name)
	switch c.Kind {
	case api.UnsureGroupDeletion:
		return map[string]any{"type": "unsure_group_deletion", "group": c.Name},
			fmt.Sprintf("An unsure deletion of group %s was left out. To repeat it, use `tideline group delete`", name)
	case api.UnsureGroupReset:
		return map[string]any{"type": "unsure_group_reset", "group": c.Name},
			fmt.Sprintf("An unsure reset of group %s has left it at the earlier start. To repeat it, use `tideline group reset`", name)
	}
	on, flag := "stream", ""
	if c.Kind == api.UnsureCursorFenceRemoval {
		on, flag = "cursor_name", " --cursor"
	}
	return map[string]any{"type": "unsure_fence_removal", on: c.Name, "lock": c.Lock},
		fmt.Sprintf("An unsure removal of the fence of lock %s on %s was left out. To repeat it, use `tideline fence remove%s` after --yes", printable(c.Lock), name, flag)
}
