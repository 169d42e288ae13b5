// Package timing holds the protocol's durations, so that they can be read side by
// side. timing_test.go checks the relations between them. None is needed for safety:
// a wrong one costs time, and never an answer.
package timing

import "time"

// A node's own rhythm.
const (
	// Tick is how often a node runs its timers.
	Tick = 10 * time.Millisecond
	// NewsTick is how soon it runs them after news from the failure detector.
	NewsTick = time.Millisecond
	// Sweep is how often it runs the slow timers of each shard.
	Sweep = 100 * time.Millisecond
	// LongestTick is the most that one tick counts for when judging other nodes. A
	// node that was paused did not hear them, through no fault of theirs.
	LongestTick = 30 * time.Millisecond
)

// Judging a node. See package health.
const (
	// Suspicion is the default for the shortest silence after which a node is suspected.
	// Heartbeats, the longer timeouts and the margin for slowness are fractions or multiples of it.
	Suspicion = 60 * time.Millisecond
	// JitterMemory is how long a delay takes to fade to about a third.
	JitterMemory = 10 * time.Second
	// TypicalMemory is the same for the mean delay of a node's work.
	TypicalMemory = time.Second
	// SlowAfter is how long a node's work must be late before the node counts as slow.
	SlowAfter = 300 * time.Millisecond
	// StuckAfter is how long one sync may take before a node says that its disk is stuck.
	StuckAfter = time.Second
)

// Giving work back to a node.
const (
	// Probation is how long a node with a clean record must be well before it is given
	// work. Each fault doubles it, by default up to LongestProbation.
	Probation        = 2 * time.Second
	LongestProbation = 512 * Probation
	// Ramp is the time over which a node gets its shards back after a fault.
	Ramp = 4 * time.Second
)

// Changing an epoch. See package placement.
const (
	// Stagger separates the replicas that could take over, so that they seldom compete.
	Stagger = 150 * time.Millisecond
	// FinishAfter is how long a sealed replica leaves the change to whoever sealed it.
	FinishAfter = 300 * time.Millisecond
	// ReplaceAfter delays replacing a follower. Commits go on meanwhile, so the shards
	// that have lost their writer go first.
	ReplaceAfter = 500 * time.Millisecond
	// HandoverAfter lets clients hear of a follower, and connect to it, before it becomes the writer.
	HandoverAfter = 2500 * time.Millisecond
	// NextHomeAfter separates the homes that could open an epoch for a shard with no replicas.
	NextHomeAfter = time.Second
	// MovesTake is about how long a node takes to make a change that no append waits
	// for in all of its shards. All at once, the changes would delay each other.
	MovesTake = 1600 * time.Millisecond
)

// Placing writers by load.
const (
	// LoadReport is how often a writer tells the epoch store's leader what its shards served.
	LoadReport = time.Second
	// The leader judges loads over a window, which doubles after each that led to a move.
	ShortestLoadWindow = 10 * time.Second
	LongestLoadWindow  = 64 * ShortestLoadWindow
)
