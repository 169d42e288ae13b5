package stall

import "golang.org/x/sys/unix"

// favouredNice gives a thread nine times the share of an ordinary one on the same CPU.
const favouredNice = -10

// A Favour has the kernel prefer one goroutine's thread to others, if the process may ask for that. It follows
// the goroutine from thread to thread. The zero Favour is ready. See journal/dividing-the-turn.md.
type Favour struct {
	// thread is the favoured one, or 0, and usual is what it had before.
	thread  int
	usual   unix.SchedAttr
	refused bool
}

// Follow moves the favour to the thread on which a Watch last began. It costs nothing while that is the same.
func (f *Favour) Follow(w *Watch) {
	if f.refused || f.thread == w.thread {
		return
	}
	f.End()
	usual, err := unix.SchedGetAttr(w.thread, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL || usual.Nice != 0 { // An operator has chosen otherwise.
		f.refused = true
		return
	}
	favoured := *usual
	favoured.Nice = favouredNice
	favoured.Flags |= unix.SCHED_FLAG_RESET_ON_FORK // Go starts new threads from any.
	if unix.SchedSetAttr(w.thread, &favoured, 0) != nil {
		f.refused = true
		return
	}
	f.thread, f.usual = w.thread, favoured
	f.usual.Nice = usual.Nice
}

// End takes the favour back.
func (f *Favour) End() {
	if f.thread != 0 {
		_ = unix.SchedSetAttr(f.thread, &f.usual, 0) // It fails only if the thread has ended.
		f.thread = 0
	}
}
