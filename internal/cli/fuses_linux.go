package cli

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A command's busy workers can keep its supervisor from a CPU for any length of time. So the
// supervisor also has the kernel signal them at the deadline, which takes no process's turn.
//
// Linux has no timer that signals other processes. But a socket can signal a whole process group
// when it fails, and a connection that gets no answer fails at a time of our choosing. A fuse is
// such a socket. It makes a call over loopback, and drops what it receives.

const (
	// longestFuse is well within how long the kernel will try to connect, with so many tries so far apart.
	longestFuse             = 2 * time.Hour
	mostTries, longestPause = 127, 2 * time.Minute
	// The search for new process groups is quick at first, when wrappers such as timeout(1) make theirs.
	firstSearchAfter, searchEvery = 10 * time.Millisecond, time.Second
)

// A fuse is a socket's descriptor, or noFuse.
type fuse int

const noFuse fuse = -1

var loopback = [4]byte{127, 0, 0, 1}

// lightFuse has the kernel send sig to owner, which is a process or the negative of a group, at a time by
// systemClock, but no sooner than a second from now. Its timers can be late by a sixteenth of the wait.
func lightFuse(owner int, sig syscall.Signal, at time.Duration) fuse {
	if at-systemClock() > longestFuse {
		return noFuse
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return noFuse
	}
	f := fuse(fd)
	if f.call() != nil || f.aim(owner, sig, at) != nil {
		f.putOut() // The group has gone, or there is no loopback. Then there is still the supervisor.
		return noFuse
	}
	return f
}

func (f fuse) call() error {
	fd, dropAll := int(f), &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	// A kernel that lacks this option lacks the sysctl that shortens the pauses too.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestPause.Milliseconds()))
	// Newer kernels want a privilege for this. Failing a key too, the least TTL below drops the call's own packets.
	keyed := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll) != nil && f.demandKey() == nil
	err := cmp.Or(
		// A firewall's refusal by ICMP would get past the filter, and end the call. It is ignored if it quotes too low a TTL.
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, 64),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_SYNCNT, mostTries),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: loopback}))
	callee, unnamed := unix.Getsockname(fd)
	if err := cmp.Or(err, unnamed); err != nil {
		return err
	}
	if keyed { // It would accept its own signature, so it calls a port where nobody can listen.
		callee = &unix.SockaddrInet4{Addr: loopback}
	}
	if err := unix.Connect(fd, callee); err != unix.EINPROGRESS || !f.burning() {
		return errors.New("the call has ended already")
	}
	return nil
}

// demandKey drops every answer that is not signed, whatever its TTL. The key need be no secret.
func (f fuse) demandKey() error {
	key := unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: unix.AF_INET}, Keylen: 1}
	copy(key.Addr.Data[2:], loopback[:]) // The port comes first.
	return unix.SetsockoptTCPMD5Sig(int(f), unix.IPPROTO_TCP, unix.TCP_MD5SIG, &key)
}

// aim reads the clock after the call began, from which the timeout counts. So a pause makes it earlier.
func (f fuse) aim(owner int, sig syscall.Signal, at time.Duration) error {
	set := func(command, value int) error {
		_, err := unix.FcntlInt(uintptr(f), command, value)
		return err
	}
	return cmp.Or(
		unix.SetsockoptInt(int(f), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(max((at-systemClock()).Milliseconds(), 1))),
		set(unix.F_SETOWN, owner), set(unix.F_SETSIG, int(sig)), set(unix.F_SETFL, unix.O_ASYNC|unix.O_NONBLOCK))
}

