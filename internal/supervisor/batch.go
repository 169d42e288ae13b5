package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// A command that takes a batch of events says by its exit status whether it has handled them. That is its verdict
// only if it was started and nothing told it to stop: many programs exit 0 on a signal, with half of their input read.

// BatchSubcommand is Subcommand for RunBatch.
const BatchSubcommand = "supervise-batch"

const (
	// quietWait is how long a batch waits for its command's children before it says so.
	quietWait = 2 * time.Second
	// shortestLook paces the looks at a lease that is about to end.
	shortestLook = 10 * time.Millisecond
)

// An Outcome is how the run of a batch has ended. It is the first byte of the supervisor's report.
type Outcome byte

const (
	// NoVerdict means that the command did not start, or was told to stop.
	NoVerdict Outcome = iota
	// NotRunnable is the same, for ErrNotRunnable.
	NotRunnable
	// Succeeded and Failed are the command's own verdicts.
	Succeeded
	Failed
	// Signalled is Failed by a SIGINT or SIGTERM that did not reach the supervisor.
	Signalled
	// LacksProgram is Failed with a status by which env, shells and the dynamic loader say that they could not run something.
	LacksProgram
)

// RunBatch runs command, and returns when it and its descendants are all gone. They get SIGTERM when
// terminate ends, and SIGKILL when kill does. If leaseEnd is not nil they also get it at that time,
// even if this process is stopped. The error explains any outcome but Succeeded.
func RunBatch(terminate, kill context.Context, command Command, leaseEnd func() time.Time) (Outcome, error) {
	child, err := newSupervisor(terminate, BatchSubcommand, command)
	if err != nil {
		return NoVerdict, err
	}
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Ctrl-C is for the holder alone, which lets the batch finish.
	if running, err := exec.LookPath("/proc/self/exe"); err == nil {
		child.Path = running // An upgrade may replace or remove this program's file between two batches.
	}
	deadlines := NewDeadlines()
	if leaseEnd != nil {
		defer deadlines.follow(leaseEnd)()
	}
	report, err := awaitReport(kill, child, deadlines, func(*os.Process) func() { return func() {} })
	switch {
	case len(report) == 0:
		return NoVerdict, cmp.Or(err, errors.New("its supervisor gave no report"))
	case Outcome(report[0]) == Succeeded:
		return Succeeded, nil
	}
	return Outcome(report[0]), errors.New(string(report[1:]))
}

// follow keeps both deadlines at a lease's end, until stop is called. It looks again when half of the time has gone.
func (c *Deadlines) follow(leaseEnd func() time.Time) (stop func()) {
	end, stopped := leaseEnd(), make(chan struct{})
	c.Set(end, end)
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(max(time.Until(end)/2, shortestLook)):
				end = leaseEnd()
				c.Set(end, end)
			}
		}
	}()
	return func() { close(stopped) }
}

// BatchMain is Main for BatchSubcommand.
func BatchMain(ctx context.Context, command []string) {
	deadlines, report := meetHolder()
	wasSignalled := witnessSignals()
	err := supervise(ctx, command, deadlines, true)
	if wasSignalled() || ctx.Err() != nil {
		err = errInterrupted
	}
	_, _ = report.Write(fmt.Append([]byte{byte(outcomeOf(err))}, err)) // It fails only if the holder has died.
}

// awaitChildren follows an exit with status 0. What the command has left running may still be
// writing the batch, as in `tee >(writer)`. So if that has to be stopped, there is no verdict.
func (s *supervisor) awaitChildren(ctx context.Context, name string) error {
	defer time.AfterFunc(quietWait, func() {
		fmt.Fprintf(os.Stderr, "tideline: %s has exited, and its batch waits for the processes that it left running\n", name)
	}).Stop()
	return s.awaitEnd(ctx, s.allGone)
}

func outcomeOf(err error) Outcome {
	const signalled = 128 // Shells and Java add this to the signal that ended them.
	switch err {
	case nil:
		return Succeeded
	case fatalSignal(syscall.SIGINT), fatalSignal(syscall.SIGTERM), ExitStatus(signalled + syscall.SIGINT), ExitStatus(signalled + syscall.SIGTERM):
		return Signalled
	case ExitStatus(126), ExitStatus(127):
		return LacksProgram
	}
	switch err.(type) {
	case ExitStatus, fatalSignal:
		return Failed
	}
	if errors.Is(err, ErrNotRunnable) {
		return NotRunnable
	}
	return NoVerdict
}

// witnessSignals returns a function that says whether this process has been sent SIGINT or SIGTERM since. A service manager sends
// that to the command too, whose exit may be seen before Go has passed the signal on. So it waits for a marker that it sends behind it.
func witnessSignals() func() bool {
	const marker = syscall.SIGWINCH // The kernel delivers lower numbers first.
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGINT, syscall.SIGTERM)
	return func() bool {
		marked := make(chan os.Signal, 1)
		signal.Notify(marked, marker)
		_ = syscall.Kill(os.Getpid(), marker) // A process may always signal itself.
		<-marked
		signal.Stop(stops) // This waits for a delivery that is under way.
		return len(stops) > 0
	}
}
