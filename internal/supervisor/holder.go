// Package supervisor runs a command for no longer than its holder lives, and than a lock lasts.
//
// The holder of a lease calls Run, which starts the command through a supervisor. That is a second
// process of this program, because a holder that is killed or frozen can stop nothing itself.
// This file is the holder's side, and supervisor.go the other.
//
//	holder  -- deadlines -->  supervisor  -->  COMMAND  -->  its children
//	        <-- failure ----
package supervisor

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

	"golang.org/x/sys/unix"
)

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

// Deadlines holds the latest deadline, and lets a callback set it without blocking.
type Deadlines struct {
	changed chan struct{}

	mu     sync.Mutex
	latest deadline
}

// NewDeadlines begins with a deadline that never comes.
func NewDeadlines() *Deadlines {
	return &Deadlines{changed: make(chan struct{}, 1), latest: never}
}

// Set says when the command is to get SIGTERM, and when SIGKILL.
func (c *Deadlines) Set(terminate, kill time.Time) {
	d := deadline{Terminate: onSystemClock(terminate), Kill: onSystemClock(kill)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.set(d)
}

// Lost says that the lease has ended, so that all the command's processes get SIGTERM at once.
func (c *Deadlines) Lost() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.set(deadline{Terminate: min(c.latest.Terminate, systemClock()), Kill: c.latest.Kill})
}

func (c *Deadlines) set(d deadline) {
	c.latest = d
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// sendTo writes the deadline, and again whenever it changes, until done is closed.
func (c *Deadlines) sendTo(w io.Writer, done <-chan struct{}) {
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

// A Command is a program to run, with its environment and standard streams, as in exec.Cmd.
type Command struct {
	Args, Env      []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// Run runs command until it ends, ctx ends or a deadline passes.
// It returns when the command and its descendants are all gone.
func Run(ctx context.Context, command Command, deadlines *Deadlines) error {
	child, err := newSupervisor(ctx, Subcommand, command)
	if err != nil {
		return err
	}
	failure, err := awaitReport(context.Background(), child, deadlines, relaySignals)
	switch {
	case len(failure) == 0:
		return err
	case failure[0] != 0:
		return ExitStatus(failure[0])
	}
	return errors.New(string(failure[1:]))
}

// newSupervisor prepares the supervisor of a command, which gets SIGTERM when ctx ends.
func newSupervisor(ctx context.Context, subcommand string, command Command) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, self, append([]string{subcommand}, command.Args...)...)
	child.Stdin, child.Stdout, child.Stderr = command.Stdin, command.Stdout, command.Stderr
	child.Env = command.Env
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	return child, adoptOrphans()
}

// awaitReport runs a supervisor, and returns what it reports. When kill ends, the supervisor acts as if this process had died.
func awaitReport(kill context.Context, child *exec.Cmd, deadlines *Deadlines, relay func(*os.Process) (stop func())) ([]byte, error) {
	deadlinesIn, deadlinesOut, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer deadlinesIn.Close()
	defer deadlinesOut.Close()
	defer context.AfterFunc(kill, func() { deadlinesOut.Close() })()
	failureIn, failureOut, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer failureIn.Close()

	killOrphans := orphanKiller(child.SysProcAttr != nil && child.SysProcAttr.Setsid)
	err = startWithPipes(child, deadlinesIn, failureOut)
	failureOut.Close()
	if err != nil {
		return nil, err
	}
	defer relay(child.Process)()
	exited := make(chan struct{})
	defer close(exited)
	go deadlines.sendTo(deadlinesOut, exited)

	report, _ := io.ReadAll(failureIn) // The exit status tells if it was cut short.
	if err := child.Wait(); !child.ProcessState.Success() {
		killOrphans()
		return nil, fmt.Errorf("killed, because its supervisor died: %w", err)
	}
	return report, nil
}

// An ExitStatus is the error of a command that exited with a status other than 0.
type ExitStatus uint8

func (s ExitStatus) Error() string { return fmt.Sprint("exit status ", uint8(s)) }
