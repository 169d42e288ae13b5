package localcluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what processes have cost, as the operating system counts it. Sizes are
// in bytes. Without /proc, only Disk and the CPU of exited processes are known.
type Usage struct {
	CPU time.Duration
	RSS uint64
	// PeakRSS adds up each node's own peak, so it may overstate the joint one.
	PeakRSS uint64
	// Written counts the pages that were dirtied or sent straight to the disk.
	Written uint64
	// Disk is the room that the data directories take now.
	Disk uint64
}

// blockSize is the unit of stat's and getrusage's counts.
const blockSize = 512

// ProcessUsage returns what a running process has cost so far, without Disk.
func ProcessUsage(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := proc.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	io, _ := proc.IO() // Some kernels don't count it.
	return Usage{
		CPU:     time.Duration(stat.CPUTime() * float64(time.Second)),
		RSS:     status.VmRSS,
		PeakRSS: status.VmHWM,
		Written: io.WriteBytes,
	}, nil
}

// Usage returns what all the nodes have cost, across their restarts. A process's
// peak memory goes with it, so call Usage every second or so to catch that.
func (c *Cluster) Usage() Usage {
	var total Usage
	for _, n := range c.Nodes() {
		u := n.usage()
		total.CPU += u.CPU
		total.RSS += u.RSS
		total.PeakRSS += u.PeakRSS
		total.Written += u.Written
		total.Disk += diskUse(n.Dir)
	}
	return total
}

func (n *Node) usage() Usage {
	n.mu.Lock()
	p, spent := n.process, n.spent
	n.mu.Unlock()
	if p == nil {
		return spent
	}
	// /proc can be slow to answer, and signals must not wait for that.
	live, err := ProcessUsage(p.Pid)
	if err != nil && p.Signal(syscall.Signal(0)) != nil {
		<-p.exited // It has just been reaped, and its cost is about to be booked.
		return n.usage()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.spent.PeakRSS = max(n.spent.PeakRSS, live.PeakRSS)
	return Usage{CPU: spent.CPU + live.CPU, RSS: live.RSS, PeakRSS: n.spent.PeakRSS, Written: spent.Written + live.Written}
}

func (u *Usage) addExited(state *os.ProcessState) {
	u.CPU += state.UserTime() + state.SystemTime()
	if rusage, ok := state.SysUsage().(*syscall.Rusage); ok {
		u.Written += uint64(rusage.Oublock) * blockSize
	}
}

func diskUse(dir string) (bytes uint64) {
	// Files come and go during the walk, so errors only mean "not this one".
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			bytes += uint64(stat.Blocks) * blockSize
		}
		return nil
	})
	return bytes
}
