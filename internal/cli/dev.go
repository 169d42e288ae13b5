package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	devStartLimit = time.Minute
	devStopLimit  = 10 * time.Second
)

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, until interrupted",
		Long: `Run a real cluster on this machine, a process for each node, until interrupted.
Kill or freeze one of them to see a failover.`,
		Example: `  tideline dev
  tideline dev --nodes 5 --data ./cluster   # keeps its data for next time`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Nodes < shardmap.Copies {
				return usagef("--nodes must be at least %d", shardmap.Copies)
			}
			// A cluster in --data keeps its own settings, so pass on only those that were given.
			if !cmd.Flags().Changed("shards") {
				config.Shards = 0
			}
			if !cmd.Flags().Changed("retention") {
				config.Retention = 0
			}
			return runDev(cmd.Context(), config, newOutput(cmd, false))
		},
	}
	cmd.Flags().IntVar(&config.Nodes, "nodes", 3, "how many nodes")
	cmd.Flags().StringVar(&config.Dir, "data", "", "keep data and logs in `DIR` (default: a temporary one, removed at the end)")
	cmd.Flags().IntVar(&config.Port, "port", 7400, "the first node's port; the others count up from it")
	cmd.Flags().IntVar(&config.Shards, "shards", node.DefaultShards, "how many shards a new cluster has")
	config.Retention = timing.Retention
	cmd.Flags().Var((*flags.Retention)(&config.Retention), "retention", "how long a new cluster keeps events, like 7d, or forever")
	return cmd
}

func runDev(ctx context.Context, config localcluster.Config, out *output) error {
	starting, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	out.note("Starting %d nodes...", config.Nodes)
	cluster, err := localcluster.Start(starting, config)
	if ctx.Err() != nil && err != nil {
		return nil
	}
	if err != nil {
		return err
	}
	defer cluster.Close()

	rows := [][]any{{"NODE", "PID", "LOG"}}
	for _, n := range cluster.Nodes() {
		rows = append(rows, []any{n.Addr, n.PID(), n.Log})
	}
	if err := out.table(rows); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, `
The cluster is ready. In another terminal, try:

  export TIDELINE_ADDR=%s
  tideline append greetings hello
  tideline read greetings
  tideline status

Its status page is at http://%s/. Press Ctrl-C to stop it.
`, strings.Join(cluster.Addrs(), ","), cluster.Addrs()[0])

	for {
		select {
		case crash := <-cluster.Crashes():
			out.note("%v", crash)
		case <-ctx.Done():
			out.note("Stopping...")
			stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), devStopLimit)
			defer cancel()
			return cluster.Stop(stopping)
		}
	}
}
