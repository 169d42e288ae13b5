package client

import (
	"net"
	"time"
)

var ClockRefusal = clockRefusal

// ShiftClock makes the client's time of day wrong by d.
func (c *Client) ShiftClock(d time.Duration) {
	c.timeOfDay = func() time.Time { return time.Now().Add(d) }
}

// WithResolver has the default dialer look names up with r.
func (c Config) WithResolver(r *net.Resolver) Config {
	c.dialer.Socket.Resolver = r
	return c
}
