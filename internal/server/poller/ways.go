package poller

import "hash/maphash"

// A relayed client sends on one connection what another spreads over all the nodes, so it is seldom quiet.
// A crowd of them would pass for clients that wait for each answer, and get twice the rounds. So the
// pace counts each of a connection's ways as the connection that the client would otherwise have had.

// ways has a Conn.countedIn for each node, by the hash of its address.
type ways [32]uint64

var waysSeed = maphash.MakeSeed()

// CountWay is for Handler.Frame, and names the node that the frame is for. That is empty if the client has not said.
func (c *Conn) CountWay(to string) {
	if c.ways == nil {
		if to == "" {
			return
		}
		c.ways = new(ways)
	}
	c.set.load.countClient(&c.ways[maphash.String(waysSeed, to)%uint64(len(c.ways))], c.set.poller.pace.window.Load())
}
