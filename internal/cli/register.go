package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/supervisor"
)

type registerCommand struct {
	instance  client.Instance
	meta      []string
	ifAbsent  bool
	linger    time.Duration
	deadlines *supervisor.Deadlines
	offerFlags
}

func newRegisterCommand() *cobra.Command {
	r := registerCommand{deadlines: supervisor.NewDeadlines()}
	cmd := clientCommand(&cobra.Command{
		Use:   "register SERVICE INSTANCE --endpoint HOST:PORT [flags] [-- COMMAND...]",
		Short: "Keep an instance of a service registered",
		Long: `Register an instance, and renew its lease until interrupted or until COMMAND
ends. Then deregister it, and exit with COMMAND's code. If this process dies,
COMMAND is killed at once, and the instance expires after its TTL. On Linux,
whatever COMMAND started ends with it.

With --check the instance is draining, and so gets no traffic, until the check passes and
whenever it fails. On SIGINT or SIGTERM it is draining for --drain-for, and then COMMAND
gets SIGTERM, and SIGKILL 10 s later. SIGHUP, SIGUSR1 and SIGUSR2 are passed on.

An instance that is silent for its TTL along with a node, or with many others, is
marked unheard instead: it leaves the lists, and comes back with its next renewal.
With --linger it is always marked at its TTL, and expires that much later.

If the lease expires meanwhile, say because this machine was cut off, the instance
is registered again, however long that takes. If another process takes the name,
or the token is revoked, COMMAND is sent SIGTERM and register fails.

With --if-absent the name is a lock, and COMMAND is stopped before the lease can
have expired: without a renewal it gets SIGTERM after three quarters of the TTL,
and SIGKILL after nine tenths. Then register fails. Nothing can stop a command in
time on a machine that is frozen whole, so give what the lock protects the fencing
token that COMMAND finds in $TIDELINE_INCARNATION, as append --fence and watch --fence
take it. On Linux, without the right to raise priorities, COMMAND runs at nice 19, so
that it can't delay its own end. Unless register runs as root, COMMAND can't become
another user, so put sudo before tideline, not before COMMAND.`,
		Example: `  tideline register billing billing-1 --endpoint 10.0.0.7:8080 --meta zone=a -- ./billing

  # Only one at a time:
  tideline register locks nightly --endpoint "$HOSTNAME:0" --if-absent -- ./nightly-job`,
		Args: argumentsBeforeCommand(2),
	}, r.run)
	cmd.Flags().StringVar(&r.instance.Endpoint, "endpoint", "", "where the instance is reached, as `HOST:PORT` (required)")
	cmd.Flags().DurationVar(&r.instance.TTL, "ttl", 10*time.Second, "how long the lease outlives its last renewal")
	// Keeps a lone holder's incarnation through an outage of its own network. Unset, since the expiry
	// of one that has died then comes as much later: set it if registering anew is costly (journal/unheard-leases.md).
	cmd.Flags().DurationVar(&r.linger, "linger", 0, "how long the instance stays unheard after its TTL before it expires; 0 is at once (default: the cluster decides)")
	cmd.Flags().StringArrayVar(&r.meta, "meta", nil, "metadata, as `KEY=VALUE`; may be repeated")
	// Makes the registration a lock, whose command is stopped before the lease can end. Off, since an
	// outage of the cluster then stops the command too: use it for a job of which only one may run.
	// The gain wasn't measured (journal/stopping-a-locks-command.md).
	cmd.Flags().BoolVar(&r.ifAbsent, "if-absent", false, "fail if the instance is live and not unheard, instead of replacing it")
	r.offerFlags.add(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("endpoint"))
	return cmd
}

func (r *registerCommand) run(ctx context.Context, in invocation) (err error) {
	r.instance.Service, r.instance.Name = in.args[0], in.args[1]
	if r.instance.Meta, err = parsePairs("--meta", r.meta); err != nil {
		return err
	}
	if r.instance.TTL < api.MinTTL || r.instance.TTL > api.MaxTTL {
		return usagef("--ttl must be from %v to %v", api.MinTTL, api.MaxTTL)
	}
	if r.linger < 0 || r.linger > api.MaxLinger {
		return usagef("--linger must be from 0 to %v", api.MaxLinger)
	}
	if err := api.CheckEndpoint(r.instance.Endpoint); err != nil {
		return usageError{err}
	}
	if err := r.offerFlags.parse(in.Command); err != nil {
		return err
	}
	if in.Flags().Changed("linger") {
		r.instance.Linger = &r.linger
	}
	flush := in.out.detach()
	defer flush()
	registering := ctx
	if len(in.args) > 2 {
		var stop func()
		registering, stop = supervisor.BeforeCommand(ctx)
		defer stop()
	}
	lease, err := r.register(registering, in, nil)
	if err != nil {
		return err
	}
	flush() // The registration comes before COMMAND's own output.

	// An interrupt ends offering first, and working only after the drain. The lease is kept until running has ended too.
	offering, stopOffering := context.WithCancel(ctx)
	defer stopOffering()
	working, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWork()
	running, ended := context.WithCancel(context.WithoutCancel(ctx))
	finished := make(chan error, 1)
	go func(incarnation uint64) {
		defer stopOffering()
		defer ended()
		finished <- commandFailure(ctx, r.work(working, in, incarnation))
	}(lease.Incarnation())
	for r.followCheck(offering, in, lease); offering.Err() == nil; r.followCheck(offering, in, lease) {
		if lease, err = r.regain(offering, in, lease.Status().Err); err != nil {
			if stopWork(); errors.Is(err, context.Canceled) {
				return <-finished
			}
			r.deadlines.Lost()
			return errors.Join(fmt.Errorf("lost the lease: %w", err), withoutStatus(<-finished))
		}
	}
	if len(in.args) > 2 && !r.ifAbsent && running.Err() == nil {
		r.drain(running, in, lease)
	}
	stopWork()
	return errors.Join(<-finished, r.deregister(context.WithoutCancel(ctx), in, lease))
}

