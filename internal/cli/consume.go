package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/supervisor"
)

type consumeCommand struct {
	streams, from string
	options       client.ConsumeOptions
	maxBatch      int
	verbose       bool

	client  *client.Client
	group   string
	out     *output
	command batchCommand
	// leave ends the member, and gives its events back untried. refusal is why, if it has left by itself.
	leave   context.CancelFunc
	refusal error
	// named has the offset of the event that setAside has last named in each stream.
	named map[string]uint64
	// retryFile exists only from when COMMAND writes it until it has exited.
	retryFile string
}

func newConsumeCommand() *cobra.Command {
	var c consumeCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "consume GROUP --streams PREFIX [flags] -- COMMAND...",
		Short: "Share the events of many streams with the other members of a group",
		Long: `Be one member of a consumer group, until interrupted. The members share the streams under
PREFIX. Each stream goes to one member at a time, in order, and at least once.

COMMAND is run for each batch, with the batch as its input, and exit status 0 acknowledges
it. After any other, its events are given to COMMAND one by one. One that fails alone is
tried again, after 100 ms and then up to 30 s, and only its own stream waits for it. For
another pause, COMMAND writes a duration such as 5m to the file $TIDELINE_RETRY_AFTER_FILE
before it fails. In a batch, that fails the first event of each stream, and all of them wait,
unless the group would park them for it.
$TIDELINE_ATTEMPT counts the tries of the batch's first event from 1.

For tasks that take long, use --max-batch 1: what waits then moves to idle members. When
interrupted, the member passes on all that it has not begun, and COMMAND has --drain to finish.

A group that doesn't exist is created, and starts at the oldest event unless --from says
otherwise. If retention has overtaken the group, one member says "resync".`,
		Example: `  tideline consume invoicer --streams orders/ --json -- ./make-invoices
  tideline groups invoicer   # its members and lag`,
		Args: argumentsBeforeCommand(1),
	}, c.run)
	addDefinitionFlags(cmd, &c.streams, &c.from, &c.options.ParkAfter)
	cmd.Flags().DurationVar(&c.options.TTL, "ttl", client.DefaultTTL, "how long this member's streams wait for it, if it dies")
	cmd.Flags().DurationVar(&c.options.Drain, "drain", consumerGrace, "on a stop, how long COMMAND may go on before it gets SIGTERM")
	cmd.Flags().IntVar(&c.maxBatch, "max-batch", 1000, "give COMMAND at most `N` events at a time")
	cmd.Flags().BoolVarP(&c.verbose, "verbose", "v", false, "give each event's shard/epoch/offset and stream before it")
	return cmd
}

func (c *consumeCommand) run(ctx context.Context, in invocation) (err error) {
	switch {
	case len(in.args) < 2:
		return usagef("give a COMMAND after --, such as `-- cat`: it gets each batch on its input, and exit 0 acknowledges it")
	case c.maxBatch < 1:
		return usagef("--max-batch must be at least 1")
	case c.options.Drain < 0:
		return usagef("--drain must not be negative")
	}
	if c.options.Start, err = parseStart(c.from); err != nil {
		return err
	}
	if c.command, err = newBatchCommand(in.args[1:], in.out.stdout, in.out.stderr); err != nil {
		return err
	}
	c.client, c.group, c.out, c.named = in.client, in.args[0], in.out, make(map[string]uint64)
	c.command.drain = c.options.Drain
	c.retryFile = filepath.Join(os.TempDir(), "tideline-retry-"+rand.Text())
	c.options.MaxBytesInHand = 1 // One COMMAND runs at a time, so more room would only fetch again what it has set aside.
	ctx, c.leave = context.WithCancel(ctx)
	defer c.leave()
	err = in.client.ConsumeBatches(ctx, c.group, c.streams, c.options, c.serve)
	return cmp.Or(c.refusal, err)
}

// serve runs COMMAND until the member ends.
func (c *consumeCommand) serve(ctx context.Context, m *client.Member) error {
	c.command.leaseEnd = func() time.Time { return m.LeaseStatus().Until }
	hasLineBreak := func(e client.Event) bool { return checkOneLine(c.out, e) != nil }
	for {
		batches, err := c.gather(ctx, m)
		if len(batches) == 0 {
			return err
		}
		// An event that has failed before would probably fail the whole batch again.
		var fresh []*client.Batch
		for _, b := range batches {
			if b.Failures > 0 || b.WasParked || slices.ContainsFunc(b.Events, hasLineBreak) {
				c.tryEach(ctx, b)
			} else {
				fresh = append(fresh, b)
			}
		}
		c.tryTogether(ctx, fresh)
	}
}

func (c *consumeCommand) tryTogether(ctx context.Context, batches []*client.Batch) {
	var events []client.Event
	for _, b := range batches {
		events = append(events, b.Events...)
	}
	err := errNoVerdict
	if len(events) > 1 {
		err = c.try(ctx, batches[0].Context(), events)
	}
	_, asksForPause := errors.AsType[*clientcore.RetryError](err)
	asksForPause = asksForPause && c.retriesFirstFailure(ctx)
	for _, b := range batches {
		switch {
		case err == nil:
			b.Ack()
		case asksForPause: // To look for the event that fails would give each to COMMAND before that is over.
			c.fail(b, 0, err)
		default:
			c.tryEach(ctx, b)
		}
	}
}

