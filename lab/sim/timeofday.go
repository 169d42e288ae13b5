package sim

import (
	"slices"
	"time"
)

// clocks is a check.Clocks.
func (c *Cluster) clocks() (most time.Time, agree bool) {
	var errors []time.Duration
	for _, n := range c.Nodes {
		errors = append(errors, n.ClockError)
	}
	slices.Sort(errors)
	return c.TimeOfDay().Add(errors[(len(errors)-1)/2]), errors[0] == errors[len(errors)-1]
}

// DueTimers returns the stream of each committed timer that is pending, and was due by a time.
func (c *Cluster) DueTimers(by time.Time) []string { return c.checker.DueTimers(by) }