func (r *registerCommand) register(ctx context.Context, in invocation, replaces *uint64) (*client.Lease, error) {
	r.instance.Draining = r.check != nil
	lease, err := in.client.Register(ctx, r.instance, client.LeaseOptions{
		IfAbsent: r.ifAbsent,
		Replaces: replaces,
		OnRenew:  r.setDeadline,
		OnChange: func(s client.LeaseStatus) {
			switch s.State {
			case client.AtRisk:
				in.out.note("renewals are not getting through: the lease may be lost")
			case client.Held:
				in.out.note("renewals are getting through again")
			}
		},
	})
	if errors.Is(err, client.ErrConflict) {
		return nil, fmt.Errorf("another process holds %s %s: %w", r.instance.Service, r.instance.Name, err)
	}
	if err != nil {
		return nil, err
	}
	r.setDeadline(lease.Status())
	r.instance.Incarnation = lease.Incarnation()
	return lease, r.print(in.out, client.Registered, lease.Ack())
}

// regain registers again after an expiry, but never takes the name from a successor.
func (r *registerCommand) regain(ctx context.Context, in invocation, cause error) (*client.Lease, error) {
	if r.ifAbsent || !errors.Is(cause, client.ErrNoLease) {
		return nil, cause
	}
	in.out.note("the lease has ended: registering again")
	ctx, cancel := context.WithTimeout(ctx, regainTimeout)
	defer cancel()
	return regainer{
		instance: r.instance,
		out:      in.out,
		register: func(replaces uint64) (*client.Lease, error) { return r.register(ctx, in, &replaces) },
		discover: func() (client.Listing, error) {
			return in.client.Discover(ctx, r.instance.Service, client.DiscoverOptions{IncludeUnheard: true})
		},
	}.run(ctx)
}

func (r *registerCommand) deregister(ctx context.Context, in invocation, lease *client.Lease) error {
	ack, err := lease.Deregister(ctx)
	if err == nil {
		return r.print(in.out, client.Deregistered, ack)
	}
	err = fmt.Errorf("deregistering failed, so the instance will expire instead: %w", err)
	lost := errors.Is(err, client.ErrNoLease) || errors.Is(err, client.ErrReplaced) || errors.Is(err, client.ErrDenied)
	if lost || len(in.args) == 2 {
		return err
	}
	in.out.note("%v", err) // The exit code is COMMAND's.
	return nil
}

func (r *registerCommand) print(out *output, change client.EventType, ack client.Ack) error {
	e := client.Event{Type: change, Shard: ack.Shard, Epoch: ack.Epoch, Offset: ack.Offset, Instance: &r.instance}
	return out.record(e, ack.Cursor(), bare)
}

// setDeadline tells COMMAND's supervisor how long the lease is sure to last. Without
// --if-absent there is no deadline: a service should outlast an outage of the cluster.
func (r *registerCommand) setDeadline(status client.LeaseStatus) {
	if r.ifAbsent {
		stopBeforeExpiry(r.deadlines, status, r.instance.TTL)
	}
}

func stopBeforeExpiry(deadlines *supervisor.Deadlines, status client.LeaseStatus, ttl time.Duration) {
	// SIGTERM leaves a renewal, due after a third of the TTL, over a third more to
	// get through. SIGKILL leaves time to find the processes on a busy machine.
	deadlines.Set(status.Until.Add(-ttl/4), status.Until.Add(-ttl/10))
}

// work runs COMMAND, if there is one, until it or ctx ends.
func (r *registerCommand) work(ctx context.Context, in invocation, incarnation uint64) error {
	command := in.args[2:]
	if len(command) == 0 {
		<-ctx.Done()
		return nil
	}
	return supervise(ctx, in, command, incarnation, r.deadlines)
}

// supervise runs a command until it ends, ctx ends or a deadline passes.
func supervise(ctx context.Context, in invocation, command []string, incarnation uint64, deadlines *supervisor.Deadlines) error {
	env := append(os.Environ(), fmt.Sprintf("TIDELINE_INCARNATION=%d", incarnation))
	child := supervisor.Command{Args: command, Env: env, Stdin: in.InOrStdin(), Stdout: in.OutOrStdout(), Stderr: in.ErrOrStderr()}
	if err := commandFailure(ctx, supervisor.Run(ctx, child, deadlines)); err != nil {
		return fmt.Errorf("%s: %w", command[0], err)
	}
	return nil
}

// commandFailure returns err if it is a failure. Once ctx has ended only an exit code is one, and dying of a signal is not.
func commandFailure(ctx context.Context, err error) error {
	const signalled = 128 // Shells and Java add this to the signal that ended them.
	status, exited := errors.AsType[supervisor.ExitStatus](err)
	if sig := syscall.Signal(status) - signalled; exited && sig != syscall.SIGTERM && sig != syscall.SIGINT || ctx.Err() == nil {
		return err
	}
	return nil
}

// withoutStatus keeps a command's exit code from becoming this program's, when the program has failed itself.
func withoutStatus(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}
