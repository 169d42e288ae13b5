package faults

import (
	"time"

	"golang.org/x/sys/unix"
)

// askForPromptWakeups gives this thread the shortest time slice. From Linux 6.12
// on, it then displaces a busy thread as soon as it wakes. That needs no privilege,
// and if it is refused, wake-ups on a full machine are only a few milliseconds later.
func askForPromptWakeups() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(100 * time.Microsecond)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
