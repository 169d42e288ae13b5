package timing

import "time"

// Flow control. See package flow.
const (
	// A node rations appends once replication has waited in queues for RationAtDelay, throughout RationAfter.
	// Both outlast what a failover or one lost packet adds.
	RationAtDelay = 100 * time.Millisecond
	RationAfter   = 100 * time.Millisecond
	// QueueSample is the longest time between pings while there is a queue.
	QueueSample = 20 * time.Millisecond
	// QuickestMemory is how long a delay must last, at least, before it is taken for distance and not for a queue.
	QuickestMemory = 3 * time.Second
	// RationFor is how long it goes on after the last client has had to wait.
	RationFor = time.Second
	// TargetDelay is the wait that rationing aims at. It keeps the links full, and heartbeats on time.
	TargetDelay = 30 * time.Millisecond
	// DrainQueue is about how long rationing takes to drain a longer queue. It is several times
	// as long as a change of rate takes to show in the delay, or the rate would swing.
	DrainQueue = 300 * time.Millisecond
	// RateDrift is how long the steady rate takes to change e-fold, while the delay is off by as much as
	// the target. It grows that much faster again for each RateSearch that the queues have been empty.
	RateDrift  = 4 * time.Second
	RateSearch = 100 * time.Millisecond
	// FutileRationing is how long a delay must outlast deep cuts before it is taken to have another cause.
	FutileRationing = 2 * time.Second
	// IntakeMemory is the time over which a node measures the appends that it takes.
	IntakeMemory = time.Second
	// Credit is granted every GrantGap, and at most GrantBurst of it is saved up. All the clients that
	// wait share GrantSpan of it in one round of turns, unless that would make the grants too small.
	GrantGap   = time.Millisecond
	GrantBurst = 20 * time.Millisecond
	GrantSpan  = 25 * time.Millisecond
	// HeedRationing is how long after a client was told of rationing its earlier appends may still be arriving.
	HeedRationing = 2 * time.Second
	// WindowSpan is about the most work that a lane to a follower holds.
	WindowSpan = 250 * time.Millisecond
)

// Lost packets. See health/loss.go.
const (
	// PacketLossMemory is about the time over which they are counted.
	PacketLossMemory = 4 * time.Second
	// FreshLoss is the time within which losses on several links are taken to have one cause.
	FreshLoss = 300 * time.Millisecond
	// RetransmissionTimeout is TCP's least, and so what one costs a quiet connection.
	RetransmissionTimeout = 200 * time.Millisecond
)

// StalledTransfer is how long a paged snapshot may find no room in its connection before it is given up.
const StalledTransfer = 10 * time.Second

// StaleForACrowd is the staleness at which a follower ends the watches that it has taken off the writer.
const StaleForACrowd = 700 * time.Millisecond
