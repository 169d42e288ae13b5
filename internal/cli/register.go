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

const (
	// regainPause is the wait after a failed try at registering again.
	regainPause = time.Second
	// regainTimeout is as good as none. One call finds out what became of its write, however
	// long the outage, whereas a second would take the first one's instance for a successor.
	regainTimeout = 365 * 24 * time.Hour
	// expirySlack is well over how long a silent lease outlives its TTL.
	expirySlack = 10 * time.Second
)

type registerCommand struct {
	instance  client.Instance
	meta      []string
	ifAbsent  bool
	linger    time.Duration
	deadlines *supervisor.Deadlines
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
that it can't delay its own end.`,
		Example: `  tideline register billing billing-1 --endpoint 10.0.0.7:8080 --meta zone=a -- ./billing

  # Only one at a time:
  tideline register locks nightly --endpoint "$HOSTNAME:0" --if-absent -- ./nightly-job`,
		Args: argumentsBeforeCommand(2),
	}, r.run)
	cmd.Flags().StringVar(&r.instance.Endpoint, "endpoint", "", "where the instance is reached, as `HOST:PORT` (required)")
	cmd.Flags().DurationVar(&r.instance.TTL, "ttl", 10*time.Second, "how long the lease outlives its last renewal")
	// Keeps a lone holder's incarnation through an outage of its own network. Unset, since the expiry
	// of one that has died then comes as much later (journal/unheard-leases.md).
	cmd.Flags().DurationVar(&r.linger, "linger", 0, "how long the instance stays unheard after its TTL before it expires; 0 is at once (default: the cluster decides)")
	cmd.Flags().StringArrayVar(&r.meta, "meta", nil, "metadata, as `KEY=VALUE`; may be repeated")
	// Makes the registration a lock, whose command is stopped before the lease can end. Off, since an
	// outage of the cluster then stops the command too: use it for a job of which only one may run.
	// The gain wasn't measured (journal/stopping-a-locks-command.md).
	cmd.Flags().BoolVar(&r.ifAbsent, "if-absent", false, "fail if the instance is live and not unheard, instead of replacing it")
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
	if in.Flags().Changed("linger") {
		r.instance.Linger = &r.linger
	}
	lease, err := r.register(ctx, in, nil)
	if err != nil {
		return err
	}

	// The lease is kept for as long as the work goes on, even after an interrupt.
	working, stopWork := context.WithCancel(ctx)
	defer stopWork()
	finished := make(chan error, 1)
	go func(incarnation uint64) {
		defer stopWork()
		finished <- r.work(working, in, incarnation)
	}(lease.Incarnation())
	for {
		select {
		case err := <-finished:
			return errors.Join(err, r.deregister(context.WithoutCancel(ctx), in, lease))
		case <-lease.Done():
			lease, err = r.regain(working, in, lease.Status().Err)
			if errors.Is(err, context.Canceled) {
				return <-finished
			}
			if err != nil {
				stopWork()
				return errors.Join(fmt.Errorf("lost the lease: %w", err), <-finished)
			}
		}
	}
}

func (r *registerCommand) register(ctx context.Context, in invocation, replaces *uint64) (*client.Lease, error) {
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

// A regainer tries to register an instance until it can, or must give up.
type regainer struct {
	instance client.Instance
	out      *output
	// register takes the name if it is free, or has the given incarnation. It doesn't use IfAbsent,
	// since a lock never refills a list.
	register func(replaces uint64) (*client.Lease, error)
	discover func() (client.Listing, error)
}

func (g regainer) run(ctx context.Context) (*client.Lease, error) {
	// After an unknown outcome, the instance may be one of these tries, which nothing renews.
	// It was registered by the first conflict since, for one client's writes keep their order.
	var unsure bool
	var firstConflict time.Time
	var abandoned uint64
	for {
		lease, err := g.register(abandoned)
		switch {
		case lease != nil, errors.Is(err, client.ErrDenied):
			return lease, err
		case errors.Is(err, client.ErrConflict):
			if firstConflict.IsZero() {
				firstConflict = time.Now()
			}
			if !unsure {
				return nil, err
			}
			var succeeded bool
			if abandoned, succeeded = g.inspect(firstConflict); succeeded {
				return nil, err
			}
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, client.ErrOutcomeUnknown):
			unsure, firstConflict = true, time.Time{}
		}
		g.out.note("%v: trying again", err)
		select {
		case <-time.After(regainPause):
		case <-ctx.Done():
		}
	}
}

// inspect looks at who has the name. It returns the incarnation of a try of our own that is now
// unheard, or reports that the instance is certainly no such try from before the given time.
// A writer in doubt may keep one unmarked for any length of time, but a look-up says so.
func (g regainer) inspect(registeredBy time.Time) (abandoned uint64, succeeded bool) {
	overdue := time.Since(registeredBy) > g.instance.TTL+expirySlack
	listing, _ := g.discover() // One that fails lists nobody.
	for _, in := range listing.Instances {
		switch {
		case in.Name != g.instance.Name:
		case in.Endpoint == g.instance.Endpoint && in.Unheard:
			return in.Incarnation, false
		default:
			return 0, in.Endpoint != g.instance.Endpoint || overdue && !listing.ExpiryHeld
		}
	}
	return 0, false
}

func (r *registerCommand) deregister(ctx context.Context, in invocation, lease *client.Lease) error {
	ack, err := lease.Deregister(ctx)
	if err != nil {
		return fmt.Errorf("deregistering failed, so the instance will expire instead: %w", err)
	}
	return r.print(in.out, client.Deregistered, ack)
}

func (r *registerCommand) print(out *output, change client.EventType, ack client.Ack) error {
	e := client.Event{Type: change, Shard: ack.Shard, Epoch: ack.Epoch, Offset: ack.Offset, Instance: &r.instance}
	return out.record(e, ack.Cursor(), false)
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
	if err := supervisor.Run(ctx, child, deadlines); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", command[0], err)
	}
	return nil
}
