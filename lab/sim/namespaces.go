package sim

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// StartSettingNamespace asks one node after another for a change, as `tideline namespace set`
// does, until one gives a final answer or Patience has passed. It doesn't wait.
func (c *Cluster) StartSettingNamespace(r *api.SetNamespaceRequest) *Call {
	call, limit, id := &Call{cluster: c}, c.Now()+Patience, c.Rand.Uint64()
	var attempts Call
	var revision *uint64
	var try func()
	try = func() {
		for _, answer := range attempts.Answers {
			if answer.Code == api.Code_OVERTAKEN {
				revision = &answer.Revision
			} else if !call.IsFinal() {
				call.Answers = append(call.Answers, answer)
			}
		}
		if attempts.Answers = nil; c.Now() <= limit && !call.IsFinal() {
			change := &api.NamespaceChange{Id: id, Revision: revision, Request: r}
			c.tell(c.Nodes[c.Rand.IntN(len(c.Nodes))], &api.Admin{SetNamespace: change}, &attempts)
			c.After(orderGap, try)
		}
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

// AwaitQuotas waits until no namespace that trims is over its quota.
func (c *Cluster) AwaitQuotas() {
	c.t.Helper()
	c.Await("quotas to trim", func() error { return c.checker.OverQuota(c.newest) })
}
