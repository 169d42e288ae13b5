package timing

import "time"

// How far a node believes the members' wall clocks. See wallclock/wallclock.go.
const (
	// ClockLead is how far a node's own clock may be from the median of them all, and still be used.
	ClockLead = 30 * time.Second
	// ClockJump is how long a jump of most members' clocks must last before it is believed.
	ClockJump = time.Minute
	// ClockAge is the longest that a heartbeat may have been on its way, if its clock is to count. FarClockAge
	// is that for a far member, since the heartbeat that it echoes can be five seconds older.
	ClockAge    = 2 * time.Second
	FarClockAge = ClockAge + 5*time.Second
	// ClockWait is how long a node that has started waits for further members' clocks, before its timers go by those that it has.
	ClockWait = 3 * time.Second
	// ArchiveListing is how long a recovery waits to learn the highest offset in the archive, in case the clocks are behind.
	ArchiveListing = 3 * time.Second
	// ClockProof is how long the clocks must run on without a jump before a token is revoked whose expiry they did not run through.
	ClockProof = 6 * time.Hour
)
