package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"
)

// consumerGrace is how long an interrupted watch lets COMMAND finish its batch, and then how long it has after SIGTERM.
const consumerGrace = 5 * time.Second

// A consumer takes batches of lines. It returns nil to acknowledge one, and only then may a saved cursor pass it.
type consumer func(ctx context.Context, batch []byte) error

// commandConsumer runs a program for each batch, with the batch as its input. Exit status 0 is the acknowledgement.
func commandConsumer(command []string, stdout, stderr io.Writer) (consumer, error) {
	if _, err := exec.LookPath(command[0]); err != nil {
		return nil, err // Or it would show only with the first event, which may be hours away.
	}
	return func(ctx context.Context, batch []byte) error {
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
		overdue, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(consumerGrace, stop) })()
		child := exec.CommandContext(overdue, command[0], command[1:]...)
		child.Stdin, child.Stdout, child.Stderr = input, stdout, stderr
		child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, consumerGrace
		if err := runTied(child); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
			return fmt.Errorf("%s did not acknowledge its batch: %w", command[0], err)
		}
		return nil
	}, nil
}
