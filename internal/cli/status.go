package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
)

type statusCommand struct {
	shards, check bool
}

func newStatusCommand() *cobra.Command {
	var s statusCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the shards, and anything wrong",
		Long: `Ask every node how it is. WRITES, REPLICAS and HOMES count the shards for which a
node is the writer, takes new records, and keeps the whole history. TO COPY is
what repair has yet to bring it.

status succeeds if any node answers. With --check it fails if anything is wrong.`,
		Example: `  tideline status
  tideline status --shards
  tideline status --json | jq .problems`,
		Args: arguments(0, 0),
	}, s.run)
	cmd.Flags().BoolVar(&s.shards, "shards", false, "list every shard too")
	cmd.Flags().BoolVar(&s.check, "check", false, "exit 1 if there is a problem")
	withoutEnv(cmd, "shards") // TIDELINE_SHARDS is serve's number.
	return cmd
}

func (s *statusCommand) run(ctx context.Context, in invocation) error {
	status, err := in.client.Status(ctx)
	if err != nil {
		return err
	}
	summary := overview.Summarize(status)
	var shards []shardLine
	if s.shards {
		shards = shardLines(status)
	}
	if in.out.json {
		err = in.out.object(statusJSON(summary, shards))
	} else {
		err = printStatus(in.out, summary, shards)
	}
	if err == nil && s.check && len(summary.Problems) > 0 {
		return errors.New("the cluster has problems")
	}
	return err
}

type shardLine struct {
	Shard    uint32   `json:"shard"`
	Epoch    uint64   `json:"epoch"`
	Serving  bool     `json:"serving"`
	Replicas []string `json:"replicas"` // The writer first.
	Homes    []string `json:"homes"`
	Horizon  uint64   `json:"horizon"`
	Reason   string   `json:"reason"`
}

func shardLines(status client.Status) []shardLine {
	serving := overview.Serving(status)
	var lines []shardLine
	for _, s := range overview.Newest(status).Shards {
		open := overview.OpenSegment(s)
		lines = append(lines, shardLine{s.Shard, open.GetEpoch(), serving[s.Shard], open.GetReplicas(), s.Homes, s.Horizon, open.GetReason()})
	}
	return lines
}

// statusJSON spells the summary out, because protobuf's JSON leaves out zeros
// and quotes large numbers.
func statusJSON(s *api.StatusResponse, shards []shardLine) map[string]any {
	nodes := make([]map[string]any, len(s.Nodes))
	for i, n := range s.Nodes {
		nodes[i] = map[string]any{
			"address": n.Address, "zone": n.Zone, "state": n.State, "up": n.Up, "voter": n.Voter,
			"writes": n.Writes, "replicas": n.Replicas, "homes": n.Homes, "repair_backlog": n.RepairBacklog,
			"disk_bytes": n.DiskBytes, "leases": n.Leases, "subscriptions": n.Subscriptions, "sessions": n.Sessions,
			"fault": n.Fault, "fault_ms": n.FaultMs, "relieved": n.Relieved, "probation_ms": n.ProbationMs,
		}
	}
	object := map[string]any{
		"cluster": s.Cluster, "leader": s.Leader, "map_version": s.MapVersion, "retention_ms": s.RetentionMs,
		"shards": s.Shards, "shards_serving": s.ShardsServing, "nodes": nodes, "problems": append([]string{}, s.Problems...),
	}
	if shards != nil {
		object["shard_list"] = shards
	}
	return object
}

func printStatus(out *output, s *api.StatusResponse, shards []shardLine) error {
	if s.Cluster == "" {
		fmt.Fprint(out.stdout, "No cluster has formed yet.\n\n")
	} else {
		fmt.Fprintf(out.stdout, "Cluster %s: %d of %d shards serving, retention %v, map version %d\n\n",
			s.Cluster, s.ShardsServing, s.Shards, time.Duration(s.RetentionMs)*time.Millisecond, s.MapVersion)
	}
	if err := out.table(nodeRows(s)); err != nil {
		return err
	}

	if shards != nil {
		rows := [][]any{{"SHARD", "EPOCH", "SERVING", "REPLICAS (WRITER FIRST)", "HOMES", "HORIZON", "EPOCH BEGAN BY"}}
		for _, s := range shards {
			rows = append(rows, []any{s.Shard, s.Epoch, s.Serving, strings.Join(s.Replicas, ","), strings.Join(s.Homes, ","), s.Horizon, s.Reason})
		}
		fmt.Fprintln(out.stdout)
		if err := out.table(rows); err != nil {
			return err
		}
	}

	verdict := "No problems."
	if len(s.Problems) > 0 {
		verdict = "Problems:\n  - " + strings.Join(s.Problems, "\n  - ")
	}
	_, err := fmt.Fprintf(out.stdout, "\n%s\n", verdict)
	return err
}

func nodeRows(s *api.StatusResponse) [][]any {
	rows := [][]any{{"NODE", "ZONE", "STATE", "HEALTH", "EPOCH STORE", "WRITES", "REPLICAS", "HOMES", "TO COPY", "DISK", "LEASES", "WATCHES"}}
	for _, n := range s.Nodes {
		role := ""
		if n.Address == s.Leader {
			role = "leader"
		} else if n.Voter {
			role = "voter"
		}
		if n.Up {
			rows = append(rows, []any{n.Address, n.Zone, n.State, overview.Health(n), role, n.Writes, n.Replicas, n.Homes,
				n.RepairBacklog, humanize.IBytes(n.DiskBytes), n.Leases, n.Subscriptions})
		} else {
			rows = append(rows, []any{n.Address, n.Zone, n.State + " (no answer)", overview.Health(n), role, n.Writes, n.Replicas, n.Homes, "", "", "", ""})
		}
	}
	return rows
}
