package supervisor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

// Subcommand is the argument with which Run starts this program again, as the supervisor.
const Subcommand = "supervise"

const (
	// commandGrace is the longest that COMMAND has between SIGTERM and SIGKILL.
	commandGrace = 10 * time.Second
	// workersGrace is how much of that COMMAND has to stop its own processes, after an interrupt.
	workersGrace = 7 * time.Second
	// killAgainAfter paces the search for processes that were forked during a kill.
	killAgainAfter = 20 * time.Millisecond
)

var (
	errLeaseAtRisk = errors.New("stopped, because the lease was not renewed in time and could have been lost")
	errInterrupted = errors.New("stopped by a signal")
)

// Main is the supervisor's process. The program calls it when its first argument is
// Subcommand, with the arguments that follow. It reports a failure to Run, in the holder.
func Main(ctx context.Context, command []string) {
	deadlines, report := meetHolder()
	if err := supervise(ctx, command, deadlines, false); err != nil {
		status, _ := errors.AsType[ExitStatus](err)
		// The first byte is the command's status, or 0 for any other failure.
		_, _ = report.Write(fmt.Append([]byte{byte(status)}, err)) // It fails only if the holder has died.
	}
}

// meetHolder begins a supervisor's process, and returns its ends of the two pipes.
func meetHolder() (<-chan deadline, *os.File) {
	deadlines, failure := takePipes()
	outliveSignals()
	return readDeadlines(deadlines), failure
}

// outliveSignals keeps a signal to many processes, such as a second Ctrl-C or a Ctrl-Z, from
// ending or stopping the supervisor together with the holder. A signal that is already
// ignored, as under nohup, is left so, in order that COMMAND inherits that.
func outliveSignals() {
	for _, sig := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU} {
		if !signal.Ignored(sig) {
			signal.Notify(make(chan os.Signal, 1), sig)
		}
	}
}

// readDeadlines returns a channel that is closed when the holder has died.
func readDeadlines(pipe io.Reader) <-chan deadline {
	deadlines := make(chan deadline)
	go func() {
		defer close(deadlines)
		for {
			var d deadline
			if err := binary.Read(pipe, binary.NativeEndian, &d); err != nil {
				return
			}
			deadlines <- d
		}
	}()
	return deadlines
}

// supervise runs a command, and returns when it and its descendants are all gone.
func supervise(ctx context.Context, command []string, deadlines <-chan deadline, isBatch bool) error {
	s := supervisor{isBatch: isBatch, deadlines: deadlines, deadline: <-deadlines, ended: make(chan struct{}), allGone: make(chan struct{})}
	if systemClock() >= s.deadline.Terminate {
		return errLeaseAtRisk
	}
	if err := s.start(command); err != nil {
		return err
	}
	defer relaySignals(s.command)()
	err := s.awaitEnd(ctx, s.ended)
	if err == nil {
		err = s.result
	}
	if err == nil && isBatch {
		err = s.awaitChildren(ctx, command[0])
	}
	graceEnd := systemClock() + commandGrace
	if err == errInterrupted && !isBatch {
		s.letCommandStop()
		go terminateOthers(s.command)
	} else {
		go terminateDescendants(s.command) // However long that takes, SIGKILL must not wait for it.
	}
	s.awaitGrace(graceEnd)
	go func() { // A process may be slow to die, and no fuse must stop the holder's renewals meanwhile.
		for d := range deadlines {
			s.setDeadline(d)
		}
	}()
	killUntil(s.allGone, func() { killDescendants(s.command) })
	if s.fuses != nil {
		s.fuses.putOut()
	}
	if err == errInterrupted && !isBatch {
		<-s.ended
		if status, exited := errors.AsType[ExitStatus](s.result); exited {
			return status
		} else if sig, died := errors.AsType[fatalSignal](s.result); died {
			return ExitStatus(128 + sig)
		}
	}
	return err
}

type supervisor struct {
	isBatch   bool
	deadlines <-chan deadline
	deadline  deadline // the latest; zero, and so past, once the holder has died
	command   *os.Process
	fuses     *fuses        // a lock's, or only tripwires for a batch, or else nil
	unlit     error         // why the fuses could not follow the last renewal
	ended     chan struct{} // closed when the command has a result
	result    error
	allGone   chan struct{} // closed when no descendant is left
}

