package load

import (
	"context"
	"math/rand/v2"
	"net"
)

// behindBalancer returns c for a machine that has one address, each connection to which goes to a random
// node, dead or alive. That is a TCP balancer with no health check, and without the cost of its hop.
func (c Config) behindBalancer() *Config {
	nodes, dial := c.Addrs, c.Dial
	c.Addrs = []string{"balancer.invalid:7400"}
	c.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, nodes[rand.N(len(nodes))]) }
	c.onlyAddrs = true
	return &c
}
