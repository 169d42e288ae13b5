package cli

import (
	"os"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// adoptOrphans makes this process the parent of any descendant whose own parent
// exits, so that not even a daemon gets out of its reach. A process group would
// miss daemons, and would take the terminal away from the command.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// dieWithParent covers the case that the holder and the supervisor are both killed.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// signalDescendants signals command, if it is not nil, and every other descendant
// of this process. Parents go first, so that a script can't go on to its next step.
func signalDescendants(sig syscall.Signal, command *os.Process) {
	children := make(map[int][]int)
	all, _ := procfs.AllProcs() // Without /proc, only the command can be reached.
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	if command != nil {
		_ = command.Signal(sig) // It may have exited, as may those below.
	}
	for queue := children[os.Getpid()]; len(queue) > 0; queue = queue[1:] {
		pid := queue[0]
		if command == nil || pid != command.Pid {
			_ = syscall.Kill(pid, sig)
		}
		queue = append(queue, children[pid]...)
	}
}
