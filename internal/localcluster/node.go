package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Node is an address and a data directory, and the process now using them.
type Node struct {
	Index int
	Addr  string
	// Dir is the data directory, and Log the file that takes the output.
	Dir, Log string

	cluster *Cluster
	// memory stands for the part of the node's machine that outlives a process, but not a power cut.
	memory string

	mu      sync.Mutex
	process *process // Nil while the node is down.
	crash   error    // Why it is down, if no one asked for that.
	spent   Usage    // By the processes that have exited.
}

type process struct {
	*os.Process
	exited chan struct{}
	paused bool
	doomed bool // It was asked to exit.
}

// Start starts the node's process, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start node %d: %w", n.Index, err)
	}
	cmd := exec.Command(n.cluster.config.Binary, n.cluster.args(n)...)
	cmd.Env = append(os.Environ(), n.cluster.config.Env...)
	if err := os.Mkdir(n.memory, 0o700); err == nil || os.IsExist(err) {
		cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY="+n.memory)
	}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()

	started := make(chan error)
	go func() {
		// The child is killed when the thread that started it ends, so keep that one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer log.Close()
		err := n.launch(cmd)
		started <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState says how it went.
			// A signal leaves no line of its own.
			fmt.Fprintf(log, "localcluster: the process ended at %s: %v\n", time.Now().Format(time.RFC3339Nano), cmd.ProcessState)
			n.onExit(cmd.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start node %d: %w", n.Index, err)
	}
	n.process, n.crash = &process{Process: cmd.Process, exited: make(chan struct{})}, nil
	return nil
}

// launch starts cmd, on the node's own CPUs if it has any.
func (n *Node) launch(cmd *exec.Cmd) error {
	cpus := n.cluster.config.CPUs
	if n.Index >= len(cpus) {
		return cmd.Start()
	}
	cmd.Env = append(cmd.Env, "GOMAXPROCS=") // An inherited value would override Go's count of the CPUs.
	return startOn(cpus[n.Index], cmd)
}

func (n *Node) onExit(state *os.ProcessState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.spent.addExited(state)
	if !n.process.doomed {
		n.crash = fmt.Errorf("node %d (%s) ended by itself (%v); its log, %s, ends:\n%s", n.Index, n.Addr, state, n.Log, n.LogTail())
		n.cluster.crashed.Store(true)
		select {
		case n.cluster.crashes <- n.crash:
		default:
		}
	}
	close(n.process.exited)
	n.process = nil
}

// signal sends sig and returns a channel that is closed once the node is down.
func (n *Node) signal(sig syscall.Signal) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.process
	if p == nil {
		down := make(chan struct{})
		close(down)
		return down
	}
	p.paused = sig == syscall.SIGSTOP || p.paused && sig == syscall.SIGTERM
	p.doomed = p.doomed || sig == syscall.SIGKILL || sig == syscall.SIGTERM
	_ = p.Signal(sig) // It fails only if the process has just exited.
	return p.exited
}

// Kill sends SIGKILL to all the nodes at once, and waits until they are gone.
func Kill(nodes ...*Node) {
	var exits []<-chan struct{}
	for _, n := range nodes {
		exits = append(exits, n.signal(syscall.SIGKILL))
	}
	for _, exited := range exits {
		<-exited
	}
}

// CutPower is Kill for nodes whose machines then forget all that they had in memory, except
// for the page cache. So the nodes can't prove their disks current when they start again.
func CutPower(nodes ...*Node) {
	Kill(nodes...)
	for _, n := range nodes {
		_ = os.RemoveAll(n.memory) // It is this user's own.
	}
}

// Kill sends SIGKILL and waits until the process is gone.
func (n *Node) Kill() { Kill(n) }

// Stop is Terminate for a node that may be frozen.
func (n *Node) Stop(ctx context.Context) error {
	n.Resume()
	return n.Terminate(ctx)
}

// Terminate sends SIGTERM and waits for the exit, which a frozen node makes only
// once it is resumed. If ctx ends first, it kills the node.
func (n *Node) Terminate(ctx context.Context) error {
	select {
	case <-n.signal(syscall.SIGTERM):
		return nil
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("node %d did not stop, and was killed: %w", n.Index, ctx.Err())
	}
}

// Pause freezes the process, and waits until it is frozen. On a busy machine its
// threads go on working for a good while after the signal is sent.
func (n *Node) Pause() {
	n.signal(syscall.SIGSTOP)
	for n.Paused() && awake(n.PID()) {
		time.Sleep(200 * time.Microsecond)
	}
}

// awake reports whether /proc shows a thread of the process that is not stopped.
func awake(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	})
}

// Resume lets a frozen process go on.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Running reports whether the node has a process, frozen or not.
func (n *Node) Running() bool { return n.PID() != 0 }

// Paused reports whether the node's process is frozen.
func (n *Node) Paused() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && n.process.paused
}

// PID returns the id of the node's process, or 0 while it is down.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Crash returns why the node is down, if it exited without being asked to.
func (n *Node) Crash() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.crash
}

// LogTail returns the last few kilobytes of the node's output.
func (n *Node) LogTail() string {
	log, err := os.Open(n.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-4096, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(log)
	return string(tail)
}
