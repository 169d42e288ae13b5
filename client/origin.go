package client

import "github.com/harborline/tideline/internal/request"

// OnBehalfOf returns a client that makes its calls for another caller. It shares c's connections and its end.
// Like NewLocal, it is for Tideline's own gateway and tools, and is of no use to other programs.
func OnBehalfOf(c *Client, o request.Origin) *Client {
	if o.IsZero() && c.origin.IsZero() {
		return c
	}
	return &Client{driver: c.driver, origin: o}
}

// havingSeen returns c with another bound for its writes, or with nil its session's own.
func (c *Client) havingSeen(seen *uint64) *Client {
	o := c.origin
	o.Seen = seen
	o.Unstated = false
	return OnBehalfOf(c, o)
}

// mending returns c for a call that puts state right after a loss.
func (c *Client) mending() *Client {
	o := c.origin
	o.Mending = true
	return OnBehalfOf(c, o)
}
