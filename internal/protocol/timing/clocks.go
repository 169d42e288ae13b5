package timing

import "time"

// How far a node believes the members' wall clocks. See wallclock/wallclock.go.
const (
	// ClockLead is how far a node's own clock may be from the median of them all, and still be used.
	ClockLead = 30 * time.Second
	// ClockJump is how long a jump of most members' clocks must last before it is believed.
	ClockJump = time.Minute
	// ArchiveListing is how long a recovery waits to learn the highest offset in the archive, in case the clocks are behind.
	ArchiveListing = 3 * time.Second
	// ClockProof is how long the clocks must run on without a jump before a token is revoked whose expiry they did not run through.
	ClockProof = 6 * time.Hour
)
