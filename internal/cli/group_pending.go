package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
)

// pendingLine is an api.PendingStream in JSON.
type pendingLine struct {
	Stream    string `json:"stream"`
	State     string `json:"state"`
	Member    string `json:"member"`
	AgeMillis int64  `json:"age_ms"`
	Attempts  uint32 `json:"attempts"`
	LastError string `json:"last_error"`
	Events    uint64 `json:"events"`
}

func newGroupPendingCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "pending GROUP",
		Short: "List the streams that wait, run or fail",
		Long: `List a group's streams with unacknowledged events, the oldest first, up to 1,000.

AGE and ATTEMPTS are those of a stream's first such event. A stream is failing while that
waits for its next try. MEMBER has the stream, or is to get it.`,
		Args: arguments(1, 1),
	}, listPending)
}

func listPending(ctx context.Context, in invocation) error {
	streams, err := in.client.Pending(ctx, in.args[0])
	if err != nil {
		return err
	}
	if len(streams) == api.MaxPending {
		in.out.note("these are only the %d oldest: `tideline groups` counts all", api.MaxPending)
	}
	rows := [][]any{{"STREAM", "STATE", "MEMBER", "AGE", "EVENTS", "ATTEMPTS", "LAST ERROR"}}
	for _, s := range streams {
		age := (&api.GroupLag{OldestMs: s.OldestMs}).Age(time.Now()).Truncate(time.Millisecond)
		line := pendingLine{s.Stream, strings.ToLower(s.State.String()), s.Member, age.Milliseconds(), s.Attempts, s.LastError, s.Events}
		rows = append(rows, []any{line.Stream, line.State, line.Member, age, line.Events, line.Attempts, line.LastError})
		if in.out.json {
			err = errors.Join(err, in.out.object(line))
		}
	}
	if in.out.json {
		return err
	}
	return in.out.table(rows)
}
