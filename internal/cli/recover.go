package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/operator"
)

func newRecoverCommand() *cobra.Command {
	var options operator.RecoverOptions
	var dryRun bool
	cmd := clientCommand(&cobra.Command{
		Use:   "recover --lost NODE,...",
		Short: "Go on without a quorum that is gone for good, as a new history",
		Long: `When most of the epoch store's voters have lost their disks, go on from the disks that
are left, even a single one. Name the members that are gone in --lost, by their addresses.
Every other member must be running, and so must every node in a --join list that you
don't name there too. Empty nodes can then join, at any address.

It gives up whatever only the lost disks had, acknowledged writes included. So first put
back any disk that you still have, and see 'tideline vouch' if one machine is missing.
--dry-run says how recent the surviving copies are, and which steps follow.

No node can know that the lost ones are not just cut off, or that its own disk is not an
old copy from before other members joined. If you are wrong, the cluster splits in two,
and the side that you gave up stops as soon as it hears of this one.
Make sure that they are stopped, check the members that 'tideline status' lists, and give
--addr every node that you know of. The command refuses whatever it can see to be wrong.

The cluster goes on as a new history. A cursor from beyond the fork gets one resync.
Records that the disks have are kept, but those not known to be committed take
'tideline read --include-unsure'. New offsets and fencing tokens go on from this machine's
time of day, and the command refuses if most nodes' clocks differ from that. If a clock may
have been wrong, now or in an earlier recovery, give the highest token in use as --above.

Nothing is removed on a guess. Unsure trims and deletions are left out. Until you run
'tideline confirm-recovery', no event ages out, and state that may have gone back isn't served.

The lost disks may have granted a lock whose holder still runs. Give the longest TTL of
any lock or group member as --lock-ttl, and the command first waits that long. Without it,
shards that lose records grant none for 24 h, or until 'tideline confirm-recovery --lock-ttl'.

The map may lack a revocation, so every token is revoked. First save
'tideline token list --unconfirmed --json' in a file, for 'tideline token create --from'.
In a cluster with tokens, it takes --certs.

If voters have lost only their Raft logs, leave --lost out, and keep them running.`,
		Example: `  tideline recover --addr 10.0.0.1:7400 --lost 10.0.0.2:7400,10.0.0.3:7400`,
		Args:    arguments(0, 0),
	}, func(ctx context.Context, in invocation) error {
		if dryRun {
			return previewRecovery(ctx, in, options)
		}
		return runRecover(ctx, in, options)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say what would be lost and which steps follow, and change nothing")
	cmd.Flags().StringSliceVar(&options.Lost, "lost", nil, "give up the disks of the members at `NODE,...`")
	addAboveFlag(cmd, &options.Above)
	addLockTTLFlag(cmd, &options.LockTTL)
	withoutEnv(cmd, "lost", "dry-run")
	return cmd
}

// addAboveFlag adds --above. For what it gains and when to use it, see operator.RecoverOptions.
func addAboveFlag(cmd *cobra.Command, above *uint64) {
	cmd.Flags().Uint64Var(above, "above", 0, "have every new offset and fencing token exceed `N`")
	withoutEnv(cmd, "above")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *above > api.MaxAbove {
			return usagef("--above must be at most %d", uint64(api.MaxAbove))
		}
		return nil
	}
}

func addLockTTLFlag(cmd *cobra.Command, ttl *time.Duration) {
	cmd.Flags().DurationVar(ttl, "lock-ttl", 0, "the longest TTL of any lock or group member, which is first waited for")
}

// announceLockWait says what --lock-ttl is about to cost, and returns it as the client takes it.
func announceLockWait(in invocation, ttl time.Duration) (time.Duration, error) {
	switch {
	case ttl < 0 || ttl > api.MaxTTL:
		return 0, usagef("--lock-ttl must be from 0 to %v", api.MaxTTL)
	case ttl == 0 && !in.Flags().Changed("lock-ttl"):
		return 0, nil
	case ttl == 0:
		return -1, nil
	}
	in.out.note("Nothing is changed for %v, so that the holders of any lost locks have stopped (--lock-ttl).", ttl)
	return ttl, nil
}

func noteDoubts(in invocation, lockTTL time.Duration) {
	in.out.note("A shard whose state lacks the lost records serves no older value, fence or group until `tideline confirm-recovery --yes`.")
	if lockTTL == 0 {
		in.out.note("Nor does it grant a lock or a place in a group for 24 h, unless you give that command --lock-ttl.")
	}
}

func runRecover(ctx context.Context, in invocation, options operator.RecoverOptions) (err error) {
	// A refusal is left to Recover, which waits for nodes that have only just stopped or started.
	if p, err := foresee(ctx, in, options); err == nil {
		in.out.note("%s", p.losses())
	}
	if options.LockTTL, err = announceLockWait(in, options.LockTTL); err != nil {
		return err
	}
	recovery, err := operator.New(in.client).Recover(ctx, options)
	if err != nil {
		return err
	}
	line := struct {
		History   string   `json:"history"`
		Survivors []string `json:"survivors"`
	}{fmt.Sprintf("%016x", recovery.History), recovery.Survivors}
	if err := in.out.result(line, "The cluster goes on from %s, as a new history.", strings.Join(line.Survivors, ", ")); err != nil {
		return err
	}
	in.out.note("The namespaces may be out of date, so no event ages out until you confirm them. Once the cluster serves, run `tideline confirm-recovery`.")
	noteDoubts(in, options.LockTTL)
	if len(recovery.Survivors) == 1 {
		in.out.note("One node alone serves nothing. Unless they are waiting already, start two more with empty data directories and --join %s.", recovery.Survivors[0])
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, servingPatience)
	defer cancel()
	if err := awaitServing(ctx, in); err != nil {
		in.out.note("So far, %v. `tideline status` says what the others wait for, such as `tideline accept-loss`.", err)
	} else {
		in.out.note("Every shard serves. Look at `tideline status`, which lists any older records that only the lost disks had.")
	}
	return nil
}