func (s *supervisor) start(command []string) error {
	if err := adoptOrphans(); err != nil {
		return err
	}
	// Linux sends the parent-death signal when the thread that forked exits, and keepUser acts on one thread.
	runtime.LockOSThread()
	child := exec.Command(command[0], command[1:]...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.SysProcAttr = dieWithParent()
	if s.isBatch {
		child.SysProcAttr.Setpgid = true // Or a signal to its own group would pass for a service manager's.
		s.fuses, s.unlit = newFuses(child.SysProcAttr, never)
	} else if s.deadline != never {
		if err := keepUser(); err != nil {
			return fmt.Errorf("not started: %w", err)
		}
		s.fuses, s.unlit = newFuses(child.SysProcAttr, s.deadline)
	}
	if s.unlit != nil {
		return fmt.Errorf("not started: %w", s.unlit)
	}
	if err := child.Start(); err != nil {
		return ExplainStart(child, err)
	}
	if s.command = child.Process; s.fuses != nil {
		s.fuses.follow(child.Process)
	}
	// A command with a terminal stays in the holder's job, and the supervisor leaves. Or whatever
	// stops or kills the job, such as Ctrl-Z, would leave nobody to end the processes outside it.
	_, _ = syscall.Setsid() // It fails only in a group's leader, which the supervisor never is.
	if s.fuses != nil && !s.isBatch {
		outweighDescendants()
	}
	go func() {
		defer close(s.allGone)
		commandPID := child.Process.Pid
		reapChildren(func(pid int, status syscall.WaitStatus) {
			if pid == commandPID {
				commandPID = 0 // The id may be given to a descendant now.
				s.result = exitError(status)
				close(s.ended)
			}
		})
	}()
	return nil
}

// setDeadline leaves the fuses as they are if the holder has died. A renewal that they can't follow doesn't count.
func (s *supervisor) setDeadline(d deadline) {
	if s.fuses != nil && !s.isBatch && d != (deadline{}) {
		if s.unlit = s.fuses.moveTo(d); s.unlit != nil {
			return
		}
	}
	s.deadline = d
}

// awaitEnd waits until done is closed, or the command must be stopped.
func (s *supervisor) awaitEnd(ctx context.Context, done <-chan struct{}) error {
	for {
		select {
		case d := <-s.deadlines:
			if s.setDeadline(d); s.deadline == (deadline{}) {
				return errors.New("the holder of the lease has died")
			}
		case <-time.After(s.deadline.Terminate - systemClock()):
			if s.unlit != nil {
				return fmt.Errorf("stopped: %w", s.unlit)
			}
			return errLeaseAtRisk
		case <-ctx.Done():
			return errInterrupted
		case <-done:
			return nil
		}
	}
}

// letCommandStop sends SIGTERM to the command alone, which may want its workers to finish. It returns when
// that has ended, or when the others must have their signal too: a script runs no trap while it waits for one.
func (s *supervisor) letCommandStop() {
	_ = s.command.Signal(syscall.SIGTERM) // It may have exited.
	ctx, cancel := context.WithTimeout(context.Background(), workersGrace)
	defer cancel()
	_ = s.awaitEnd(ctx, s.ended)
}

// awaitGrace gives the processes time to exit, for as long as the lease allows.
func (s *supervisor) awaitGrace(graceEnd time.Duration) {
	for s.deadline != (deadline{}) {
		select {
		case d := <-s.deadlines:
			s.setDeadline(d)
		case <-time.After(min(graceEnd, s.deadline.Kill) - systemClock()):
			return
		case <-s.allGone:
			return
		}
	}
}

// killUntil calls kill again and again until gone is closed.
func killUntil(gone <-chan struct{}, kill func()) {
	defer removeKillingCgroup()
	for pause := time.Duration(0); ; pause = killAgainAfter {
		select {
		case <-gone:
			return
		case <-time.After(pause):
			kill()
		}
	}
}

// reapChildren reports each child of this process as it exits, until none is left.
func reapChildren(exited func(pid int, status syscall.WaitStatus)) {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, 0, nil)
		if err == nil {
			exited(pid, status)
		} else if err != syscall.EINTR {
			return
		}
	}
}

// A fatalSignal is the error of a command that died of one.
type fatalSignal syscall.Signal

func (s fatalSignal) Error() string { return fmt.Sprint("signal: ", syscall.Signal(s)) }

func exitError(status syscall.WaitStatus) error {
	switch {
	case status.Signaled():
		return fatalSignal(status.Signal())
	case status.ExitStatus() != 0:
		return ExitStatus(status.ExitStatus())
	}
	return nil
}
