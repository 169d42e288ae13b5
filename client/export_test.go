package client

import (
	"net"
)

// WithResolver has the default dialer look names up with r.
func (c Config) WithResolver(r *net.Resolver) Config {
	c.dialer.Socket.Resolver = r
	return c
}
