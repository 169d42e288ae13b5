package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

func newKVCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kv (put | get | delete | list | watch)",
		Short: "Keep values under keys, for good",
		Long: `A key has one value of up to 64 KiB, which stays until it is replaced or deleted. Every change
gives it a higher revision, which --if-revision can require. A saved cursor is a value too.
The VALUE - stands for all of standard input, byte for byte, unless it comes after --.`,
		Example: `  tideline kv put config/limit 100
  tideline kv put config/owner me --if-revision 0   # only if it has none
  tideline kv watch config/`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say put, get, delete, list or watch") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		newKVChangeCommand("put KEY VALUE", "Give a key a value, and print its revision", 2),
		newKVChangeCommand("delete KEY", "Remove a key's value, if it has one", 1),
		clientCommand(&cobra.Command{Use: "get KEY", Short: "Print a key's value, or fail if it has none", Args: arguments(1, 1)}, getValue),
		newKVListCommand(),
		newKVWatchCommand(),
	)
	return cmd
}

func newKVChangeCommand(use, short string, args int) *cobra.Command {
	var revision uint64
	cmd := clientCommand(&cobra.Command{Use: use, Short: short, Args: arguments(args, args)}, func(ctx context.Context, in invocation) error {
		fence, err := givenFence(in.Command)
		if err != nil {
			return err
		}
		var ack client.Ack
		key, o := in.args[0], client.PutOptions{IfRevision: ifGiven(in.Command, "if-revision", &revision), Fence: fence}
		if len(in.args) == 2 {
			ack, err = putValue(ctx, in, o)
		} else {
			ack, err = in.client.Delete(ctx, key, o)
		}
		if err != nil || ack.Revision == 0 && !in.out.json {
			return err
		}
		return in.out.result(valueJSON{Key: key, Revision: ack.Revision}, "%d", ack.Revision)
	})
	// For why it is off and when to use it, see client.SaveOptions.
	cmd.Flags().Uint64Var(&revision, "if-revision", 0, "fail unless the key is at revision `R`; that of an absent key is 0")
	addFenceFlag(cmd, "fail if the key has taken a later token of this lock, given as `LOCK=TOKEN`")
	withoutEnv(cmd, "if-revision")
	return cmd
}

func putValue(ctx context.Context, in invocation, o client.PutOptions) (_ client.Ack, err error) {
	value := []byte(in.args[1])
	if in.meansStdin(1) {
		stdin := interruptible{ctx, &notEmpty{input: in.InOrStdin()}}
		if value, err = io.ReadAll(io.LimitReader(stdin, api.MaxInstanceBytes+1)); err != nil {
			return client.Ack{}, err
		} else if len(value) > api.MaxInstanceBytes {
			return client.Ack{}, fmt.Errorf("standard input is over the limit of %d bytes for a value", api.MaxInstanceBytes)
		}
	}
	return in.client.Put(ctx, in.args[0], value, o)
}

// valueJSON is a client.Value in JSON.
type valueJSON struct {
	Key      string  `json:"key"`
	Revision uint64  `json:"revision"`
	Text     *string `json:"value,omitempty"`
	Binary   []byte  `json:"value_base64,omitempty"`
	Unsure   bool    `json:"unsure,omitempty"`
}

func toValueJSON(v client.Value) valueJSON {
	if utf8.Valid(v.Data) {
		return valueJSON{Key: v.Key, Revision: v.Revision, Unsure: v.Unsure, Text: new(string(v.Data))}
	}
	return valueJSON{Key: v.Key, Revision: v.Revision, Unsure: v.Unsure, Binary: v.Data}
}

func getValue(ctx context.Context, in invocation) error {
	v, err := in.client.Get(ctx, in.args[0])
	if err != nil {
		return err
	}
	if v.Unsure {
		in.out.note("This value is unsure: a recovery kept it, but its write may have been refused.")
	}
	if in.out.json || isTerminal(in.out.stdout) {
		return in.out.result(toValueJSON(v), "%s", v.Data)
	}
	_, err = in.out.stdout.Write(v.Data)
	return err
}

func newKVListCommand() *cobra.Command {
	var includeUnsure bool
	cmd := clientCommand(&cobra.Command{Use: "list [PREFIX]", Short: "Print keys and their values", Args: arguments(0, 1)}, func(ctx context.Context, in invocation) error {
		list := in.client.Values
		if includeUnsure {
			list = in.client.ValuesWithUnsure
		}
		values, err := list(ctx, append(in.args, "")[0])
		for _, v := range values {
			err = errors.Join(err, in.out.result(toValueJSON(v), "%s", describeValue(v)))
		}
		return err
	})
	// Shows what there is to put right after a loss. Off, since any value may have gone back (journal/doubt-after-a-loss.md).
	cmd.Flags().BoolVar(&includeUnsure, "include-unsure", false, "after a loss, print what is left instead of failing")
	withoutEnv(cmd, "include-unsure")
	return cmd
}

func describeValue(v client.Value) string {
	text := v.Key + " " + printable(string(v.Data))
	if v.Unsure {
		return "(unsure) " + text
	}
	return text
}

func newKVWatchCommand() *cobra.Command {
	w := watchCommand{ofValues: true, listed: listed{}}
	cmd := clientCommand(&cobra.Command{
		Use:   "watch PREFIX",
		Short: "Print the values under a prefix, and then each change",
		Long: `Print the values whose keys start with PREFIX, and then each change, until interrupted.
After a "resync" the values of that shard are printed again, and replace all its earlier ones.`,
		Args: arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		f, err := feed.Open(ctx, in.client, feed.Source{Values: &in.args[0]}, client.WatchOptions{After: client.Cursor(w.after)})
		if err != nil {
			return err
		}
		defer f.Close()
		w.resumed = w.after != ""
		return unlessInterrupted(ctx, w.printAll(ctx, f, in.out))
	})
	cmd.Flags().StringVar(&w.after, "after", "", "start after `CURSOR`, without the present values")
	withoutEnv(cmd, "after")
	return cmd
}

// value prints a change to a value, or one of a snapshot's.
func (o *output) value(change client.EventType, v client.Value, shard uint32, cursor client.Cursor) error {
	line := struct {
		Type string `json:"type"`
		valueJSON
		Shard  uint32        `json:"shard"`
		Cursor client.Cursor `json:"cursor"`
	}{change.String(), toValueJSON(v), shard, cursor}
	if change == client.ValueDeleted {
		line.Text = nil
		return o.result(line, "%s %s", change, v.Key)
	}
	return o.result(line, "%s %s", change, describeValue(v))
}
