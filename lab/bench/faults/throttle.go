package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/history"
)

// ThrottleCommand is the hidden subcommand that calls Throttle.
//
// Each throttled node gets a process of its own to stop and wake it. Inside the
// bench, a signal would wait behind the checker and its garbage collector, for
// longer than the few milliseconds in which the node may be meant to run.
const ThrottleCommand = "bench-throttle"

// A dutyCycle lets a node run for the first part of each period.
type dutyCycle struct {
	Start       history.Origin
	Run, Period time.Duration
}

// throttleOrders are what a throttler reads from its standard input.
type throttleOrders struct {
	PID    int
	Cycles []*dutyCycle
}

// mayRun reports whether all the cycles let the node run now, and for how long
// none of them changes its answer.
func mayRun(cycles []*dutyCycle, now history.Origin) (run bool, lasts time.Duration) {
	run, lasts = true, history.Never
	for _, c := range cycles {
		phase := max(time.Duration(now-c.Start), 0) % c.Period
		if phase < c.Run {
			lasts = min(lasts, c.Run-phase)
		} else {
			run, lasts = false, min(lasts, c.Period-phase)
		}
	}
	return run, lasts
}

// Throttle is a throttler's whole life. It reads its orders from in, and stops and
// wakes one process until that exits, or until in is closed, as when the bench dies.
func Throttle(in io.Reader) error {
	var orders throttleOrders
	if err := json.NewDecoder(in).Decode(&orders); err != nil {
		return fmt.Errorf("reading orders: %w", err)
	}
	node, err := os.FindProcess(orders.PID)
	if err != nil {
		return err
	}
	ended := make(chan error, 2)
	go func() {
		_, err := io.Copy(io.Discard, in)
		ended <- err
	}()
	go func() { ended <- keepTime(node, orders.Cycles) }()
	return <-ended
}

func keepTime(node *os.Process, cycles []*dutyCycle) error {
	runtime.LockOSThread()
	askForPromptWakeups()
	machine := history.NewClock(0)
	for {
		now := machine.Now()
		run, lasts := mayRun(cycles, history.Origin(now))
		signal := syscall.SIGSTOP
		if run {
			signal = syscall.SIGCONT
		}
		err := node.Signal(signal)
		if errors.Is(err, os.ErrProcessDone) {
			return nil
		}
		if err != nil {
			return err
		}
		// An idle Go process would round time.Sleep up to a whole millisecond.
		// If select is interrupted, the loop only repeats the last signal.
		timeout := unix.NsecToTimeval(int64(max(now+lasts-machine.Now(), 0)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout)
	}
}

// throttle lets the nodes run for only a share of each period, restarts included.
func (in *Injector) throttle(nodes []*localcluster.Node, share float64, period time.Duration) (lift func() error, err error) {
	cycle := &dutyCycle{Start: history.OriginAt(time.Now()), Run: time.Duration(share * float64(period)), Period: period}
	lift = func() error {
		return in.each(nodes, func(t *target) error {
			t.cycles = slices.DeleteFunc(t.cycles, func(c *dutyCycle) bool { return c == cycle })
			return in.pace(t)
		})
	}
	return lift, in.each(nodes, func(t *target) error {
		t.cycles = append(t.cycles, cycle)
		return in.pace(t)
	})
}

// pace freezes, throttles or frees a node's process, as the events in force ask.
// The caller holds the target's lock.
func (in *Injector) pace(t *target) error {
	// The old throttler goes first, or it could wake a node that must stay frozen.
	t.endThrottler()
	pid := t.PID()
	switch {
	case t.pauses > 0:
		t.Pause()
	case len(t.cycles) > 0 && pid != 0:
		t.Resume()
		return t.startThrottler(in.cluster.Binary(), throttleOrders{PID: pid, Cycles: t.cycles})
	default:
		t.Resume()
	}
	return nil
}

func (t *target) startThrottler(binary string, orders throttleOrders) error {
	cmd := exec.Command(binary, ThrottleCommand)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the bench to handle.
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return fmt.Errorf("throttle node %d: %w", t.Index, err)
	}
	t.throttler.Store(cmd)
	return json.NewEncoder(input).Encode(orders)
}

func (t *target) endThrottler() {
	if cmd := t.throttler.Swap(nil); cmd != nil {
		_ = cmd.Process.Kill() // It may have ended with its node.
		_ = cmd.Wait()
	}
}
