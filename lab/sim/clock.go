package sim

import "time"

// A clock is one machine's monotonic clock. It starts anywhere and drifts, so
// code that compares two machines' readings gets nonsense.
type clock struct {
	start time.Duration
	ppm   time.Duration
}

const million = 1_000_000

func (c *Cluster) newClock() clock {
	// The extremes are what a bound has to survive.
	return clock{c.Between(time.Second, time.Hour), time.Duration(c.config.Drift * (c.Rand.IntN(3) - 1))}
}

// read returns what the clock shows at a true time.
func (k clock) read(now time.Duration) time.Duration { return k.start + now + now*k.ppm/million }

// when returns the first true time at which the clock shows reading.
func (k clock) when(reading time.Duration) time.Duration {
	run := reading - k.start
	now := run - run*k.ppm/(million+k.ppm) - 2
	for k.read(now) < reading {
		now++
	}
	return now
}