// retriesFirstFailure reports whether the group is known not to park an event at once. If it does, no pause
// applies, and to fail a whole batch would park good events.
func (c *consumeCommand) retriesFirstFailure(ctx context.Context) bool {
	status, err := c.client.GroupStatus(ctx, c.group)
	return err == nil && status.ParkAfter != 1
}

// gather waits for a batch, and adds those that are just behind it.
func (c *consumeCommand) gather(ctx context.Context, m *client.Member) (batches []*client.Batch, _ error) {
	for events := 0; events < c.maxBatch; {
		b, err := m.Next(ctx, c.maxBatch-events)
		if err != nil {
			return batches, err
		}
		if batches, events = append(batches, b), events+len(b.Events); len(batches) == 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, gatherFor)
			defer cancel()
		}
	}
	return batches, nil
}

// tryEach finds the event that fails, so that no other is blamed or held up for it.
func (c *consumeCommand) tryEach(ctx context.Context, b *client.Batch) {
	for i, e := range b.Events {
		if err := checkOneLine(c.out, e); err != nil {
			c.setAside(ctx, b, i, err)
			return
		}
		if err := c.try(ctx, b.Context(), b.Events[i:i+1]); errors.Is(err, errUnread) {
			c.setAside(ctx, b, i, fmt.Errorf("%w; trying again", err))
			return
		} else if err != nil {
			c.fail(b, i, err)
			return
		}
	}
	b.Ack()
}

// setAside gives back an event that COMMAND can't be given, neither acknowledged nor failed.
// It would come again at once, so its stream first waits a while, and the others go on.
func (c *consumeCommand) setAside(ctx context.Context, b *client.Batch, handled int, why error) {
	if handled > 0 {
		b.Release(handled)
		return
	}
	e := b.Events[0]
	if offset, ok := c.named[e.Name]; !ok || offset != e.Offset {
		c.named[e.Name] = e.Offset
		c.out.note("%v; its stream waits", why)
		b.Release(0) // The events behind it would fill the member's buffer. From now on it comes alone.
		return
	}
	pause, cancel := context.WithTimeout(ctx, noVerdictPause)
	context.AfterFunc(pause, func() {
		cancel()
		b.Release(0)
	})
}

// errNoVerdict is for events that COMMAND was not given, or that it was not left to finish.
var errNoVerdict = errors.New("COMMAND has given no verdict")

func (c *consumeCommand) fail(b *client.Batch, handled int, why error) {
	if errors.Is(why, errNoVerdict) {
		b.Release(handled)
		return
	}
	c.out.note("offset %d of %s has failed: %v", b.Events[handled].Offset, b.Events[handled].Name, why)
	b.Fail(handled, why)
}

// try returns COMMAND's verdict on events. Neither errUnread nor errNoVerdict blames an event.
// COMMAND is killed when held ends, since another member may then be given its events.
func (c *consumeCommand) try(ctx, held context.Context, events []client.Event) error {
	if ctx.Err() != nil || held.Err() != nil {
		return errNoVerdict
	}
	var lines bytes.Buffer
	out := &output{json: c.out.json, stdout: &lines, stderr: c.out.stderr}
	for _, e := range events {
		// Writing to memory can't fail.
		if e.Type == client.Resync {
			_ = out.resync(e.Shard, e.Offset, e.Cursor(), time.Time{})
		} else {
			_ = out.record(e, e.Cursor(), placedIf(c.verbose))
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	c.command.env = []string{ // An event that was parked, or has failed, comes alone.
		fmt.Sprint("TIDELINE_WAS_PARKED=", events[0].WasParked), fmt.Sprint("TIDELINE_ATTEMPT=", events[0].Attempt), "TIDELINE_RETRY_AFTER_FILE=" + c.retryFile,
	}
	for {
		outcome, err := c.command.run(ctx, held, lines.Bytes())
		asked, readErr := os.ReadFile(c.retryFile)
		if readErr == nil {
			_ = os.Remove(c.retryFile) // If that fails, the next failure waits as long.
		}
		switch {
		case outcome == supervisor.NotRunnable:
			c.refuse(err)
			return errNoVerdict
		case err == nil:
			return nil
		case held.Err() != nil, ctx.Err() != nil && (outcome == supervisor.NoVerdict || outcome == supervisor.Signalled):
			return errNoVerdict
		case outcome != supervisor.NoVerdict && readErr == nil:
			return c.withRetryAfter(err, asked)
		case outcome != supervisor.NoVerdict || errors.Is(err, errUnread):
			return err
		}
		c.out.note("%v; trying again", err)
	}
}

// withRetryAfter adds to COMMAND's failure the pause that it has asked for.
func (c *consumeCommand) withRetryAfter(failure error, text []byte) error {
	pause, err := input.Duration(strings.TrimSpace(string(text)))
	if err != nil {
		c.out.note("ignoring what COMMAND wrote to $TIDELINE_RETRY_AFTER_FILE: %v", err)
		return failure
	}
	return client.RetryAfter(pause, failure)
}

// refuse ends the member, for a reason that is no event's fault and that won't pass.
func (c *consumeCommand) refuse(why error) {
	c.refusal = why
	c.leave()
}
