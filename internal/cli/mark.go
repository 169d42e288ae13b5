package cli

import (
	"context"
	"encoding/base64"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
)

func newMarkCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "mark [STREAM]",
		Short: "Print a mark, which keeps a late repeat of an append from being stored twice",
		Long: `Print a mark, which says how far the log has got. Take one just before the first
run of an append with an --idempotency-key, and give the same one to every run. A
run that comes too late for its key then fails, instead of being a new append.

Without STREAM the mark is good for every stream, and every shard must answer.`,
		Example: `  mark=$(tideline mark orders)
  tideline append orders paid --idempotency-key order-17 --mark "$mark"`,
		Args: arguments(0, 1),
	}, func(ctx context.Context, in invocation) error {
		stream := ""
		if len(in.args) > 0 {
			stream = in.args[0]
		}
		mark, err := in.client.KeyMark(ctx, stream)
		if err != nil {
			return err
		}
		text := base64.StdEncoding.EncodeToString(mark.Bytes()) // As in JSON, so HTTP callers can share it.
		return in.out.result(map[string]string{"mark": text}, "%s", text)
	})
}

func parseMark(ctx context.Context, c *client.Client, text string) (*client.Mark, error) {
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || text == "" {
		return nil, usagef("--mark is empty or garbled: give what `tideline mark` printed")
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	mark, err := cluster.ParseMark(encoded)
	return &mark, err
}
