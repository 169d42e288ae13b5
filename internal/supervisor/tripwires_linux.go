package supervisor

import (
	"cmp"
	"maps"

	"golang.org/x/sys/unix"
)

// A fuse goes out with the supervisor, and the holder may be killed together with that. A tripwire
// is for that case. It is a pair of sockets, of which each sends SIGKILL when the other is closed. Only
// the supervisor has them open, so the kernel closes the two, one after the other, when that dies.
// A pipe could be opened through /proc, and a mere read would trip it.
type tripwire [2]int

// setTripwire takes a process, or the negative of a group.
func setTripwire(owner int) (w tripwire, err error) {
	if w, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return w, err
	}
	for _, end := range w {
		set := func(command, value int) error {
			_, err := unix.FcntlInt(uintptr(end), command, value)
			return err
		}
		if err := cmp.Or(set(unix.F_SETOWN, owner), set(unix.F_SETSIG, int(unix.SIGKILL)), set(unix.F_SETFL, unix.O_ASYNC)); err != nil {
			w.remove()
			return w, err
		}
	}
	return w, nil
}

func (w tripwire) remove() {
	for _, end := range w {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) // It can't fail on a socket that is open.
	}
	for _, end := range w {
		unix.Close(end)
	}
}

// tripwires has one for each owner.
type tripwires map[int]tripwire

// cover keeps tripwires for just these owners. One that can't be set is tried again by the next call.
func (t tripwires) cover(owners []int) {
	gone := maps.Clone(t)
	for _, owner := range owners {
		delete(gone, owner)
	}
	for owner, w := range gone {
		w.remove()
		delete(t, owner)
	}
	for _, owner := range owners {
		if _, known := t[owner]; !known {
			if w, err := setTripwire(owner); err == nil {
				t[owner] = w
			}
		}
	}
}
