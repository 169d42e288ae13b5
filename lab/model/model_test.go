package model

import (
	"errors"
	"slices"
	"testing"
)

// counters has two counters, each of which goes up to limit by ones or by tens.
func counters(limit int, forbidden [2]int) Model[[2]int] {
	return Model[[2]int]{
		Next: func(from [2]int, steps *Steps[[2]int]) {
			for i := range from {
				for _, by := range []int{1, 10} {
					next := from
					next[i] += by
					if next[i] <= limit {
						steps.Add(next, "add %d to counter %d", by, i)
					}
				}
			}
		},
		Invariant: func(s [2]int) error {
			if s == forbidden {
				return errors.New("forbidden")
			}
			return nil
		},
	}
}

var unreachable = [2]int{-1, -1}

func TestEveryStateIsVisitedOnce(t *testing.T) {
	result := counters(299, unreachable).Explore()
	if result.Violation != nil || result.States != 300*300 || result.Depth != 2*(29+9) {
		t.Fatalf("got %+v", result)
	}
}

func TestEquivalentStatesAreVisitedOnce(t *testing.T) {
	m := counters(9, unreachable)
	m.Canonical = func(s [2]int) [2]int { return [2]int{min(s[0], s[1]), max(s[0], s[1])} }
	if result := m.Explore(); result.States != 10*11/2 {
		t.Fatalf("got %+v", result)
	}
}

func TestATraceIsAShortestOne(t *testing.T) {
	result := counters(99, [2]int{20, 1}).Explore()
	want := []string{"add 1 to counter 1", "add 10 to counter 0", "add 10 to counter 0"}
	if result.Violation == nil || !slices.Equal(slices.Sorted(slices.Values(result.Trace)), want) {
		t.Fatalf("got %+v", result)
	}
}

func TestASearchFailsOnAnUnexpectedResult(t *testing.T) {
	for _, forbidden := range [][2]int{unreachable, {0, 0}, {1, 1}} {
		for _, unsafe := range []bool{false, true} {
			_, err := Search{Unsafe: unsafe, Explore: counters(3, forbidden).Explore}.Run()
			if expected := unsafe == (forbidden != unreachable); expected != (err == nil) {
				t.Errorf("forbidden %v, unsafe %v: got %v", forbidden, unsafe, err)
			}
		}
	}
}
