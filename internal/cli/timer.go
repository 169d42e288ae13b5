package cli

import (
	"context"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
)

func newTimerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "timer (set | cancel | list)",
		Short: "Have an event appended at a later time",
		Long: `A timer belongs to a stream, and has an ID there. When its time has come, the cluster appends
its event to that stream: once, and never early. The event has the header "timer", with the ID.
Deleting the stream ends its timers.`,
		Example: `  tideline timer set orders/17 unpaid --after 24h '{"type": "remind"}'
  tideline timer cancel orders/17 unpaid
  tideline timer list --prefix orders/`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say set, cancel or list") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(newTimerSetCommand(), newTimerCancelCommand(), newTimerListCommand())
	return cmd
}

// timerCondition has the flags that setting and cancelling share.
type timerCondition struct {
	ifLast  string
	ifEmpty bool
}

// For what these gain and when to use them, see client.TimerOptions.
func (c *timerCondition) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.ifLast, "if-last", "", "only if `CURSOR` is that of the stream's last event")
	cmd.Flags().BoolVar(&c.ifEmpty, "if-empty", false, "only if the stream is new or deleted")
	addFenceFlag(cmd, "fail if the stream has taken a later token of this lock, given as `LOCK=TOKEN`")
	cmd.MarkFlagsMutuallyExclusive("if-last", "if-empty")
	withoutEnv(cmd, "if-last", "if-empty")
}

func (c *timerCondition) options(in invocation) (o client.CancelOptions, err error) {
	if c.ifEmpty || in.Flags().Changed("if-last") {
		o.IfLast = new(client.Cursor(c.ifLast))
	}
	o.Fence, err = givenFence(in.Command)
	return o, err
}

type timerSetCommand struct {
	timerCondition
	at      string
	after   time.Duration
	headers []string
}

func newTimerSetCommand() *cobra.Command {
	var s timerSetCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "set STREAM ID [PAYLOAD]",
		Short: "Set a timer, or replace the pending one with that ID",
		Long: `Set a timer, with --at or --after. It replaces the stream's pending timer with that ID, if any.
A time in the past fires at once. The PAYLOAD - stands for all of standard input, byte for byte,
unless it comes after --.`,
		Args: arguments(2, 3),
	}, s.run)
	cmd.Flags().StringVar(&s.at, "at", "", "fire at `TIME`, in RFC 3339, such as 2027-01-08T14:00:00Z")
	cmd.Flags().DurationVar(&s.after, "after", 0, "fire after so long, by the cluster's clocks")
	cmd.Flags().StringArrayVar(&s.headers, "header", nil, "give the event `KEY=VALUE`; may be repeated")
	s.add(cmd)
	withoutEnv(cmd, "at", "after", "header")
	return cmd
}

func (s *timerSetCommand) run(ctx context.Context, in invocation) error {
	delayed := in.Flags().Changed("after")
	if delayed == in.Flags().Changed("at") {
		return usagef("give either --at or --after")
	}
	if s.after < 0 {
		return usagef("--after is negative")
	}
	at, err := input.Time(s.at)
	if err != nil && !delayed {
		return usagef("--at %q: %v. For a delay, use --after", s.at, err)
	}
	condition, err := s.options(in)
	if err != nil {
		return err
	}
	o := client.TimerOptions{IfLast: condition.IfLast, Fence: condition.Fence}
	if o.Headers, err = parsePairs("--header", s.headers); err != nil {
		return err
	}
	payload, err := timerPayload(ctx, in)
	if err != nil {
		return err
	}
	var ack client.Ack
	stream, id := in.args[0], in.args[1]
	if delayed {
		ack, err = in.client.SetTimerAfter(ctx, stream, id, s.after, payload, o)
	} else {
		ack, err = in.client.SetTimer(ctx, stream, id, at, payload, o)
	}
	if err != nil {
		return err
	}
	return in.out.result(timerChange{changeOf(stream, ack), id}, "set timer %s of %s", printable(id), printable(stream))
}

func timerPayload(ctx context.Context, in invocation) ([]byte, error) {
	if len(in.args) < 3 {
		return nil, nil
	}
	if !in.meansStdin(2) {
		return []byte(in.args[2]), nil
	}
	payload, err := io.ReadAll(io.LimitReader(interruptible{ctx, &notEmpty{input: in.InOrStdin()}}, api.MaxTimerBytes+1))
	if err == nil && len(payload) > api.MaxTimerBytes {
		err = fmt.Errorf("standard input is over the limit of %d bytes for a timer's payload", api.MaxTimerBytes)
	}
	return payload, err
}

