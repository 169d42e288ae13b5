package model

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// batchSize is how many states a worker takes at a time.
const batchSize = 1024

type explorer[S comparable] struct {
	Model[S]
	seed    maphash.Seed
	visited visited
	// violating is a state that breaks the invariant, once one is found.
	violating atomic.Pointer[S]
}

// Explore visits every reachable state on all cores, or stops at the first violation.
func (m Model[S]) Explore() Result {
	e := &explorer[S]{Model: m, seed: maphash.MakeSeed()}
	e.visit(m.Initial, 0)
	var result Result
	for level := [][]S{{m.Initial}}; e.violating.Load() == nil; result.Depth++ {
		level = e.nextLevel(level)
		if len(level) == 0 {
			break
		}
	}
	result.States = e.visited.size()
	if last := e.violating.Load(); last != nil {
		result.Trace, result.Violation = e.traceTo(*last)
	}
	return result
}

// hash is never 0, which stands for no state.
func (e *explorer[S]) hash(s S) uint64 {
	if e.Canonical != nil {
		s = e.Canonical(s)
	}
	return max(maphash.Comparable(e.seed, s), 1)
}

// visit records and checks a state, and reports whether it is new.
func (e *explorer[S]) visit(s S, parent uint64) bool {
	isNew := e.visited.add(e.hash(s), parent)
	if isNew && e.Invariant(s) != nil {
		e.violating.Store(new(s))
	}
	return isNew
}

// nextLevel returns the new states that are one step from those of level, which it frees.
func (e *explorer[S]) nextLevel(level [][]S) [][]S {
	var taken atomic.Int64
	var workers sync.WaitGroup
	found := make([][][]S, runtime.GOMAXPROCS(0))
	for worker := range found {
		workers.Go(func() {
			for e.violating.Load() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(level) {
					return
				}
				found[worker] = e.expand(level[i], found[worker])
				level[i] = nil
			}
		})
	}
	workers.Wait()
	return slices.Concat(found...)
}

// expand appends the new successors of a batch to the batches in found.
func (e *explorer[S]) expand(batch []S, found [][]S) [][]S {
	var steps Steps[S]
	for _, from := range batch {
		parent := e.hash(from)
		steps.states = steps.states[:0]
		e.Next(from, &steps)
		for _, next := range steps.states {
			if next == from {
				continue
			}
			if isNew := e.visit(next, parent); !isNew {
				continue
			}
			if len(found) == 0 || len(found[len(found)-1]) == batchSize {
				found = append(found, make([]S, 0, batchSize))
			}
			found[len(found)-1] = append(found[len(found)-1], next)
		}
	}
	return found
}

// traceTo follows the parents' hashes back to the start, and then takes the steps again.
func (e *explorer[S]) traceTo(last S) (trace []string, violation error) {
	var path []uint64
	for hash := e.hash(last); hash != 0; hash = e.visited.parent(hash) {
		path = append(path, hash)
	}
	slices.Reverse(path)
	trace, violation = e.replay(e.Initial, path[1:])
	if violation == nil {
		panic("model: a trace can't be replayed, so Next or Canonical is wrong")
	}
	return trace, violation
}

// replay looks for steps to a violation, through states whose hashes are in path.
func (e *explorer[S]) replay(from S, path []uint64) (trace []string, violation error) {
	if len(path) == 0 {
		return nil, e.Invariant(from)
	}
	steps := Steps[S]{tracing: true}
	e.Next(from, &steps)
	for i, next := range steps.states {
		if e.hash(next) != path[0] {
			continue
		}
		// Canonical need not merge every pair of equivalent states, so only some
		// of the successors with this hash may lead on to the next.
		if rest, violation := e.replay(next, path[1:]); violation != nil {
			return append([]string{steps.labels[i]}, rest...), violation
		}
	}
	return nil, nil
}
