package supervisor

import (
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// These are nice values.
const highestPriority, lowestPriority = -20, 19

// shortestTurn is the least time slice that the scheduler grants.
const shortestTurn = 100 * time.Microsecond

// adoptOrphans makes this process the parent of any descendant whose own parent
// exits, so that not even a daemon gets out of its reach. A process group would
// miss daemons, and would take the terminal away from the command.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// dieWithParent covers the case that the holder and the supervisor are both killed.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// outweighDescendants gets this process a CPU beside a busy command, to move the fuses and to find
// the groups that have none. It must lead its group. Without the right to raise its own priority it
// lowers theirs. New ones inherit that, but one that is just being forked is missed, so it looks again.
func outweighDescendants() {
	if unix.Setpriority(unix.PRIO_PGRP, os.Getpid(), highestPriority) == nil {
		return
	}
	takeShortTurns()
	go func() {
		for pause := firstSearchAfter; pause < 2*searchEvery; pause *= 2 {
			for pid := range descendants {
				lowerPriority(pid)
			}
			time.Sleep(pause)
		}
	}()
}

// takeShortTurns gets this process its share of a CPU sooner, whichever programs it waits behind.
// It needs no privilege, and does nothing before Linux 6.12. New threads inherit it.
func takeShortTurns() {
	for _, thread := range threadsOf(os.Getpid()) {
		if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
			attr.Runtime = uint64(shortestTurn)
			_ = unix.SchedSetAttr(thread, attr, 0)
		}
	}
}

func lowerPriority(pid int) {
	for _, thread := range threadsOf(pid) {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, lowestPriority) // It may be another user's.
	}
}

func threadsOf(pid int) (ids []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // It may have exited.
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// terminateDescendants sends SIGTERM to every descendant of this process. It finds them
// all first, or it would also hit the processes that they start in order to tidy up.
func terminateDescendants(command *os.Process) {
	signalAll(syscall.SIGTERM, command, slices.Values(slices.Collect(descendants)))
}

// terminateOthers is terminateDescendants for a command that has had its signal.
func terminateOthers(command *os.Process) {
	others := slices.DeleteFunc(slices.Collect(descendants), func(pid int) bool { return pid == command.Pid })
	signalAll(syscall.SIGTERM, nil, slices.Values(others))
}

// killDescendants kills each as soon as it is found, so that it stops competing with the
// search for a CPU. It may miss one that moves meanwhile, so it must be repeated.
func killDescendants(command *os.Process) { signalAll(syscall.SIGKILL, command, descendants) }

// signalAll begins with command, if it is not nil, which it can reach even without /proc.
func signalAll(sig syscall.Signal, command *os.Process, pids iter.Seq[int]) {
	if command != nil {
		_ = command.Signal(sig) // It may have exited, as may those below.
	}
	for pid := range pids {
		if command != nil && pid == command.Pid && sig != syscall.SIGKILL {
			continue // A second one might mean more to it than the first.
		}
		if syscall.Kill(pid, sig) == syscall.EPERM && sig == syscall.SIGKILL {
			killByCgroup(pid)
		}
	}
}

// descendants yields this process's descendants, a generation at a time. Parents
// go first, so that a script can't go on to its next step.
func descendants(yield func(pid int) bool) { descendantsBut(func(int) bool { return false }, yield) }

// descendantsBut leaves out the spared ones, and theirs.
func descendantsBut(spared, yield func(pid int) bool) {
	childrenOf, self, seen := childFinder(), os.Getpid(), make(map[int]bool)
	for parents := []int{self}; len(parents) > 0; {
		var generation []int
		for _, parent := range parents {
			for _, pid := range childrenOf(parent) {
				if seen[pid] || spared(pid) {
					continue
				}
				seen[pid], generation = true, append(generation, pid)
				if !yield(pid) {
					return
				}
			}
		}
		if parents = generation; len(parents) > 0 {
			parents = append(parents, self) // It adopts the children of those that have just exited.
		}
	}
}

// childFinder uses the kernel's lists of children, if it keeps them. Reading about every
// process on the machine instead can take seconds beside a busy command.
func childFinder() func(parent int) []int {
	if _, err := os.Stat("/proc/thread-self/children"); err == nil {
		return listedChildren
	}
	children := make(map[int][]int)
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	return func(parent int) []int { return children[parent] }
}

func listedChildren(parent int) (children []int) {
	dir := fmt.Sprintf("/proc/%d/task/", parent)
	threads, _ := os.ReadDir(dir) // It may have exited.
	for _, thread := range threads {
		list, _ := os.ReadFile(dir + thread.Name() + "/children")
		for field := range strings.FieldsSeq(string(list)) {
			if pid, err := strconv.Atoi(field); err == nil {
				children = append(children, pid)
			}
		}
	}
	return children
}