// timerChange is the result of setting or cancelling a timer, in JSON.
type timerChange struct {
	streamChange
	ID string `json:"id"`
}

func newTimerCancelCommand() *cobra.Command {
	var condition timerCondition
	cmd := clientCommand(&cobra.Command{
		Use:   "cancel STREAM ID",
		Short: "Cancel a pending timer, or fail if there is none",
		Long: `Cancel a pending timer. This exits 0 only if the timer will not fire. It exits 1 if none is
pending, since that one may have fired already.`,
		Args: arguments(2, 2),
	}, func(ctx context.Context, in invocation) error {
		o, err := condition.options(in)
		if err != nil {
			return err
		}
		stream, id := in.args[0], in.args[1]
		ack, err := in.client.CancelTimer(ctx, stream, id, o)
		if err != nil {
			return err
		}
		return in.out.result(timerChange{changeOf(stream, ack), id}, "cancelled timer %s of %s", printable(id), printable(stream))
	})
	condition.add(cmd)
	return cmd
}

func newTimerListCommand() *cobra.Command {
	var q client.TimerQuery
	cmd := clientCommand(&cobra.Command{
		Use:   "list [STREAM]",
		Short: "List the pending timers",
		Long:  "List the pending timers of a stream, of those with a prefix, or of all, in order of stream and ID.\nWith --json, each line also has the payload and the headers.",
		Args:  arguments(0, 1),
	}, func(ctx context.Context, in invocation) error {
		if len(in.args) == 1 {
			if in.Flags().Changed("prefix") || in.args[0] == "" {
				return usagef("give a STREAM or --prefix, or neither")
			}
			q.Stream = in.args[0]
		}
		return eachTimer(ctx, in.client, q, func(t client.Timer) error {
			line, mark := toTimerJSON(t), ""
			if t.Unsure {
				mark = "(unsure) "
			}
			return in.out.result(line, "%s%s %s %s", mark, printable(t.Stream), printable(t.ID), line.At)
		})
	})
	cmd.Flags().StringVar(&q.Prefix, "prefix", "", "only those of the streams whose names start with `P`")
	// Shows what there is to put right after a loss. Off, since any timer may have gone back (journal/timers.md).
	cmd.Flags().BoolVar(&q.IncludeUnsure, "include-unsure", false, "after a loss, print what is left instead of failing")
	withoutEnv(cmd, "prefix", "include-unsure")
	return cmd
}

func eachTimer(ctx context.Context, c *client.Client, q client.TimerQuery, visit func(client.Timer) error) error {
	q.Limit = api.MaxListedTimers
	for {
		page, err := c.ListTimers(ctx, q)
		for i := 0; err == nil && i < len(page.Timers); i++ {
			err = visit(page.Timers[i])
		}
		if err != nil || page.Next == "" {
			return err
		}
		q.After = page.Next
	}
}

// timerJSON is a client.Timer in JSON.
type timerJSON struct {
	Type    string            `json:"type,omitempty"`
	Stream  string            `json:"stream"`
	ID      string            `json:"id"`
	At      string            `json:"at"`
	Headers map[string]string `json:"headers,omitempty"`
	Text    *string           `json:"data,omitempty"`
	Binary  []byte            `json:"data_base64,omitempty"`
	Unsure  bool              `json:"unsure,omitempty"`
}

func toTimerJSON(t client.Timer) timerJSON {
	line := timerJSON{Stream: t.Stream, ID: t.ID, At: t.At.UTC().Format(api.TimeLayout), Headers: t.Headers, Unsure: t.Unsure}
	if utf8.Valid(t.Data) {
		line.Text = new(string(t.Data))
	} else {
		line.Binary = t.Data
	}
	return line
}

// listUnsureTimers is for confirm-recovery. It only counts the timers that no loss has put in doubt.
func listUnsureTimers(ctx context.Context, in invocation, version uint32) error {
	if api.ClusterVersion(version) < api.ClusterVersion4 {
		return nil
	}
	others := 0
	err := eachTimer(ctx, in.client, client.TimerQuery{IncludeUnsure: true}, func(t client.Timer) error {
		if !t.Unsure {
			others++
			return nil
		}
		line := toTimerJSON(t)
		line.Type = "unsure_timer"
		return in.out.result(line, "The timer %s of %s, for %s, may have been cancelled or have fired. To keep it from firing, use `tideline timer cancel` before --yes",
			printable(t.ID), printable(t.Stream), line.At)
	})
	if err != nil {
		return fmt.Errorf("list the unsure timers: %w", err)
	}
	if others > 0 {
		in.out.note("%d other timers are pending. `tideline timer list --include-unsure` shows all.", others)
	}
	return nil
}
