package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// orderGap is how often the operator's commands repeat an order.
const orderGap = 20 * time.Millisecond

// Init does what an operator does with `tideline init`: it waits until all the founders run, and has them
// found a cluster. If one restarts meanwhile, it runs the command again. It gives up as soon as it sees
// one in a cluster. Init itself doesn't wait.
func (c *Cluster) Init(founders ...*Node) {
	var order *api.Order
	var try func()
	try = func() {
		if slices.ContainsFunc(founders, func(n *Node) bool { return n.Running() && n.Status().Cluster != 0 }) {
			return
		}
		if !slices.ContainsFunc(founders, func(n *Node) bool { return !n.Running() }) {
			if now := c.OrderFor(founders...); order == nil || !slices.EqualFunc(order.Nodes, now.Nodes, sameBoot) {
				order = now
			}
			c.Tell(founders[0], &api.Admin{Found: order})
		}
		c.After(orderGap, try)
	}
	try()
}

func sameBoot(a, b *api.Order_Party) bool { return a.Boot == b.Boot }

// OrderFor returns a new order that names the present boots of some running nodes.
func (c *Cluster) OrderFor(nodes ...*Node) *api.Order {
	order := &api.Order{Id: c.Rand.Uint64() | 1}
	for _, n := range nodes {
		order.Nodes = append(order.Nodes, &api.Order_Party{Address: n.Addr, Boot: n.Status().Boot})
	}
	return order
}

// Tell sends one operator's request to a node, on a connection that is closed after the answer. It doesn't wait.
func (c *Cluster) Tell(n *Node, admin *api.Admin) *Call {
	call, l := &Call{cluster: c}, &link{name: "operator", blocked: func() bool { return false }, broken: func() {}}
	l.receive = func(r *api.Response) {
		call.Answers = append(call.Answers, r)
		c.After(0, l.reset)
	}
	c.connect(l, n).request(&api.Request{Id: 1, Admin: admin})
	return call
}
