package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
what repair has yet to bring it. CHECKED is the age of its disk's oldest check for
damage. HEALTH is the opinion of the epoch store's leader.

A shard is serving if its writer can commit. One that is moving, in a planned change
of writer or follower, is no problem.

status succeeds if any node answers. With --check it fails if it lists a problem.`,
		Example: `  tideline status
  tideline status --shards
  tideline status --json | jq .problems`,
		Args: arguments(0, 0),
	}, s.run)
	cmd.Flags().BoolVar(&s.shards, "shards", false, "list every shard too")
	// Lets a script wait until repair is done. Off, since a status that lists problems has not itself
	// failed: use it before taking the next node or disk away. The gain wasn't measured
	// (journal/bugs/clean-status-with-two-copies.md).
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
		err = in.out.object(statusJSON(summary, shards, overview.Advice(status)))
	} else {
		err = printStatus(in.out, summary, shards, overview.Advice(status))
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
	Moving   bool     `json:"moving"`
	Replicas []string `json:"replicas"` // The writer first.
	InSync   []string `json:"in_sync"`
	Homes    []string `json:"homes"`
	Horizon  uint64   `json:"horizon"`
	Reason   string   `json:"reason"`
}

func shardLines(status client.Status) []shardLine {
	var lines []shardLine
	for _, s := range overview.Shards(status) {
		line := shardLine{
			Shard: s.Shard, Serving: s.Serving, Moving: s.Moving, InSync: append([]string{}, s.InSync...), Homes: s.Homes, Horizon: s.Horizon,
		}
		if len(s.Epochs) > 0 {
			open := s.Epochs[len(s.Epochs)-1]
			line.Epoch, line.Replicas, line.Reason = open.Epoch, open.Replicas, open.Reason
		}
		lines = append(lines, line)
	}
	return lines
}

func (s shardLine) state() string {
	switch {
	case s.Serving:
		return "serving"
	case s.Moving:
		return "moving"
	}
	return "down"
}

// statusJSON spells the summary out, because protobuf's JSON leaves out zeros
// and quotes large numbers.
func statusJSON(s *api.StatusResponse, shards []shardLine, advice []string) map[string]any {
	nodes := make([]map[string]any, len(s.Nodes))
	for i, n := range s.Nodes {
		nodes[i] = map[string]any{
			"address": n.Address, "zone": n.Zone, "state": n.State, "up": n.Up, "voter": n.Voter, "newest_cluster_version": n.NewestClusterVersion,
			"writes": n.Writes, "replicas": n.Replicas, "homes": n.Homes, "repair_backlog": n.RepairBacklog, "repair_shards": n.RepairShards,
			"repair_bytes_per_second": n.RepairBytesPerSecond, "repair_limited_by": n.RepairLimitedBy, "repair_left_ms": n.RepairLeftMs,
			"disk_bytes": n.DiskBytes, "leases": n.Leases, "unheard_leases": n.UnheardLeases, "subscriptions": n.Subscriptions, "sessions": n.Sessions,
			"fault": n.Fault, "fault_ms": n.FaultMs, "relieved": n.Relieved, "probation_ms": n.ProbationMs,
			"oldest_check_ms": n.OldestCheckMs, "scrub_period_ms": n.ScrubPeriodMs,
			"timers": n.Timers.GetPending(), "overdue_timers": n.Timers.GetOverdue(),
		}
		if a := n.Archive; a != nil {
			nodes[i]["archive"] = map[string]any{
				"bytes": a.Bytes, "packs": a.Packs, "local_ms": a.LocalMs, "unarchived_records": a.UnarchivedRecords,
				"stalled_ms": a.StalledMs, "failed_jobs": a.FailedJobs, "failed_reads": a.FailedReads,
				"era": fmt.Sprintf("%016x", a.Era), "held": a.Hold != 0,
			}
		}
	}
	object := map[string]any{
		"cluster": s.Cluster, "history": s.History, "cluster_version": s.ClusterVersion, "leader": s.Leader, "map_version": s.MapVersion, "retention_ms": s.RetentionMs,
		"shards": s.Shards, "shards_serving": s.ShardsServing, "shards_moving": s.ShardsMoving,
		"shards_shortened": s.ShardsShortened, "nodes": nodes, "problems": append([]string{}, s.Problems...), "advice": advice,
	}
	findings := []map[string]string{}
	for _, p := range s.Findings {
		findings = append(findings, map[string]string{"kind": p.Kind, "severity": p.Severity, "text": p.Text})
	}
	object["findings"] = findings
	zones := []map[string]any{}
	for _, z := range s.Zones {
		zone := map[string]any{"name": z.Name}
		if z.BehindMs != nil {
			zone["behind_ms"] = *z.BehindMs
		}
		zones = append(zones, zone)
	}
	object["zones"] = zones
	timers := allTimers(s)
	object["timers"] = map[string]uint64{"pending": timers.Pending, "overdue": timers.Overdue, "overdue_ms": timers.OverdueMs}
	if shards != nil {
		object["shard_list"] = shards
	}
	return object
}

func printStatus(out *output, s *api.StatusResponse, shards []shardLine, advice []string) error {
	if s.Cluster == "" {
		fmt.Fprint(out.stdout, "No cluster has formed yet.\n\n")
	} else {
		serving := fmt.Sprintf("%d of %d shards serving", s.ShardsServing, s.Shards)
		if s.ShardsMoving > 0 {
			serving += fmt.Sprintf(" and %d moving", s.ShardsMoving)
		}
		name := s.Cluster
		if s.History != "" {
			name += ", history " + s.History
		}
		fmt.Fprintf(out.stdout, "Cluster %s: %s, retention %v, cluster version %d, map version %d\n\n",
			name, serving, defaultRetention(s), s.ClusterVersion, s.MapVersion)
	}
	if err := out.table(nodeRows(s)); err != nil {
		return err
	}

	if shards != nil {
		rows := [][]any{{"SHARD", "EPOCH", "STATE", "REPLICAS (WRITER FIRST)", "IN SYNC", "HOMES", "HORIZON", "EPOCH BEGAN BY"}}
		for _, s := range shards {
			rows = append(rows, []any{s.Shard, s.Epoch, s.state(), strings.Join(s.Replicas, ","), len(s.InSync), strings.Join(s.Homes, ","), s.Horizon, s.Reason})
		}
		fmt.Fprintln(out.stdout)
		if err := out.table(rows); err != nil {
			return err
		}
	}

	if len(s.Zones) > 1 {
		fmt.Fprintf(out.stdout, "\nEach zone's own copy is behind by at most: %s\n", zoneLags(s.Zones))
	}
	// This is no problem, or a cluster that lives at its limit could never pass --check.
	if s.ShardsShortened > 0 {
		fmt.Fprintf(out.stdout, "\n--max-bytes has shortened the retention of %d of %d shards: their oldest events were dropped early.\n", s.ShardsShortened, s.Shards)
	}
	if i := slices.IndexFunc(s.Nodes, func(n *api.NodeSummary) bool { return n.Archive != nil }); i >= 0 {
		a, kept := s.Nodes[i].Archive, "all"
		if a.LocalMs > 0 {
			kept = (time.Duration(a.LocalMs) * time.Millisecond).String()
		}
		fmt.Fprintf(out.stdout, "\nThe archive has %s in %d packs, and the disks keep %s of it.\n", humanize.IBytes(a.Bytes), a.Packs, kept)
	}
	var unheard uint64
	for _, n := range s.Nodes {
		unheard += n.UnheardLeases
	}
	if unheard > 0 {
		fmt.Fprintf(out.stdout, "\nUnheard instances: %d. To list them: tideline discover --prefix '' --include-unheard\n", unheard)
	}
	if t := allTimers(s); t.Overdue > 0 {
		fmt.Fprintf(out.stdout, "\nTimers: %d pending, of which %d are overdue, by up to %v.\n", t.Pending, t.Overdue, (time.Duration(t.OverdueMs) * time.Millisecond).Round(time.Second))
	} else if t.Pending > 0 {
		fmt.Fprintf(out.stdout, "\nTimers: %d pending, and none overdue.\n", t.Pending)
	}
	verdict := "No problems."
	if len(s.Problems) > 0 {
		verdict = "Problems:"
	}
	for _, p := range s.Findings {
		verdict += fmt.Sprintf("\n  - %s [%s: %s]", p.Text, p.Severity, p.Kind)
	}
	if len(advice) > 0 {
		verdict += "\n\nAdvice:\n  - " + strings.Join(advice, "\n  - ")
	}
	_, err := fmt.Fprintf(out.stdout, "\n%s\n", verdict)
	return err
}

func zoneLags(zones []*api.ZoneSummary) string {
	lags := make([]string, len(zones))
	for i, z := range zones {
		lags[i] = z.Name + " unknown"
		if z.BehindMs != nil {
			lags[i] = fmt.Sprintf("%s %v", z.Name, time.Duration((*z.BehindMs+99)/100)*100*time.Millisecond)
		}
	}
	return strings.Join(lags, ", ")
}

// allTimers adds up those of the nodes that have answered.
func allTimers(s *api.StatusResponse) *api.TimerCounts {
	all := new(api.TimerCounts)
	for _, n := range s.Nodes {
		all.Pending += n.Timers.GetPending()
		all.Overdue += n.Timers.GetOverdue()
		all.OverdueMs = max(all.OverdueMs, n.Timers.GetOverdueMs())
	}
	return all
}

func defaultRetention(s *api.StatusResponse) any {
	if len(s.Namespaces) > 0 && s.Namespaces[0].Forever {
		return "forever"
	}
	return time.Duration(s.RetentionMs) * time.Millisecond
}

func nodeRows(s *api.StatusResponse) [][]any {
	rows := [][]any{{"NODE", "ZONE", "STATE", "HEALTH", "EPOCH STORE", "WRITES", "REPLICAS", "HOMES", "TO COPY", "DISK", "CHECKED", "LEASES", "WATCHES"}}
	for _, n := range s.Nodes {
		role := ""
		if n.Address == s.Leader {
			role = "leader"
		} else if n.Voter {
			role = "voter"
		}
		if n.Up {
			rows = append(rows, []any{n.Address, n.Zone, n.State, overview.Health(n), role, n.Writes, n.Replicas, n.Homes,
				toCopy(n), humanize.IBytes(n.DiskBytes), (time.Duration(n.OldestCheckMs) * time.Millisecond).Round(time.Second), n.Leases, n.Subscriptions})
		} else {
			rows = append(rows, []any{n.Address, n.Zone, n.State + " (no answer)", overview.Health(n), role, n.Writes, n.Replicas, n.Homes, "", "", "", "", ""})
		}
	}
	return rows
}

func toCopy(n *api.NodeSummary) string {
	switch {
	case n.RepairBacklog > 0:
		return fmt.Sprintf("%d records of %d shards", n.RepairBacklog, n.RepairShards)
	case n.RepairShards > 0:
		return fmt.Sprintf("%d shards", n.RepairShards)
	}
	return "0"
}
