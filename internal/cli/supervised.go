package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// The holder of a lease runs COMMAND through a supervisor, which is a second process
// of this program, because a holder that is killed or frozen can stop nothing itself.
// This file is the holder's side, and supervisor.go the other.
//
//	holder  -- deadlines -->  supervisor  -->  COMMAND  -->  its children
//	        <-- failure ----

// A deadline says when to send SIGTERM and SIGKILL, by systemClock.
type deadline struct{ Terminate, Kill time.Duration }

// never is the deadline of a command that holds no lock.
var never = deadline{math.MaxInt64, math.MaxInt64}

// systemClock reads the monotonic clock that all processes share. A deadline on it
// can't be stretched by a delay on its way to the supervisor, as a duration could.
func systemClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// onSystemClock converts t. A pause between its two readings makes the result earlier.
func onSystemClock(t time.Time) time.Duration {
	now := systemClock()
	return now + time.Until(t)
}

// A deadlineCell holds the latest deadline, and lets a callback set it without blocking.
type deadlineCell struct {
	changed chan struct{}

	mu     sync.Mutex
	latest deadline
}

// newDeadlineCell returns a cell whose deadline never comes.
func newDeadlineCell() *deadlineCell {
	return &deadlineCell{changed: make(chan struct{}, 1), latest: never}
}

func (c *deadlineCell) set(d deadline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = d
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// sendTo writes the deadline, and again whenever it changes, until done is closed.
func (c *deadlineCell) sendTo(w io.Writer, done <-chan struct{}) {
	for {
		c.mu.Lock()
		latest := c.latest
		c.mu.Unlock()
		_ = binary.Write(w, binary.NativeEndian, latest) // It fails only if the supervisor has exited.
		select {
		case <-c.changed:
		case <-done:
			return
		}
	}
}

// runSupervised runs command with cmd's standard streams until it ends, ctx ends or
// a deadline passes. It returns when the command and its descendants are all gone.
func runSupervised(ctx context.Context, cmd *cobra.Command, command, env []string, deadlines *deadlineCell) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := adoptOrphans(); err != nil {
		return err
	}
	deadlinesIn, deadlinesOut, err := os.Pipe()
	if err != nil {
		return err
	}
	defer deadlinesIn.Close()
	defer deadlinesOut.Close()
	failureIn, failureOut, err := os.Pipe()
	if err != nil {
		return err
	}
	defer failureIn.Close()

	child := exec.CommandContext(ctx, self, append([]string{superviseCommand}, command...)...)
	child.Stdin, child.Stdout, child.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Env = env
	child.ExtraFiles = []*os.File{deadlinesIn, failureOut}
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	err = child.Start()
	failureOut.Close()
	if err != nil {
		return err
	}
	exited := make(chan struct{})
	defer close(exited)
	go deadlines.sendTo(deadlinesOut, exited)

	failure, _ := io.ReadAll(failureIn) // The exit status tells if it was cut short.
	if err := child.Wait(); !child.ProcessState.Success() {
		killOrphans()
		return fmt.Errorf("killed, because its supervisor died: %w", err)
	}
	if len(failure) > 0 {
		return errors.New(string(failure))
	}
	return nil
}

// killOrphans kills the processes that a dead supervisor has left to this one.
func killOrphans() {
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		reapChildren(func(int, syscall.WaitStatus) {})
	}()
	killUntil(gone, func() { killDescendants(nil) })
}
