package client

import (
	"math/rand/v2"
	"slices"

	"github.com/harborline/tideline/internal/clientcore"
)

// With Config.Relay, the client is its own load balancer: the session is given one
// address, anyNode, and each connection to that goes to a node that is drawn here.
const anyNode = "any node"

// sessionConfig returns the session's part of the configuration.
func (c *Config) sessionConfig() clientcore.Config {
	session := clientcore.Config{Seeds: c.Addrs, Cluster: c.Cluster, Token: c.Token, OnlySeeds: c.OnlyAddrs}
	if c.Relay {
		session.Seeds, session.OnlySeeds, session.LeavesFirstNode = []string{anyNode}, true, !c.OnlyAddrs
	}
	return session
}

// drawNode returns the address for a new connection to anyNode, if possible one that has none yet. It needs c.mu.
func (c *Client) drawNode() string {
	addrs := slices.Clone(c.config.Addrs)
	if c.session != nil && !c.config.OnlyAddrs {
		addrs = append(addrs, c.session.Nodes()...)
	}
	slices.Sort(addrs)
	addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return addr == anyNode })
	free := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return slices.ContainsFunc(c.links, func(l *link) bool { return l.addr == addr })
	})
	if len(free) > 0 {
		addrs = free
	}
	return addrs[rand.N(len(addrs))]
}
