package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A command's busy workers can keep its supervisor from a CPU for any length of time. So the
// supervisor also has the kernel signal them at the deadline, which takes no process's turn.
//
// Linux has no timer that signals other processes. But a socket can signal a whole process group
// when it fails, and a connection that gets no answer fails at a time of our choosing. A fuse is
// such a socket. It calls itself over loopback, drops the first answer, and then leaves the network.

const (
	// longestFuse is well within how long the kernel will try to connect, with so many tries so far apart.
	// A later deadline gets a fuse of this length, which is replaced when half has burnt.
	longestFuse             = 2 * time.Hour
	mostTries, longestPause = 127, 2 * time.Minute
	// The search for new process groups is quick at first, when wrappers such as timeout(1) make theirs.
	firstSearchAfter, searchEvery = 10 * time.Millisecond, time.Second
	// spareDescriptors are for the supervisor's own use: to search for processes, and to move a fuse.
	spareDescriptors = 32
	lowestSharedPort = 1024
)

// A fuse is a socket's descriptor, or noFuse.
type fuse int

const noFuse fuse = -1

// undeliverable is an IP option with room for one timestamp, and a full count of those that had no room.
// The sender takes the room, so the count overflows on arrival, and the packet is discarded (RFC 791).
const undeliverable = "\x44\x08\x05\xf0\x00\x00\x00\x00"

var (
	loopback    = [4]byte{127, 0, 0, 1}
	portsRanOut atomic.Bool
	errAnswered = errors.New("a firewall answers calls on loopback with a TTL of 255")
)

// lightFuse has the kernel send sig to owner, which is a process or the negative of a group, at a time by
// systemClock, but no sooner than a second from now. Its timers can be late by a sixteenth of the wait.
// An owner that has gone needs no fuse.
func lightFuse(owner int, sig syscall.Signal, at time.Duration) (fuse, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return noFuse, err
	}
	f := fuse(fd)
	if err = f.call(); err == nil {
		err = f.aim(owner, sig, at)
	}
	if err == nil {
		return f, nil
	}
	if f.putOut(); err == unix.ESRCH {
		return noFuse, nil
	}
	return noFuse, err
}

func (f fuse) call() error {
	fd, dropAll := int(f), &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	// A kernel that lacks this option lacks the sysctl that shortens the pauses too.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestPause.Milliseconds()))
	if unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll) != nil { // Newer kernels want a privilege.
		_ = unix.SetsockoptString(fd, unix.IPPROTO_IP, unix.IP_OPTIONS, undeliverable)
	}
	err := cmp.Or(
		// This drops answers too, and ICMP, which gets past a filter, unless a firewall raises their TTL.
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, 64),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_SYNCNT, mostTries),
		f.bind())
	self, unnamed := unix.Getsockname(fd)
	if err := cmp.Or(err, unnamed); err != nil {
		return err
	}
	if err := unix.Connect(fd, self); err != unix.EINPROGRESS {
		return cmp.Or(err, errAnswered)
	}
	// On a device that doesn't exist, the socket sends and receives nothing more, but its timer runs on.
	// Before Linux 5.7 that takes a privilege. Then ICMP that got through once would end the next try.
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32) != nil {
		if refusal, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); refusal != 0 {
			return errAnswered
		}
	}
	if !f.burning() {
		return errAnswered
	}
	return nil
}

// bind asks the kernel for a port until that has once had none. Each such failure takes milliseconds, and hundreds
// would outlast the old fuses. From then on all share one port, as a rule above those that the kernel gives out.
func (f fuse) bind() error {
	if portsRanOut.Load() && f.bindShared() {
		return nil
	}
	err := unix.Bind(int(f), &unix.SockaddrInet4{Addr: loopback})
	if err == unix.EADDRINUSE && f.bindShared() {
		portsRanOut.Store(true)
		return nil
	}
	return err
}

// bindShared takes the highest port that is free at an address of loopback which is the fuse's own.
func (f fuse) bindShared() bool {
	var err error = unix.EADDRINUSE
	for port := math.MaxUint16; port >= lowestSharedPort && err == unix.EADDRINUSE; port-- {
		err = unix.Bind(int(f), &unix.SockaddrInet4{Addr: [4]byte{127, 84, byte(rand.Uint32()), byte(rand.Uint32())}, Port: port})
	}
	return err == nil
}

