package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func newGroupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "group (create | set | reset | delete | pending | parked | retry | discard)",
		Short: "Manage a consumer group, and its parked events",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return usagef("say create, set, reset, delete, pending, parked, retry or discard; `tideline groups` shows the groups")
		},
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		newGroupCreateCommand(), newGroupSetCommand(), newGroupResetCommand(), newGroupPendingCommand(),
		groupCommand("delete GROUP", "Remove a group that has no members, and its progress", "deleted", (*client.Client).DeleteGroup),
		newParkedCommand("parked", "List a group's parked events", (*client.Client).Parked),
		newParkedCommand("retry", "Have parked events delivered again", (*client.Client).RetryParked),
		newParkedCommand("discard", "Give up parked events, which stay in their streams", (*client.Client).DiscardParked),
	)
	return cmd
}

func groupCommand(use, short, done string, change func(*client.Client, context.Context, string) error) *cobra.Command {
	return clientCommand(&cobra.Command{Use: use, Short: short, Args: arguments(1, 1)}, func(ctx context.Context, in invocation) error {
		if err := change(in.client, ctx, in.args[0]); err != nil {
			return err
		}
		return in.out.result(map[string]string{"group": in.args[0]}, "%s %s", done, in.args[0])
	})
}

func newGroupCreateCommand() *cobra.Command {
	var g client.Group
	var from string
	cmd := &cobra.Command{Use: "create GROUP --streams PREFIX", Short: "Create a group before its first member, unless it exists", Args: arguments(1, 1)}
	clientCommand(cmd, func(ctx context.Context, in invocation) error {
		start, err := parseStart(from)
		if err != nil {
			return err
		}
		g.Name = in.args[0]
		created, err := in.client.EnsureGroup(ctx, g, start)
		if err != nil {
			return err
		}
		line := map[string]any{"group": g.Name, "created": created}
		if created {
			return in.out.result(line, "created %s", g.Name)
		}
		return in.out.result(line, "%s exists already, and keeps its place", g.Name)
	})
	addDefinitionFlags(cmd, &g.Streams, &from, &g.ParkAfter)
	return cmd
}

func newGroupSetCommand() *cobra.Command {
	var parkAfter int
	cmd := groupCommand("set GROUP --park-after N", "Change when a group parks an event", "changed", func(c *client.Client, ctx context.Context, name string) error {
		return c.SetParkAfter(ctx, name, parkAfter)
	})
	addParkFlag(cmd, &parkAfter)
	cobra.CheckErr(cmd.MarkFlagRequired("park-after"))
	return cmd
}

func newGroupResetCommand() *cobra.Command {
	var from string
	cmd := groupCommand("reset GROUP --from TIME", "Have a group that has no members start again", "reset", func(c *client.Client, ctx context.Context, name string) error {
		start, err := parseStart(from)
		if err != nil {
			return err
		}
		return c.ResetGroup(ctx, name, start)
	})
	cmd.Flags().StringVar(&from, "from", "", "start at `TIME`: "+startForms)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	withoutEnv(cmd, "from")
	return cmd
}

const startForms = "oldest, now, a time in RFC 3339, or a duration ago"

func addDefinitionFlags(cmd *cobra.Command, streams, from *string, parkAfter *int) {
	cmd.Flags().StringVar(streams, "streams", "", "the group consumes every stream whose name starts with `PREFIX`")
	cmd.Flags().StringVar(from, "from", "oldest", "a new group starts at `TIME`: "+startForms+" (only group create takes now)")
	addParkFlag(cmd, parkAfter)
	cobra.CheckErr(cmd.MarkFlagRequired("streams"))
	withoutEnv(cmd, "streams", "from")
}

// addParkFlag adds --park-after. For why it is off and when to use it, see client.Group.
func addParkFlag(cmd *cobra.Command, parkAfter *int) {
	cmd.Flags().IntVar(parkAfter, "park-after", 0, "set an event aside once it has failed `N` times, and let its stream go on; 0 is never")
	withoutEnv(cmd, "park-after")
}

func parseStart(text string) (client.Start, error) {
	start, err := client.ParseStart(text)
	if err != nil {
		return start, usagef("--from %q: give %s", text, startForms)
	}
	return start, nil
}

func newParkedCommand(verb, short string, do func(*client.Client, context.Context, string, client.ParkedFilter) ([]*api.ParkedEvent, error)) *cobra.Command {
	var f client.ParkedFilter
	var offset uint64
	cmd := clientCommand(&cobra.Command{Use: verb + " GROUP", Short: short, Args: arguments(1, 1)}, func(ctx context.Context, in invocation) error {
		f.Offset = ifGiven(in.Command, "offset", &offset)
		events, err := do(in.client, ctx, in.args[0], f)
		if err != nil {
			return err
		}
		rows := [][]any{{"STREAM", "SHARD", "OFFSET", "ERROR"}}
		for _, e := range events {
			if rows = append(rows, []any{e.Stream, e.Shard, e.Offset, e.Error}); in.out.json {
				err = errors.Join(err, in.out.object(map[string]any{"stream": e.Stream, "shard": e.Shard, "offset": e.Offset, "error": e.Error, "retrying": e.Retrying}))
			}
		}
		if in.out.json {
			return err
		}
		return in.out.table(rows)
	})
	cmd.Flags().StringVar(&f.Stream, "stream", "", "only those of stream `S`")
	cmd.Flags().Uint64Var(&offset, "offset", 0, "with --stream, only the one at offset `N`")
	withoutEnv(cmd, "stream", "offset")
	return cmd
}
