package timing

import "time"

// Consumer groups. See package dispatch.
const (
	// AckDelay is how long a member gathers acknowledgements, and ProgressGap how long a writer then
	// gathers them into one record. Deliveries wait for neither. A crash repeats about that much work.
	AckDelay    = 100 * time.Millisecond
	ProgressGap = 2 * Sweep
	// A failed event is tried again after FirstRetry, and then after twice as long each time, up to LongestRetry.
	FirstRetry   = 100 * time.Millisecond
	LongestRetry = 30 * time.Second
	// LongestLeave is how long a member that leaves waits to hear that its acknowledgements are saved.
	// It stops waiting for a silent writer sooner, once that has been replaced.
	LongestLeave = 6 * time.Second
	// SlotPatience is how long a member is without a free slot before it offers its waiting streams to the others. A
	// move costs a commit and a read, so streams stay where handlers are quicker. It also paces what a member says of its room.
	SlotPatience = 20 * time.Millisecond
	// IdleLoan is how long a lent stream has no events before it returns to its owner by hash.
	IdleLoan = 2 * Sweep
	// UnusedGroup is how long a node follows a group that has neither a member nor a shard there.
	UnusedGroup = 5 * time.Second
)