// aim reads the clock after the call began, from which the timeout counts. So a pause makes it earlier.
func (f fuse) aim(owner int, sig syscall.Signal, at time.Duration) error {
	set := func(command, value int) error {
		_, err := unix.FcntlInt(uintptr(f), command, value)
		return err
	}
	return cmp.Or(
		unix.SetsockoptInt(int(f), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(max(min(at-systemClock(), longestFuse).Milliseconds(), 1))),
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
	// room is how many descriptors the groups' fuses and the tripwires may have together.
	room int

	mu         sync.Mutex
	deadline   deadline
	litAt      time.Duration
	waking     fuse
	groups     map[int]fuse // nil once they have been put out
	tripwires  tripwires
	stoppedJob bool
}

// newFuses lights the first ones. It must be called while the supervisor is still in the holder's job.
// It gives the command a new group, unless that would take a terminal away from it.
// With the deadline never, there are only tripwires.
func newFuses(command *syscall.SysProcAttr, d deadline) (*fuses, error) {
	f := &fuses{job: unix.Getpgrp(), room: freeDescriptors(), waking: noFuse, groups: make(map[int]fuse), tripwires: tripwires{}}
	if hasTerminal() {
		f.groups[f.job] = noFuse
	} else if command.Setpgid, command.Pgid = true, newGroup(); command.Pgid != 0 {
		f.groups[command.Pgid] = noFuse
		f.tripwires.cover([]int{-command.Pgid})
	}
	return f, f.moveTo(d)
}

// freeDescriptors is never too few for the command's first groups. If those can't be had, it doesn't run.
func freeDescriptors() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It can't fail.
	open, _ := os.ReadDir("/proc/self/fd")
	return max(int(min(limit.Cur, math.MaxInt32))-len(open)-spareDescriptors, 8)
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

// follow looks for the command's groups until all fuses are put out.
func (f *fuses) follow(command *os.Process) {
	f.cover(groupsOf(command), nil)
	go func() {
		for pause, lit := firstSearchAfter, true; lit; pause = min(2*pause, searchEvery) {
			time.Sleep(pause)
			groups := groupsOf(command)
			var inJob []int
			for pid := range descendants {
				if group, err := unix.Getpgid(pid); err == nil {
					if groups[group] = true; group == f.job {
						inJob = append(inJob, pid)
					}
				}
			}
			lit = f.cover(groups, inJob)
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
// Each has a tripwire too, but for the job, where the command's processes have one each.
// If room is short, fuses come before all but a few tripwires, and only the supervisor ends what has neither.
func (f *fuses) cover(groups map[int]bool, inJob []int) (lit bool) {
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
	// The command's own groups are the first after the supervisor's id, even when ids have wrapped round.
	self, owners, mostFuses := os.Getpid(), inJob, f.room-f.room/16
	ordered := slices.SortedFunc(maps.Keys(groups), func(a, b int) int { return cmp.Compare(uint(a-self), uint(b-self)) })
	for _, group := range ordered {
		if group != f.job {
			owners = append(owners, -group)
		}
	}
	f.tripwires.cover(owners[:min(len(owners), (f.room-min(len(groups), mostFuses))/2)])
	for _, group := range ordered {
		if old, known := f.groups[group]; old == noFuse || !known && len(f.groups) < mostFuses {
			f.groups[group], _ = f.light(group) // If that goes on failing, so does moveTo.
		}
	}
	if systemClock()-f.litAt > longestFuse/2 {
		_ = f.relight() // The next search tries again.
	}
	return true
}

// moveTo may have moved only some if it fails. Then the old deadline still holds.
func (f *fuses) moveTo(d deadline) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.deadline = d
	if err := f.relight(); err != nil {
		return fmt.Errorf("can't set the kernel's timer for the lock, which is a TCP socket on 127.0.0.1: %w", err)
	}
	return nil
}

// relight lights each new fuse before it puts out the old one.
func (f *fuses) relight() error {
	if f.deadline == never {
		return nil
	}
	began := systemClock()
	for group, old := range f.groups {
		lit, err := f.light(group)
		if err != nil {
			return err
		}
		f.groups[group] = lit
		f.retire(group, old)
	}
	lit, err := lightFuse(os.Getpid(), syscall.SIGCONT, f.deadline.Terminate)
	if err == nil {
		f.waking.putOut()
		f.waking, f.litAt = lit, began
	}
	return err
}

// light leaves the supervisor a moment to be first, so that as a rule the job is not stopped.
func (f *fuses) light(group int) (fuse, error) {
	if f.deadline == never {
		return noFuse, nil
	}
	if group == 0 {
		return noFuse, errors.New("it can't reach a job outside this PID namespace, so run tideline under setsid or script")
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
	f.tripwires.cover(nil)
	if f.groups = nil; f.stoppedJob {
		_ = syscall.Kill(-f.job, syscall.SIGCONT) // It may have been killed meanwhile.
	}
}
