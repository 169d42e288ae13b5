package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"

	"github.com/harborline/tideline/internal/supervisor"
)

// consumerGrace is how long an interrupted watch lets COMMAND finish its batch, and then how long it has after SIGTERM.
const consumerGrace = 5 * time.Second

// A consumer takes batches of lines. It returns nil to acknowledge one, and only then may a saved cursor pass it.
type consumer func(ctx context.Context, batch []byte) error

// commandConsumer runs a program for each batch.
func commandConsumer(command []string, stdout, stderr io.Writer) (consumer, error) {
	c, err := newBatchCommand(command, stdout, stderr)
	return func(ctx context.Context, batch []byte) error { return c.run(ctx, context.Background(), batch) }, err
}

// A batchCommand is a program that takes a batch as its input. Exit status 0 is the acknowledgement.
type batchCommand struct {
	args           []string
	stdout, stderr io.Writer
}

func newBatchCommand(args []string, stdout, stderr io.Writer) (batchCommand, error) {
	_, err := exec.LookPath(args[0]) // Or it would show only with the first event, which may be hours away.
	return batchCommand{args, stdout, stderr}, err
}

// run gives the program some grace once ctx has ended, and kills it at once when allowed does.
func (c batchCommand) run(ctx, allowed context.Context, batch []byte) error {
	// With a pipe, a watch that was killed would leave the program half a line, which would pass for an event.
	input, err := unnamedFile()
	if err != nil {
		return err
	}
	defer input.Close()
	if _, err := input.WriteAt(batch, 0); err != nil {
		return err
	}

	// Once it has been told to stop, Run fails whatever the exit status, since a program may then exit 0 halfway.
	overdue, stop := context.WithCancel(allowed)
	defer stop()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(consumerGrace, stop) })()
	child := exec.CommandContext(overdue, c.args[0], c.args[1:]...)
	child.Stdin, child.Stdout, child.Stderr, child.WaitDelay = input, c.stdout, c.stderr, consumerGrace
	child.Cancel = func() error {
		if allowed.Err() != nil {
			return child.Process.Kill()
		}
		return child.Process.Signal(syscall.SIGTERM)
	}
	if err := runTied(child); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("%s did not acknowledge its batch: %w", c.args[0], supervisor.ExplainStart(child, err))
	}
	return nil
}
