package model

import (
	"fmt"
	"strings"
)

// A Search is a model within some bounds, and what is expected of it.
type Search struct {
	// Name starts with that of the model's package, as in "restart/two-voters".
	Name string
	// Unsafe is set if the model has a rule broken on purpose, and so must have a violation.
	// Such a search shows that the model can see what the rule prevents.
	Unsafe bool
	// Quick is set if the search takes at most about a second on two cores, so that tests can run it.
	Quick bool
	// Explore is the method of a Model.
	Explore func() Result
}

// Run explores the model, and returns an error if the result is not the one expected.
func (s Search) Run() (Result, error) {
	result := s.Explore()
	switch {
	case s.Unsafe && result.Violation == nil:
		return result, fmt.Errorf("%s: expected a violation, but all %d states are safe", s.Name, result.States)
	case !s.Unsafe && result.Violation != nil:
		return result, fmt.Errorf("%s: violation:\n%s", s.Name, result.Story())
	}
	return result, nil
}

// Story returns the trace as numbered lines, and then the violation.
func (r Result) Story() string {
	var story strings.Builder
	for i, step := range r.Trace {
		fmt.Fprintf(&story, "%4d. %s\n", i+1, step)
	}
	fmt.Fprintf(&story, "      %v\n", r.Violation)
	return story.String()
}
