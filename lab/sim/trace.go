package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func (c *Cluster) tracing() bool { return c.config.Trace != nil }

// Tracef adds a line to the trace, if there is one.
func (c *Cluster) Tracef(format string, args ...any) {
	if c.tracing() {
		fmt.Fprintf(c.config.Trace, "%10.6f %s\n", c.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (c *Cluster) reach(n *Node, branch string) {
	c.Reached[branch]++
	switch coverage.Branch(branch) {
	case coverage.MassSilence:
		c.checker.MassSilence()
	case coverage.AllSilent:
		c.checker.AllSilent(c.awayAfter())
	}
	c.Tracef("%v reaches %s", n, branch)
}

func (c *Cluster) logger(who fmt.Stringer) *slog.Logger {
	if !c.tracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceLog{c, who}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type traceLog struct {
	cluster *Cluster
	who     fmt.Stringer
}

func (l traceLog) Write(line []byte) (int, error) {
	l.cluster.Tracef("%v logs %s", l.who, strings.TrimSpace(string(line)))
	return len(line), nil
}

// traceMessage leaves out heartbeats, which would drown the rest.
func (c *Cluster) traceMessage(fate string, m Message) {
	if !c.tracing() {
		return
	}
	var parts []string
	for owner, messages := range reflect.ValueOf(*m.Envelope).Fields() {
		if !owner.Anonymous {
			continue
		}
		for field, value := range messages.Fields() {
			if !value.IsZero() && field.Name != "Heartbeat" {
				parts = append(parts, field.Name+describePart(reflect.Indirect(value).Interface()))
			}
		}
	}
	if len(parts) > 0 {
		c.Tracef("%v %s from %v: %s", m.To, fate, m.From, strings.Join(parts, " "))
	}
}

// describePart leaves out addresses and the order of Go's maps, so that two traces
// of a seed are the same to the byte, and those of two commits can be compared.
func describePart(part any) string {
	var items []string
	switch part := part.(type) {
	case peer.RaftStatus:
		part.Map = part.Map[:min(1, len(part.Map))]
		return fmt.Sprintf("%+v", part)
	case []peer.Replicate:
		for _, r := range part {
			items = append(items, fmt.Sprintf("%s commit %d", describeRun(r.Run), r.Commit))
		}
	case []peer.Batch:
		for _, b := range part {
			items = append(items, fmt.Sprintf("%x to %x #%d reset %t, %d messages", b.From, b.To, b.Number, b.Reset, len(b.Messages)))
		}
	case []peer.Fetched:
		for _, f := range part {
			items = append(items, fmt.Sprintf("#%d %d entries to %d, checkpoint of %d bytes, held %v",
				f.ID, len(f.Page.Entries), f.Page.Next, len(f.Checkpoint), f.Held))
		}
	case []peer.Proposal:
		text, _ := json.Marshal(part) // It is plain data.
		return string(text)
	case [][]byte:
		for _, encoded := range part {
			if m := new(raftpb.Message); proto.Unmarshal(encoded, m) == nil {
				items = append(items, strings.Join(strings.Fields(raft.DescribeMessage(m, func([]byte) string { return "" }))[1:], " "))
			}
		}
	default:
		return strings.ReplaceAll(fmt.Sprintf("%+v", part), "_:{} ", "")
	}
	return "[" + strings.Join(items, "; ") + "]"
}

func describeRun(r record.Run) string {
	return fmt.Sprintf("%d/%d/[%d,%d)", r.Shard, r.Epoch, r.First, r.End())
}

func describeResponse(r *api.Response) string {
	if r.Status != nil {
		return "status"
	}
	return r.String()
}

func (c *Cluster) describeMap(m *shardmap.Map) string {
	var b strings.Builder
	fmt.Fprintf(&b, "map %d:", m.Version)
	for _, member := range m.Members {
		fmt.Fprintf(&b, " %v(%v", c.NodeOf(member.ID), member.State)
		if member.Voter {
			b.WriteString(", voter")
		}
		b.WriteString(")")
	}
	for id, s := range m.Shards {
		open := s.Open()
		fmt.Fprintf(&b, " | shard %d epoch %d from %d (%s) on", id, open.Epoch, open.Start, open.Reason)
		for _, r := range open.Replicas {
			fmt.Fprintf(&b, " %v", c.NodeOf(r.Node))
		}
		b.WriteString(", homes")
		for _, home := range s.Homes {
			fmt.Fprintf(&b, " %v", c.NodeOf(home))
		}
		fmt.Fprintf(&b, ", horizon %d", s.Horizon)
	}
	return b.String()
}

// Describe sums up the cluster for a person who wonders why it is stuck.
func (c *Cluster) Describe() string {
	var b strings.Builder
	if c.newest != nil {
		fmt.Fprintln(&b, c.describeMap(c.newest))
	}
	for _, n := range c.Nodes {
		if !n.Running() {
			fmt.Fprintf(&b, "%v is down (%v)\n", n, n.Err)
			continue
		}
		s := n.Status()
		fmt.Fprintf(&b, "%v: paused %t, ready %t, map %d, leader %q, backlog %d, problems %q\n",
			n, n.Paused(), s.Ready, s.MapVersion, s.Leader, s.RepairShards, s.Problems)
	}
	return b.String()
}

// awayAfter is the longest that the nodes hold a lease.
func (c *Cluster) awayAfter() time.Duration {
	return cmp.Or(c.config.Tuning.AwayAfter, timing.AwayAfter)
}
