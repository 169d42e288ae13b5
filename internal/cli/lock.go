package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/supervisor"
)

func newLockCommand() *cobra.Command {
	var o client.LockOptions
	cmd := clientCommand(&cobra.Command{
		Use:   "lock NAME [flags] [-- COMMAND...]",
		Short: "Wait for a lock, and run a command while holding it",
		Long: `Wait for a turn at the lock NAME, run COMMAND, release the lock, and exit with COMMAND's
code. Turns go in the order of arrival. To elect a leader, run this on every candidate.
Without COMMAND, show who holds the lock and who waits.

COMMAND is stopped before the lock can pass on: without a renewal it gets SIGTERM after
three quarters of the TTL, and SIGKILL after nine tenths. Then lock fails. Nothing can
stop it in time on a machine that is frozen whole, so give what the lock protects the
fencing token in $TIDELINE_INCARNATION, as append --fence NAME=TOKEN takes it. On Linux,
without the right to raise priorities, COMMAND runs at nice 19. Unless lock runs as root,
COMMAND can't become another user, so put sudo before tideline, not before COMMAND.`,
		Example: `  tideline lock jobs/nightly -- ./nightly-job
  tideline lock scheduler --value "$HOSTNAME:8080" -- ./scheduler
  tideline lock scheduler   # who leads?`,
		Args: argumentsBeforeCommand(1),
	}, func(ctx context.Context, in invocation) error {
		switch {
		case o.TTL < api.MinTTL || o.TTL > api.MaxTTL:
			return usagef("--ttl must be from %v to %v", api.MinTTL, api.MaxTTL)
		case len(in.args) > 1:
			return runLocked(ctx, in, o)
		case in.ArgsLenAtDash() >= 0:
			return usagef("give a COMMAND after --")
		}
		return showLock(ctx, in)
	})
	cmd.Flags().DurationVar(&o.TTL, "ttl", client.DefaultTTL, "how long the lock waits for this holder, if it dies")
	cmd.Flags().StringVar(&o.Value, "value", "", "show `VALUE` to those who ask who holds it (default: this host's name)")
	withoutEnv(cmd, "value")
	return cmd
}

func runLocked(ctx context.Context, in invocation, o client.LockOptions) error {
	if !in.Flags().Changed("value") {
		o.Value, _ = os.Hostname()
	}
	defer in.out.detach()()
	deadlines := supervisor.NewDeadlines()
	o.OnRenew = func(status client.LeaseStatus) { stopBeforeExpiry(deadlines, status, o.TTL) }
	o.OnRetry = func(err error) { in.out.note("not in the queue of the lock %s, and trying again: %v", in.args[0], err) }
	waiting := time.AfterFunc(time.Second, func() { in.out.note("waiting for the lock %s", in.args[0]) })
	queueing, stopQueueing := supervisor.BeforeCommand(ctx)
	defer stopQueueing()
	lock, err := in.client.Lock(queueing, in.args[0], o)
	if waiting.Stop(); err != nil {
		return fmt.Errorf("%s was not run: %w", in.args[1], err)
	}
	o.OnRenew(lock.LeaseStatus())

	working, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(lock.Context(), func() {
		stop()
		deadlines.Lost()
	})()
	err = supervise(working, in, in.args[1:], lock.Token(), deadlines)
	if lock.Context().Err() != nil {
		err = errors.Join(fmt.Errorf("lost the lock: %w", context.Cause(lock.Context())), withoutStatus(err))
	}
	if failure := lock.Unlock(context.WithoutCancel(ctx)); failure != nil {
		in.out.note("the lock will pass on after its TTL, since releasing it failed: %v", failure)
	}
	return err
}

func showLock(ctx context.Context, in invocation) error {
	state, err := in.client.LockState(ctx, in.args[0])
	if reason := state.ExpiryHeldReason; reason != "" {
		in.out.note("dead contenders may be listed, because %s", reason.Explain())
	}
	queue := state.Queue
	if err == nil && len(queue) == 0 {
		in.out.note("%s is free", in.args[0])
	}
	for i, h := range queue {
		turn := [...]string{"holds", "waits"}[min(i, 1)]
		line := map[string]any{"lock": in.args[0], "held": i == 0, "fencing_token": h.Token, "value": h.Value}
		err = errors.Join(err, in.out.result(line, "%s %d %s", turn, h.Token, printable(h.Value)))
	}
	return err
}
