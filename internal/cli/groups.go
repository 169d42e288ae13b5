package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func newGroupsCommand() *cobra.Command {
	var prefix string
	cmd := clientCommand(&cobra.Command{
		Use:   "groups [GROUP]",
		Short: "Show the consumer groups, with their members and lag",
		Long: `Show every consumer group, or one with the names of its members.

LAG counts the events that have not been acknowledged, and OLDEST is the age of the oldest
at most. A + means that the group has yet to look at some records. RUNNING counts the
streams that a handler has, WAITING those that wait for one, and FAILING those whose next
event has failed. tideline group pending lists them. See also tideline consume.`,
		Args: arguments(0, 1),
	}, func(ctx context.Context, in invocation) error {
		if len(in.args) == 1 {
			status, err := in.client.GroupStatus(ctx, in.args[0])
			if err != nil {
				return err
			}
			return printGroups(in.out, []client.GroupStatus{status}, true)
		}
		all, err := in.client.GroupStatuses(ctx, prefix)
		if err != nil {
			return err
		}
		return printGroups(in.out, all, false)
	})
	cmd.Flags().StringVar(&prefix, "prefix", "", "only the groups whose names start with `P`")
	withoutEnv(cmd, "prefix")
	return cmd
}

// groupLine is a client.GroupStatus in JSON.
type groupLine struct {
	Group         string   `json:"group"`
	Streams       string   `json:"streams"`
	ParkAfter     int      `json:"park_after"`
	Members       []string `json:"members"`
	Lag           uint64   `json:"lag"`
	LagMillis     int64    `json:"lag_ms"`
	LagStreams    uint64   `json:"lagging_streams"`
	Unread        uint64   `json:"unread_records"`
	Running       uint64   `json:"running_streams"`
	RunningMillis uint64   `json:"running_ms"`
	Waiting       uint64   `json:"waiting_streams"`
	WaitingMillis uint64   `json:"waiting_ms"`
	Failing       uint64   `json:"failing_streams"`
	Parked        uint64   `json:"parked"`
	Gaps          uint64   `json:"gaps"`
	FullWindows   uint32   `json:"full_windows"`
	FullShards    uint32   `json:"full_shards"`
}

func lineOfGroup(g client.GroupStatus) groupLine {
	lag := g.Lag
	line := groupLine{
		Group: g.Name, Streams: g.Streams, ParkAfter: g.ParkAfter, Members: []string{}, Lag: lag.Events, LagStreams: lag.Streams,
		Running: lag.RunningStreams, RunningMillis: lag.RunningMs, Waiting: lag.WaitingStreams, WaitingMillis: lag.WaitingMs,
		Unread: lag.UnreadRecords, Failing: lag.FailingStreams, Parked: lag.Parked, Gaps: lag.Gaps, FullWindows: lag.FullWindows, FullShards: lag.FullShards,
	}
	line.LagMillis = lag.Age(time.Now()).Milliseconds()
	for _, in := range g.Members {
		line.Members = append(line.Members, in.Name)
	}
	return line
}

func (g groupLine) describeLag() string {
	return fmt.Sprint(g.Lag) + strings.Repeat("+", int(min(g.Unread, 1)))
}

func printGroups(out *output, groups []client.GroupStatus, withMembers bool) (err error) {
	rows, members := [][]any{{"GROUP", "STREAMS", "MEMBERS", "LAG", "OLDEST", "RUNNING", "WAITING", "FAILING", "PARKED"}}, ""
	for _, g := range groups {
		line := lineOfGroup(g)
		if out.json {
			err = errors.Join(err, out.object(line))
			continue
		}
		rows = append(rows, []any{g.Name, g.Streams + "*", len(g.Members), line.describeLag(), time.Duration(line.LagMillis) * time.Millisecond, line.Running, line.Waiting, line.Failing, line.Parked})
		members = strings.Join(line.Members, "\n")
		warnOfGroup(out, g.Name, g.Lag)
	}
	if out.json {
		return err
	}
	if err = out.table(rows); err == nil && withMembers && members != "" {
		err = out.result(nil, "\nMEMBERS\n%s", members)
	}
	return err
}

func warnOfGroup(out *output, name string, lag *api.GroupLag) {
	if lag.Gaps > 0 {
		out.note("%s: events may have been gone before the group got to them (%d gaps). A recovery or an accepted loss leaves gaps."+
			" If there was none, add members, or retain events for longer.", name, lag.Gaps)
	}
	if lag.FullWindows > 0 {
		out.note("%s: %d shards have %d streams waiting, and their other streams wait behind those. Add members, or park what fails.", name, lag.FullWindows, api.GroupWindow)
	}
	if lag.FullShards > 0 {
		out.note("%s: %d shards have no room for its progress. Delete groups or saved cursors, or discard parked events.", name, lag.FullShards)
	}
}