func (f fuse) burning() bool {
	info, err := unix.GetsockoptTCPInfo(int(f), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == unix.BPF_TCP_SYN_SENT
}

// putOut reports whether that was too late.
func (f fuse) putOut() (blown bool) {
	if f == noFuse {
		return false
	}
	defer unix.Close(int(f))
	return !f.burning()
}

// fuses keeps one for each process group of the command, and one that wakes a stopped supervisor.
type fuses struct {
	// job is the holder's group. Others are in it too, so it is only stopped, as by Ctrl-Z, until the command has gone.
	job int

	mu         sync.Mutex
	deadline   deadline
	waking     fuse
	groups     map[int]fuse // nil once they have been put out
	stoppedJob bool
}

// newFuses must be called while the supervisor is still in the holder's job. It gives the command
// a new group, unless that would take a terminal away from it.
func newFuses(command *syscall.SysProcAttr) *fuses {
	if terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
		terminal.Close()
	} else {
		command.Setpgid, command.Pgid = true, newGroup()
	}
	return &fuses{job: unix.Getpgrp(), waking: noFuse, groups: make(map[int]fuse)}
}

// newGroup returns a group whose only member is a dead child, or 0. The command must not lead
// its group, or it could make no session, and setsid(1) would fork and seem to have finished.
func newGroup() int {
	leader, err := syscall.ForkExec("/proc/self/exe", []string{"tideline", "version"}, &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Setpgid: true}})
	if err == nil {
		_ = syscall.Kill(leader, syscall.SIGKILL) // It would exit by itself too.
	}
	return leader
}

// follow lights the first fuses, and then looks for other groups until all are put out.
func (f *fuses) follow(command *os.Process, d deadline) {
	f.cover(groupsOf(command))
	f.moveTo(d)
	go func() {
		for pause, lit := firstSearchAfter, true; lit; pause = min(2*pause, searchEvery) {
			time.Sleep(pause)
			groups := groupsOf(command)
			for pid := range descendants {
				if group, err := unix.Getpgid(pid); err == nil {
					groups[group] = true
				}
			}
			lit = f.cover(groups)
		}
	}()
}

// groupsOf returns the group that a process is in, and the one that it may make. A fuse can wait
// for that. Once the process has gone it has none, since its id may be a stranger's.
func groupsOf(p *os.Process) map[int]bool {
	group, err := unix.Getpgid(p.Pid)
	if err != nil || errors.Is(p.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		return map[int]bool{}
	}
	return map[int]bool{group: true, p.Pid: true}
}

// cover keeps fuses for just these groups, since the id of one that has gone may be given to a stranger.
func (f *fuses) cover(groups map[int]bool) (lit bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.groups == nil {
		return false
	}
	maps.DeleteFunc(f.groups, func(group int, old fuse) bool {
		if !groups[group] {
			f.retire(group, old)
		}
		return !groups[group]
	})
	for group := range groups {
		if _, known := f.groups[group]; !known {
			f.groups[group] = f.light(group)
		}
	}
	return true
}

// moveTo lights each new fuse before it puts out the old one.
func (f *fuses) moveTo(d deadline) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.deadline = d
	for group, old := range f.groups {
		f.groups[group] = f.light(group)
		f.retire(group, old)
	}
	old := f.waking
	f.waking = lightFuse(os.Getpid(), syscall.SIGCONT, d.Terminate)
	old.putOut()
}

// light leaves the supervisor a moment to be first, so that as a rule the job is not stopped.
func (f *fuses) light(group int) fuse {
	if f.deadline == (deadline{}) || group <= 0 {
		return noFuse
	}
	at := f.deadline.Kill + (f.deadline.Kill-f.deadline.Terminate)/6
	if group == f.job {
		return lightFuse(-group, syscall.SIGSTOP, at)
	}
	return lightFuse(-group, syscall.SIGKILL, at)
}

func (f *fuses) retire(group int, old fuse) {
	if old.putOut() && group == f.job {
		f.stoppedJob = true
	}
}

// putOut is for when the command's processes have all gone.
func (f *fuses) putOut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for group, old := range f.groups {
		f.retire(group, old)
	}
	if f.groups = nil; f.stoppedJob {
		_ = syscall.Kill(-f.job, syscall.SIGCONT) // It may have been killed meanwhile.
	}
}
