package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
)

func newInstanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instance",
		Short: "Drain or evict an instance of a service",
		Long: `A drained instance stays registered, and DNS and the resolver leave it out. It stays so
whatever its holder or its check says, until it is undrained or registers anew.

Evicting is for an instance that is dead and has a long TTL or linger. One that still runs
may register again, as "tideline register" does. Evicting a lock's holder frees the lock
while that holder may still be at work.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say what to do: drain, undrain or evict") },
	}
	new(clientFlags).add(cmd)
	drain := func(drained bool) instanceChange {
		return func(c *client.Client, ctx context.Context, service, instance string) (client.Ack, error) {
			return c.DrainInstance(ctx, service, instance, drained)
		}
	}
	cmd.AddCommand(
		instanceCommand("drain", "Keep new traffic away from an instance", drain(true)),
		instanceCommand("undrain", "Undo a drain", drain(false)),
		instanceCommand("evict", "Remove an instance now", (*client.Client).EvictInstance),
	)
	return cmd
}

type instanceChange func(c *client.Client, ctx context.Context, service, instance string) (client.Ack, error)

func instanceCommand(verb, short string, change instanceChange) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " SERVICE INSTANCE", Short: short, Args: arguments(2, 2)}
	return clientCommand(cmd, func(ctx context.Context, in invocation) error {
		ack, err := change(in.client, ctx, in.args[0], in.args[1])
		if err != nil {
			return err
		}
		line := map[string]any{"service": in.args[0], "instance": in.args[1], "cursor": ack.Cursor()}
		return in.out.result(line, "%sed %s %s", verb, in.args[0], in.args[1])
	})
}
