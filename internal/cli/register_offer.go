package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
)

// This file decides when register's instance is offered for traffic, and when it is draining.

// longestDrainWrite keeps an outage of the cluster from holding up the end of COMMAND.
const longestDrainWrite = 5 * time.Second

type offerFlags struct {
	checkURL                           string
	checkEvery, checkTimeout, drainFor time.Duration
	// check is nil without --check.
	check healthCheck
}

func (f *offerFlags) add(cmd *cobra.Command) {
	// Keeps traffic from an instance that is starting or unwell. Unset, since only the service
	// knows its URL: give it wherever there is one (journal/instance-health.md).
	cmd.Flags().StringVar(&f.checkURL, "check", "", "offer the instance only while this `URL` answers: http:// or https:// with a status under 400, or tcp://")
	cmd.Flags().DurationVar(&f.checkEvery, "check-every", time.Second, "the pause between checks")
	cmd.Flags().DurationVar(&f.checkTimeout, "check-timeout", 2*time.Second, "how long a check may take")
	cmd.Flags().DurationVar(&f.drainFor, "drain-for", 2*time.Second, "when interrupted, how long the instance is draining before COMMAND gets SIGTERM")
}

func (f *offerFlags) parse(cmd *cobra.Command) (err error) {
	switch {
	case f.checkEvery <= 0 || f.checkTimeout <= 0:
		return usagef("--check-every and --check-timeout must be more than 0")
	case f.drainFor < 0:
		return usagef("--drain-for can't be negative")
	case f.checkURL != "" || cmd.Flags().Changed("check"): // An empty one is usually a variable that a script didn't set.
		f.check, err = parseHealthCheck(f.checkURL)
	}
	return err
}

// followCheck keeps a lease, which began as draining, in step with the check until ctx or the lease ends.
func (r *registerCommand) followCheck(ctx context.Context, in invocation, lease *client.Lease) {
	// stored is false after an update that failed, since that may have taken effect or not.
	for first, draining, stored := true, true, true; ; first = false {
		if r.check != nil {
			limited, cancel := context.WithTimeout(ctx, r.checkTimeout)
			failure := r.check(limited)
			if cancel(); ctx.Err() != nil {
				return
			}
			if failure != nil && (first || !draining) {
				in.out.note("the check fails: %s", printable(failure.Error()))
			}
			if failed := failure != nil; failed != draining || !stored {
				draining, stored = failed, r.setDraining(ctx, in, lease, failed)
			}
		}
		select {
		case <-time.After(r.checkEvery):
		case <-lease.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// drain gives callers time to go elsewhere. It returns early if running ends.
func (r *registerCommand) drain(running context.Context, in invocation, lease *client.Lease) {
	limited, cancel := context.WithTimeout(running, longestDrainWrite)
	defer cancel()
	if _, err := lease.Update(limited, r.instance.Endpoint, r.instance.Meta, true); err == nil {
		in.out.note("draining for %v", r.drainFor)
		select {
		case <-time.After(r.drainFor):
		case <-running.Done():
		}
	}
}

func (r *registerCommand) setDraining(ctx context.Context, in invocation, lease *client.Lease, draining bool) (stored bool) {
	r.instance.Draining = draining
	ack, err := lease.Update(ctx, r.instance.Endpoint, r.instance.Meta, draining)
	if err == nil {
		_ = r.print(in.out, client.Updated, ack) // A closed output is no reason to stop the service.
	} else if ctx.Err() == nil {
		in.out.note("the instance could not be updated: %v", err)
	}
	return err == nil
}
