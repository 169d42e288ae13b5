package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// pipelinedLines is how many lines of standard input may await their answers.
const pipelinedLines = 1024

type appendCommand struct {
	batch, raw, ifEmpty bool
	ifLast, key, mark   string
	headers             []string
}

func newAppendCommand() *cobra.Command {
	var a appendCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "append STREAM [PAYLOAD]",
		Short: "Append events to a stream",
		Long: `Append an event to a stream or, without PAYLOAD, one event for each line of
standard input, in order. Each is reported once two nodes have synced it to disk.
Retries through a failover are automatic, and never make a second copy. To make
it safe to run the command itself again, give it an --idempotency-key. A run that
begins over two minutes after the first is a new append, unless both have a --mark.

A line ends with LF or CRLF, which is not part of its event. Nor is a byte order
mark, and input that starts with that of UTF-16 is stored as UTF-8. For bytes that
aren't lines of text, use --raw. The PAYLOAD - stands for standard input, unless it
comes after --.`,
		Example: `  tideline append orders '{"id": 17}'
  tideline append orders paid --header type=payment --header trace=4bf92f35
  tail -f access.log | tideline append logs/web
  tideline append images --raw < logo.png

  # All three or none, and only if no one else has written to the stream:
  printf 'open\npay\nclose\n' | tideline append orders/17 --batch --if-empty

  # Under a lock, and only until its next holder has written:
  tideline append reports "$REPORT" --fence locks/nightly=$TIDELINE_INCARNATION`,
		Args: arguments(1, 2),
	}, a.run)
	// Stores all of the lines or none. Off, since it must wait for the end of the input, and fit one
	// request: use it for events that make sense only together (journal/plain-switches.md).
	cmd.Flags().BoolVar(&a.batch, "batch", false, "append all of standard input as one atomic batch")
	// Keeps bytes that aren't lines of text. Off, since it must wait for the end of the input: use it for a binary
	// file (journal/plain-switches.md).
	cmd.Flags().BoolVar(&a.raw, "raw", false, "append all of standard input as one event, byte for byte")
	// For what this and the next four gain and when to use them, see client.AppendOptions.
	cmd.Flags().StringVar(&a.ifLast, "if-last", "", "append only if `CURSOR` is that of the stream's last event (implies --batch)")
	cmd.Flags().BoolVar(&a.ifEmpty, "if-empty", false, "append only if the stream is new or deleted (implies --batch)")
	cmd.Flags().StringVar(&a.key, "idempotency-key", "",
		fmt.Sprintf("append once, however often this is run with the same `KEY` within %v (implies --batch)", api.KeyLifetime))
	cmd.Flags().StringVar(&a.mark, "mark", "", "with a key, a `MARK` from before its first run, which \"tideline mark\" prints")
	cmd.Flags().StringArrayVar(&a.headers, "header", nil, "store `KEY=VALUE` with each event; may be repeated")
	addFenceFlag(cmd, "fail if the stream has taken a later token of this lock, given as `LOCK=TOKEN`")
	cmd.MarkFlagsMutuallyExclusive("if-last", "if-empty")
	withoutEnv(cmd, "batch", "raw", "if-last", "if-empty", "idempotency-key", "mark", "header")
	return cmd
}

