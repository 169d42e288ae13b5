package sim

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// StartSettingNamespace asks one node after another for a change, as `tideline namespace set`
// does, until one gives a final answer or Patience has passed. It doesn't wait.
func (c *Cluster) StartSettingNamespace(r *api.SetNamespaceRequest) *Call {
	call, limit, id := &Call{cluster: c}, c.Now()+Patience, c.Rand.Uint64()
	var try func()
	try = func() {
		if c.Now() > limit || call.IsFinal() {
			return
		}
		change := &api.NamespaceChange{Id: id, Request: r}
		for _, answer := range call.Answers {
			change.Revision = new(max(change.GetRevision(), answer.Revision))
		}
		c.tell(c.Nodes[c.Rand.IntN(len(c.Nodes))], &api.Admin{SetNamespace: change}, call)
		c.After(orderGap, try)
	}
	try()
	return call
}

// SetNamespace makes a change that must succeed, and waits until every running node has it.
func (c *Cluster) SetNamespace(r *api.SetNamespaceRequest) {
	c.t.Helper()
	call := c.StartSettingNamespace(r)
	c.RunUntil(Patience, call.IsFinal)
	answer := call.Answers[len(call.Answers)-1]
	if answer.Code != api.Code_OK {
		c.t.Fatalf("setting the namespace %q got %v", r.Prefix, answer)
	}
	c.RunUntil(Patience, func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Running() && n.Map().TableRevision < answer.Revision })
	})
}
