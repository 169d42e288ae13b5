package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// pipelinedLines is how many lines of standard input may await their answers.
const pipelinedLines = 1024

type appendCommand struct {
	batch, ifEmpty bool
	ifLast, key    string
}

func newAppendCommand() *cobra.Command {
	var a appendCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "append STREAM [PAYLOAD]",
		Short: "Append events to a stream",
		Long: `Append an event to a stream or, without PAYLOAD, one event for each line of
standard input, in order. Each is reported once two nodes have synced it to disk.
Retries through a failover are automatic, and never make a second copy. To make
it safe to run the command itself again, give it an --idempotency-key.

A line ends with LF or CRLF, which is not part of its event.`,
		Example: `  tideline append orders '{"id": 17}'
  tail -f access.log | tideline append logs/web

  # All three or none, and only if no one else has written to the stream:
  printf 'open\npay\nclose\n' | tideline append orders/17 --batch --if-empty`,
		Args: arguments(1, 2),
	}, a.run)
	// Stores all of the lines or none. Off, since it must wait for the end of the input, and fit one
	// request: use it for events that make sense only together. Not measured, and no journal entry
	// covers it.
	cmd.Flags().BoolVar(&a.batch, "batch", false, "append all of standard input as one atomic batch")
	// For what this and the next two gain and when to use them, see client.AppendOptions.
	cmd.Flags().StringVar(&a.ifLast, "if-last", "", "append only if `CURSOR` is that of the stream's last event (implies --batch)")
	cmd.Flags().BoolVar(&a.ifEmpty, "if-empty", false, "append only if the stream has no retained event (implies --batch)")
	cmd.Flags().StringVar(&a.key, "idempotency-key", "",
		fmt.Sprintf("append once, however often this is run with the same `KEY` within %v (implies --batch)", api.KeyLifetime))
	cmd.MarkFlagsMutuallyExclusive("if-last", "if-empty")
	withoutEnv(cmd, "batch", "if-last", "if-empty", "idempotency-key")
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

	var events [][]byte
	switch {
	case len(in.args) == 2:
		events = [][]byte{[]byte(in.args[1])}
	case a.batch || options != client.AppendOptions{}:
		if events, err = readBatch(ctx, in.InOrStdin()); err != nil {
			return err
		}
	default:
		return appendLines(ctx, in, stream)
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

var errInterrupted = errors.New("interrupted before the end of standard input")

// The end of the input waits so many pauses for an interrupt. They are many and short,
// so that a stall of the whole process uses up only one.
const (
	interruptPauses = 10
	interruptPause  = 5 * time.Millisecond
)

// An interruptible input fails, in place of ending, if an interrupt comes with its end. Ctrl-C
// also ends the program that writes to a pipe, and the pipe can say so before ctx does.
type interruptible struct {
	ctx   context.Context
	input io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	n, err := r.input.Read(p)
	if err != io.EOF {
		return n, err
	}
	for range interruptPauses {
		time.Sleep(interruptPause)
		if r.ctx.Err() != nil {
			return n, errInterrupted
		}
	}
	return n, io.EOF
}

// eachLine calls f with each line of r, which is valid only during the call. A last
// line without a newline counts only if r came to its end, since it may be half of one.
func eachLine(ctx context.Context, r io.Reader, f func(line []byte) error) error {
	lines := bufio.NewScanner(interruptible{ctx, r})
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		return bufio.ScanLines(data, atEOF && lines.Err() == nil)
	})
	lines.Buffer(make([]byte, 64<<10), api.MaxBatchBytes+len("\r\n"))
	for lines.Scan() {
		if err := f(lines.Bytes()); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errors.New("a line of standard input is over the limit on an event's size: split it, or append a reference to it")
	}
	return lines.Err()
}

func readBatch(ctx context.Context, r io.Reader) (events [][]byte, err error) {
	size := 0
	err = eachLine(ctx, r, func(line []byte) error {
		if size += len(line); size > api.MaxBatchBytes || len(events) == api.MaxBatchEvents {
			return fmt.Errorf("a batch has at most %d events and %d bytes: split it", api.MaxBatchEvents, api.MaxBatchBytes)
		}
		events = append(events, bytes.Clone(line))
		return nil
	})
	return events, err
}

// An outcome is what became of one line.
type outcome struct {
	ack client.Ack
	err error
}

// appendLines sends lines without waiting for earlier answers, and reports them
// in order. After a failure or an interrupt it sends no more, but still reports
// every line that it has sent.
func appendLines(ctx context.Context, in invocation, stream string) error {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	sent := make(chan chan outcome, pipelinedLines)
	finished := make(chan error, 1)
	go func() {
		finished <- eachLine(sending, in.InOrStdin(), func(line []byte) error {
			return sendLine(sending, in.client, stream, line, sent)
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
func sendLine(ctx context.Context, c *client.Client, stream string, line []byte, sent chan<- chan outcome) error {
	answer := make(chan outcome, 1)
	select {
	case sent <- answer:
	case <-ctx.Done():
	}
	err := ctx.Err()
	if err == nil {
		err = c.AppendAsync(ctx, stream, func(ack client.Ack, err error) { answer <- outcome{ack, err} }, line)
	}
	if err != nil {
		answer <- outcome{err: err}
	}
	return err
}