func (a *appendCommand) run(ctx context.Context, in invocation) (err error) {
	stream := in.args[0]
	if err := api.CheckName("stream", stream); err != nil {
		return err
	}
	if a.key == "" && in.Flags().Changed("idempotency-key") {
		return errors.New("--idempotency-key is empty")
	}
	options := client.AppendOptions{IdempotencyKey: a.key}
	if a.ifEmpty || in.Flags().Changed("if-last") {
		options.IfLast = new(client.Cursor(a.ifLast))
	}
	if options.Headers, err = parsePairs("--header", a.headers); err != nil {
		return err
	}
	if options.Fence, err = givenFence(in.Command); err != nil {
		return err
	}
	if in.Flags().Changed("mark") {
		if a.key == "" {
			return usagef("--mark makes a run safe to repeat only together with --idempotency-key")
		}
		if options.Mark, err = parseMark(ctx, in.client, a.mark); err != nil {
			return err
		}
	}

	dash := in.meansStdin(1)
	stdin := in.InOrStdin()
	if dash {
		stdin = &notEmpty{input: stdin}
	}

	var events [][]byte
	switch payload := len(in.args) == 2 && !dash; {
	case payload && a.raw:
		return usagef("--raw reads standard input, so it takes no PAYLOAD")
	case payload:
		events = [][]byte{[]byte(in.args[1])}
	case a.raw:
		events, err = readRaw(ctx, stdin)
	case a.batch || options.IfLast != nil || a.key != "":
		events, err = readBatch(ctx, stdin)
	default:
		return appendLines(ctx, in, stdin, stream, options)
	}
	if err != nil {
		return err
	}

	ack, err := in.client.AppendWith(ctx, stream, options, events...)
	if errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("%w: `tideline read %s --last 1 --json` gives the stream's last event and its cursor", err, stream)
	}
	if errors.Is(err, client.ErrTrimmed) {
		return fmt.Errorf("%w: the event that --if-last names is gone, and %s has no later one; --if-empty starts it afresh", err, stream)
	}
	if err != nil {
		return err
	}
	return printAck(in.out, ack)
}

func printAck(out *output, ack client.Ack) error {
	line := struct {
		position
		Count  int           `json:"count"`
		Cursor client.Cursor `json:"cursor"`
		Writer string        `json:"writer"`
	}{position{ack.Shard, ack.Epoch, ack.Offset}, ack.Count, ack.Cursor(), ack.Writer}
	return out.result(line, "shard %d epoch %d offset %d cursor %s", ack.Shard, ack.Epoch, ack.Offset, line.Cursor)
}

// An outcome is what became of one line.
type outcome struct {
	ack client.Ack
	err error
}

// appendLines sends lines without waiting for earlier answers, and reports them
// in order. After a failure or an interrupt it sends no more, but still reports
// every line that it has sent.
func appendLines(ctx context.Context, in invocation, stdin io.Reader, stream string, options client.AppendOptions) error {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	sent := make(chan chan outcome, pipelinedLines)
	finished := make(chan error, 1)
	go func() {
		finished <- eachLine(sending, stdin, func(line []byte) error {
			return sendLine(sending, in.client, stream, options, line, sent)
		})
	}()

	var failure error
	number := 0
	report := func(answer chan outcome) {
		number++
		o := <-answer
		if o.err == nil {
			o.err = printAck(in.out, o.ack)
		}
		switch {
		case o.err == nil:
		case failure == nil:
			failure = fmt.Errorf("line %d: %w", number, o.err)
			stop()
		default:
			in.out.note("line %d: %v", number, o.err)
		}
	}

	var inputErr error
	for reading := true; reading; {
		select {
		case answer := <-sent:
			report(answer)
		case inputErr = <-finished:
			reading = false
		case <-sending.Done():
			inputErr, reading = errInterrupted, false
		}
	}
	for len(sent) > 0 {
		report(<-sent)
	}
	if failure != nil {
		return failure
	}
	return inputErr
}

// sendLine takes its place in sent before it sends, so no write goes unreported.
func sendLine(ctx context.Context, c *client.Client, stream string, options client.AppendOptions, line []byte, sent chan<- chan outcome) error {
	answer := make(chan outcome, 1)
	select {
	case sent <- answer:
	case <-ctx.Done():
	}
	err := ctx.Err()
	if err == nil {
		err = c.AppendAsyncWith(ctx, stream, options, func(ack client.Ack, err error) { answer <- outcome{ack, err} }, line)
	}
	if err != nil {
		answer <- outcome{err: err}
	}
	return err
}
