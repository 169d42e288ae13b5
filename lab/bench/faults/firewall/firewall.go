// Package firewall makes the kernel drop a process's incoming packets, by their
// source address, without root and without a proxy.
//
// Any process may attach a classic BPF program to a socket of its own. The
// kernel runs it before TCP sees a packet, so what it rejects is never
// acknowledged: to the sender, the cable is cut. Accepted sockets inherit their
// listener's program. While nothing is dropped no socket has one, and the
// firewall costs nothing.
//
// The kernel compiles a program for each socket, which for thousands of them takes a tenth of a second
// and slows the whole machine. So a connection that is wholly cut gets no program. It is told to accept
// only packets with the highest time to live, which nobody sends, and TCP drops the rest just as silently.
//
// A firewall stops only what comes in. Cutting a link takes one at each end.
// Multipath TCP sockets take no program, and Go's listeners are such by default.
package firewall

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

// A Rule drops packets from one source: all of them, unless more is set.
type Rule struct {
	Source netip.Addr
	// Spared is the share of them that passes, drawn at random.
	Spared float64
	// UpToBytes lets small packets pass, as a wrong MTU does.
	UpToBytes int
}

// A Firewall guards the IPv4 sockets that were passed to Control. Its zero value
// drops nothing. It is safe for concurrent use.
type Firewall struct {
	// WholeProcess extends it to every socket of the process, which is the only
	// way to reach those that a listener has accepted.
	WholeProcess bool

	mu      sync.Mutex
	rules   []Rule
	sockets []syscall.RawConn // Closed ones are weeded out when it is full.
}

// Control guards a new socket. It fits net.Dialer and net.ListenConfig.
func (f *Firewall) Control(_, _ string, socket syscall.RawConn) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.sockets) == cap(f.sockets) {
		f.sockets = slices.DeleteFunc(f.sockets, func(s syscall.RawConn) bool {
			return s.Control(func(uintptr) {}) != nil
		})
		f.sockets = slices.Grow(f.sockets, len(f.sockets))
	}
	f.sockets = append(f.sockets, socket)
	if len(f.rules) == 0 {
		return nil
	}
	return f.guardSocket(socket)
}

// Drop replaces the rules. A packet is dropped if any of them says so.
func (f *Firewall) Drop(rules []Rule) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Equal(f.rules, rules) {
		return nil
	}
	f.rules = slices.Clone(rules)
	for _, socket := range f.sockets {
		if err := f.guardSocket(socket); err != nil {
			return err
		}
	}
	if !f.WholeProcess {
		return nil
	}
	// Listeners are done by now. The second pass is for the connections that had
	// inherited the old program, and were still waiting to be accepted.
	return errors.Join(f.guardProcess(), f.guardProcess())
}

func (f *Firewall) guardSocket(socket syscall.RawConn) (err error) {
	_ = socket.Control(func(fd uintptr) { err = f.guard(int(fd)) }) // It may be closed.
	return err
}

func (f *Firewall) guardProcess() error {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		// The descriptor may be closed, or even reused, at any moment.
		if err := f.guard(fd); err != nil && !errors.Is(err, syscall.EBADF) && !errors.Is(err, syscall.ENOTSOCK) {
			return err
		}
	}
	return nil
}

func (f *Firewall) guard(fd int) error {
	local, _ := syscall.Getsockname(fd)
	if _, ok := local.(*syscall.SockaddrInet4); !ok {
		return nil
	}
	remote, _ := syscall.Getpeername(fd)
	peer, connected := remote.(*syscall.SockaddrInet4)
	if !connected {
		return setFilter(fd, f.rules)
	}
	source := netip.AddrFrom4(peer.Addr)
	cut := slices.Contains(f.rules, Rule{Source: source})
	if err := setDeaf(fd, cut); err != nil || cut {
		return err
	}
	if !slices.ContainsFunc(f.rules, func(r Rule) bool { return r.Source == source }) {
		return setFilter(fd, nil)
	}
	return setFilter(fd, f.rules)
}
