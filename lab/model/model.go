// Package model visits every state of a small model of a protocol. The simulator plays
// the real code on a few of its schedules, and a model plays a few rules on all of them.
//
// The search is breadth first, so the trace to a violation is a shortest one. It
// remembers a state by a 64-bit hash, and so might take one state for another. The
// chance that this happens at all in a search of 200 million states is about 0.1%.
package model

import "fmt"

// A Model is a system whose states are values of S. Every state of the next depth is held
// in memory, so S should be small. Bytes and arrays of them are the quickest to hash.
// Its functions are called from many goroutines at once.
type Model[S comparable] struct {
	Initial S
	// Next adds each step that can be taken from a state.
	Next func(from S, steps *Steps[S])
	// Invariant returns an error if a state breaks a promise. No step is taken from there.
	Invariant func(S) error
	// Canonical may be nil. If it returns the same for two states, only one of them is
	// explored. It is for states that differ only in the names of their nodes.
	Canonical func(S) S
}

// Steps collects the successors of one state.
type Steps[S comparable] struct {
	states []S
	// labels is filled only while a trace is written, since formatting is slow.
	labels  []string
	tracing bool
}

// Add notes a step to a state, with the line that it gets in a trace.
func (s *Steps[S]) Add(next S, format string, args ...any) {
	s.states = append(s.states, next)
	if s.tracing {
		s.labels = append(s.labels, fmt.Sprintf(format, args...))
	}
}

// A Result is what an exploration found.
type Result struct {
	// States were reached, none by more than Depth steps.
	States, Depth int
	// Violation is nil if every state keeps the invariant. Otherwise Trace leads to it.
	Violation error
	Trace     []string
}
