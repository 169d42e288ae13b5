package sim

import (
	"cmp"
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
			c.tell(founders[0], &api.Admin{Found: order}, new(Call))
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

// tell sends one operator's request to a node, on a connection that is closed after the answer.
func (c *Cluster) tell(n *Node, admin *api.Admin, call *Call) {
	l := &link{name: "operator", blocked: func() bool { return false }, broken: func() {}}
	l.receive = func(r *api.Response) {
		call.Answers = append(call.Answers, r)
		c.After(0, l.reset)
	}
	c.connect(l, n).request(&api.Request{Id: 1, Admin: admin})
}

// Recovery returns what `tideline recover` would send now, and the node with the newest map that it would send it
// to, or nil if no node has one. It gives up these nodes and every member that runs on another disk than its
// own, and names each other member that runs. It makes none of the command's own checks.
func (c *Cluster) Recovery(lost ...*Node) (to *Node, admin *api.Admin) {
	running := slices.DeleteFunc(c.Others(lost...), func(n *Node) bool { return !n.Running() || n.Map() == nil })
	if len(running) == 0 {
		return nil, nil
	}
	to = slices.MaxFunc(running, func(a, b *Node) int { return cmp.Compare(a.Map().Version, b.Map().Version) })
	var survivors []*Node
	var addrs []string
	for _, member := range to.Map().Members {
		if n := c.nodeAt(member.Addr); slices.Contains(lost, n) || n.ID() != member.ID {
			addrs = append(addrs, n.Addr)
		} else if n.Running() {
			survivors = append(survivors, n)
		}
	}
	admin = &api.Admin{Recover: c.OrderFor(survivors...), UnixSeconds: c.TimeOfDay().Unix()}
	admin.Recover.Lost = addrs
	return to, admin
}

// Repeat sends a node an operator's request again and again for a while, as the commands do with an order.
// The call has the answers so far. Repeat doesn't wait.
func (c *Cluster) Repeat(n *Node, admin *api.Admin, d time.Duration) *Call {
	call, limit := &Call{cluster: c}, c.Now()+d
	var try func()
	try = func() {
		if c.Now() <= limit && !call.IsFinal() {
			c.tell(n, admin, call)
			c.After(orderGap, try)
		}
	}
	try()
	return call
}

// IsFinal reports whether the last answer says anything but to try again.
func (call *Call) IsFinal() bool {
	return len(call.Answers) > 0 && call.Answers[len(call.Answers)-1].Code != api.Code_RETRY
}
