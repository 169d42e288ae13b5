//go:build linux

// Command tideline-stall runs a test binary, and freezes it now and then as a busy host would.
// A test that assumes it is never late then fails at once, and not in one CI run of fifty.
//
//	go test -exec 'tideline-stall -longest 300ms' ./test
//
// Half of the stalls also freeze the nodes and commands that the test has started. None freezes
// those alone: the test could meanwhile freeze one itself, and the end of the stall would undo that.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

func main() {
	log.SetFlags(0)
	every := flag.Duration("every", 2*time.Second, "the mean time between stalls")
	longest := flag.Duration("longest", 300*time.Millisecond, "the longest stall")
	flag.Parse()
	if flag.NArg() == 0 || *every <= 0 || *longest <= 0 {
		log.Fatal("usage: tideline-stall [-every D] [-longest D] PROGRAM [ARGUMENT...]")
	}
	test := exec.Command(flag.Arg(0), flag.Args()[1:]...)
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	stalls, err := runStalled(test, *every, *longest)
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		fmt.Printf("tideline-stall: there were %d stalls of up to %v\n", stalls, *longest)
		os.Exit(max(exit.ExitCode(), 1))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// runStalled runs a command to its end, and returns how often it was frozen.
func runStalled(test *exec.Cmd, every, longest time.Duration) (stalls int, _ error) {
	if err := test.Start(); err != nil {
		return 0, err
	}
	ended := make(chan error)
	go func() { ended <- test.Wait() }()
	for ; ; stalls++ {
		select {
		case err := <-ended:
			return stalls, err
		case <-time.After(rand.N(2 * every)):
		}
		frozen := freeze(test.Process, rand.N(2) == 0)
		time.Sleep(rand.N(longest))
		for _, p := range frozen {
			_ = p.Signal(syscall.SIGCONT) // It may have ended.
		}
	}
}

// freeze stops a process, and perhaps its children. It returns those to continue, the parent last.
// A child that is stopped already is left as it is.
func freeze(parent *os.Process, withChildren bool) (frozen []*os.Process) {
	if parent.Signal(syscall.SIGSTOP) != nil {
		return nil
	}
	if withChildren {
		time.Sleep(10 * time.Millisecond) // A signal that the test has just sent takes effect meanwhile.
		for _, child := range runningChildren(parent.Pid) {
			if child.Signal(syscall.SIGSTOP) == nil {
				frozen = append(frozen, child)
			}
		}
	}
	return append(frozen, parent)
}

func runningChildren(parent int) (children []*os.Process) {
	all, _ := procfs.AllProcs() // Without /proc, only the test itself is frozen.
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || stat.PPID != parent || stat.State == "T" {
			continue
		}
		if child, err := os.FindProcess(p.PID); err == nil {
			children = append(children, child)
		}
	}
	return children
}
