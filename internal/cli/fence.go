package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
)

// addFenceFlag adds --fence. For what it gains and when to use it, see client.AppendOptions.
func addFenceFlag(cmd *cobra.Command, usage string) {
	cmd.Flags().String("fence", "", usage)
	withoutEnv(cmd, "fence")
}

// givenFence returns the value of --fence, or the zero Fence without that flag.
func givenFence(cmd *cobra.Command) (client.Fence, error) {
	if flag := cmd.Flags().Lookup("fence"); flag.Changed {
		return parseFence(flag.Value.String())
	}
	return client.Fence{}, nil
}

// parseFence reads LOCK=TOKEN. An empty token, as from an unset variable, is bad usage.
func parseFence(text string) (client.Fence, error) {
	lock, number := text, ""
	if i := strings.LastIndexByte(text, '='); i >= 0 { // A name may have one too.
		lock, number = text[:i], text[i+1:]
	}
	token, err := input.Count(number)
	if err != nil {
		return client.Fence{}, usagef("the fence %q needs a number after its =, such as $TIDELINE_INCARNATION: %w", text, err)
	}
	if err := api.CheckFence(&api.Fence{Lock: lock, Token: token}); err != nil {
		return client.Fence{}, usagef("%w", err)
	}
	return client.Fence{Lock: lock, Token: token}, nil
}

func newFenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fence (list | raise | remove)",
		Short: "Manage the fences that keep a lock's former holders from writing",
		Long: `A stream or a saved cursor keeps the latest token of each lock that it was written
with, by append --fence or watch --fence, and refuses an earlier one. Such a fence
stays until it is removed.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say list, raise or remove") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		newFenceListCommand(),
		newFenceChangeCommand("raise", "Shut a lock's earlier holders out of a stream, without appending to it", (*client.Client).RaiseFence),
		newFenceChangeCommand("remove", "Remove a fence, unless it stands at a later token", (*client.Client).RemoveFence),
	)
	return cmd
}

// fenceLine is a fence, in JSON.
type fenceLine struct {
	Stream     string `json:"stream,omitempty"`
	CursorName string `json:"cursor_name,omitempty"`
	Lock       string `json:"lock"`
	Token      uint64 `json:"fencing_token"`
}

func lineOfFence(f client.KeptFence) fenceLine {
	m := f.Message()
	return fenceLine{m.GetStream(), m.GetCursorName(), f.Lock, f.Token}
}

func newFenceListCommand() *cobra.Command {
	var prefix string
	cmd := clientCommand(&cobra.Command{Use: "list", Short: "List the fences", Args: arguments(0, 0)}, func(ctx context.Context, in invocation) error {
		fences, err := in.client.Fences(ctx, prefix)
		if err != nil {
			return err
		}
		rows := [][]any{{"STREAM", "CURSOR", "LOCK", "TOKEN"}}
		for _, f := range fences {
			line := lineOfFence(f)
			if rows = append(rows, []any{cmp.Or(line.Stream, "-"), cmp.Or(line.CursorName, "-"), f.Lock, f.Token}); in.out.json {
				err = cmp.Or(err, in.out.object(line))
			}
		}
		if in.out.json {
			return err
		}
		return in.out.table(rows)
	})
	cmd.Flags().StringVar(&prefix, "prefix", "", "only of the streams and saved cursors whose names start with `P`")
	withoutEnv(cmd, "prefix")
	return cmd
}

func newFenceChangeCommand(verb, short string, change func(*client.Client, context.Context, client.KeptFence) (client.Ack, error)) *cobra.Command {
	var f client.KeptFence
	cmd := clientCommand(&cobra.Command{
		Use:     verb + " NAME LOCK=TOKEN",
		Short:   short,
		Example: "  tideline fence " + verb + " reports locks/nightly=$TIDELINE_INCARNATION",
		Args:    arguments(2, 2),
	}, func(ctx context.Context, in invocation) (err error) {
		f.Name = in.args[0]
		if f.Fence, err = parseFence(in.args[1]); err != nil {
			return err
		}
		if _, err := change(in.client, ctx, f); err != nil {
			return err
		}
		return in.out.result(lineOfFence(f), "%sd %s=%d on %s", verb, f.Lock, f.Token, f.Name)
	})
	cmd.Flags().BoolVar(&f.OfCursor, "cursor", false, "NAME is a saved cursor's, and not a stream's")
	withoutEnv(cmd, "cursor")
	return cmd
}
