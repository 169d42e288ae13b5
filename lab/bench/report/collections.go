package report

import (
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// collections are the times in which the bench's own garbage collector may have delayed requests, by their start.
type collections struct {
	periods []period
	// until has, for each period, the latest end of it and those before it.
	until []time.Duration
}

type period struct{ from, to time.Duration }

func (c *collections) add(r *history.Record) {
	i := slices.Index(c.periods, period{r.Sent, history.Never})
	if i < 0 {
		i = c.begunBy(r.Sent)
		c.periods = slices.Insert(c.periods, i, period{from: r.Sent})
	}
	c.periods[i].to, c.until = r.Got, c.until[:0]
	var latest time.Duration
	for _, p := range c.periods {
		latest = max(latest, p.to)
		c.until = append(c.until, latest)
	}
}

// begunBy counts the periods that have begun by a time, which is nearly always a recent one.
func (c *collections) begunBy(at time.Duration) int {
	n := len(c.periods)
	for n > 0 && c.periods[n-1].from > at {
		n--
	}
	return n
}

// excuse reports whether a wait is left out of the calm ones. That goes by when it fell due,
// and not by its length, which would favour the short ones. Nothing excuses a failure.
func (c *collections) excuse(due time.Duration, answered bool) bool {
	n := c.begunBy(due)
	return answered && n > 0 && due < c.until[n-1]
}
