package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/supervisor"
)

// consumerGrace is how long an interrupted watch lets COMMAND finish its batch, and then how long it has after SIGTERM.
const consumerGrace = 5 * time.Second

// noVerdictPause paces the tries of a COMMAND that can't start. It also lets a signal that has stopped COMMAND reach this process.
const noVerdictPause = time.Second

var errLineBreak = errors.New("has a line break, so COMMAND would take it for several events: use --json")

// A consumer takes batches of lines. It returns nil to acknowledge one, and only then may a saved cursor pass it.
type consumer func(ctx context.Context, batch []byte) error

// commandConsumer runs a program for each batch.
func commandConsumer(command []string, stdout, stderr io.Writer) (consumer, error) {
	c, err := newBatchCommand(command, stdout, stderr)
	return func(ctx context.Context, batch []byte) error {
		_, err := c.run(ctx, context.Background(), batch)
		return err
	}, err
}

// A batchCommand is a program that takes a batch as its input. Exit status 0 is the acknowledgement.
type batchCommand struct {
	// env is added to this process's environment.
	args, env      []string
	stdout, stderr io.Writer
	// leaseEnd is nil unless the batches are held under a lease.
	leaseEnd func() time.Time
	// drain is how long it may go on once its context has ended, before it gets SIGTERM.
	drain time.Duration
}

func newBatchCommand(args []string, stdout, stderr io.Writer) (batchCommand, error) {
	_, err := exec.LookPath(args[0]) // Or it would show only with the first event, which may be hours away.
	return batchCommand{args: args, stdout: stdout, stderr: stderr, drain: consumerGrace}, err
}

// run gives the program some grace once ctx has ended, and kills it at once when allowed does.
func (c batchCommand) run(ctx, allowed context.Context, batch []byte) (supervisor.Outcome, error) {
	outcome, err := c.supervise(ctx, allowed, batch)
	switch outcome {
	case supervisor.Succeeded:
		return outcome, nil
	case supervisor.NoVerdict, supervisor.Signalled:
		select {
		case <-ctx.Done():
		case <-allowed.Done():
		case <-time.After(noVerdictPause):
		}
	}
	return outcome, fmt.Errorf("%s did not acknowledge its batch: %w", c.args[0], err)
}

func (c batchCommand) supervise(ctx, allowed context.Context, batch []byte) (supervisor.Outcome, error) {
	// With a pipe, a watch that was killed would leave the program half a line, which would pass for an event.
	input, err := unnamedFile()
	if err != nil {
		return supervisor.NoVerdict, err
	}
	defer input.Close()
	if _, err := input.WriteAt(batch, 0); err != nil {
		return supervisor.NoVerdict, err
	}

	overdue, terminate := context.WithCancel(context.Background())
	defer terminate()
	allowed, kill := context.WithCancel(allowed)
	defer kill()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(c.drain, terminate)
		time.AfterFunc(c.drain+consumerGrace, kill)
	})()
	outcome, err := supervisor.RunBatch(overdue, allowed, supervisor.Command{Args: c.args, Env: append(os.Environ(), c.env...), Stdin: input, Stdout: c.stdout, Stderr: c.stderr}, c.leaseEnd)
	switch {
	case outcome != supervisor.Failed && outcome != supervisor.LacksProgram:
	case hasNoReader(c.stdout) || hasNoReader(c.stderr):
		return supervisor.NotRunnable, fmt.Errorf("%w, and its output is closed", err)
	case outcome == supervisor.LacksProgram && isUnread(input):
		return supervisor.NoVerdict, fmt.Errorf("%w, %w", err, errUnread)
	}
	return outcome, err
}

var errUnread = errors.New("and seems to have read nothing")

// isUnread relies on the program having shared the file's position.
func isUnread(input *os.File) bool {
	position, _ := input.Seek(0, io.SeekCurrent) // It can't fail on a regular file.
	return position == 0
}

// hasNoReader reports whether w is a pipe, socket or terminal whose other end has gone.
func hasNoReader(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	polled := []unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLOUT}}
	_, _ = unix.Poll(polled, 0) // A failure reports nothing.
	return polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}

// checkOneLine refuses an event that COMMAND would take for several, if it got it as text.
// Some programs also end a line at a lone carriage return.
func checkOneLine(out *output, e client.Event) error {
	if out.json || !bytes.ContainsAny(bytes.TrimSuffix(e.Data, []byte("\r")), "\r\n") {
		return nil
	}
	return fmt.Errorf("offset %d of %s %w", e.Offset, e.Name, errLineBreak)
}
