package client

import "time"

var ClockRefusal = clockRefusal

// ShiftClock makes the client's time of day wrong by d.
func (c *Client) ShiftClock(d time.Duration) {
	c.timeOfDay = func() time.Time { return time.Now().Add(d) }
}
