package timing

import "time"

// Spacing clients' packets. See package exchange.
const (
	// The spacing grows once work has waited in queues for over SpaceAtDelay, for SpaceAfter.
	// That takes several pings, so one late turn starts nothing.
	SpaceAtDelay = 4 * time.Millisecond
	SpaceAfter   = 40 * time.Millisecond
	// In each SpacingRises, it grows by the delay beyond that, up to LongestExcess.
	SpacingRises  = 60 * time.Millisecond
	LongestExcess = 30 * time.Millisecond
	// With no queue it shrinks to about a third in SpacingFalls. It heads for -SpacingTail, and so reaches 0.
	SpacingFalls = 1000 * time.Millisecond
	SpacingTail  = 5 * time.Millisecond
	// While packets are lost it grows to LongestForLoss in SpacingRisesForLoss, and then falls to about a third in SpacingFallsAfterLoss.
	LongestForLoss        = 40 * time.Millisecond
	SpacingRisesForLoss   = time.Second
	SpacingFallsAfterLoss = 15 * time.Second
	// SpacingDrains is how long a queue gets to drain by the spacing alone, before appends may be rationed too.
	SpacingDrains = time.Second
	// PacketMemory is the time over which a node counts its clients' packets.
	PacketMemory = 200 * time.Millisecond
	// NotableSpacing is the least that is logged. A busy node has a shorter one now and then.
	NotableSpacing = 10 * time.Millisecond
	// LongestSpacing is well below the silence after which a client suspects its link.
	LongestSpacing = 100 * time.Millisecond
	// AckRides is a little less than the 40 ms for which Linux holds an acknowledgement back, for data to carry it.
	AckRides = 35 * time.Millisecond
	// SparseSpacing is the longest for a link that has few requests in each DensityWindow. See exchange/density.go.
	SparseSpacing = 25 * time.Millisecond
	DensityWindow = 2 * time.Second
)
