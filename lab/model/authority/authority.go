// Package authority models the rule that a node's right to accept tokens lapses: auth/authority.go and
// shardmap/introduced.go. One token is revoked, and once any node calls that enforced, none may accept the token.
//
// Cuts and pauses need no steps of their own. Any node may hear from any set of others, and may
// take no step for any time. A node gets each version of the map, and the news of the revocation, at any time or never.
//
// The model takes these for granted:
//   - A lease lapses within the revocation's wait, and the voters' backing within the long wait, on any two clocks. timing_test.go has those relations.
//   - The answers to one question come at one moment. A node only learns more, until it restarts, so later answers allow no more.
//   - The voters change again only when most of them have the map of their last change, as in Raft.
//   - A node that has caught up has every entry that was committed before it started, which package restart checks.
package authority

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

type config struct {
	founders int
	budget   budget
	flaw     flaw
	// shrinks removes only the youngest member, which keeps a search with many removals small.
	shrinks bool
}

func (c config) explore() model.Result {
	initial := state{left: c.budget}
	for n := range c.founders {
		initial.nodes[n] = node{status: running, backing: c.firstBacking()}
	}
	return model.Model[state]{Initial: initial, Next: c.next, Invariant: c.check, Canonical: c.canonical}.Explore()
}

// firstBacking is that of a node that has just got the newest map. A search without a long wait keeps none, and takes all nodes to have one.
func (c config) firstBacking() age {
	if c.budget.longWaits == 0 {
		return lapsed
	}
	return recent
}

// A cluster is a state, with the maps that its log makes.
type cluster struct {
	state
	config config
	maps   [maxEntries + 1]clusterMap
	steps  *model.Steps[state]
}

func (c config) open(s state) cluster {
	view, founders := cluster{state: s, config: c}, firstNodes(c.founders)
	// The first map has the token, whose creation has introduced the members.
	view.maps[0] = clusterMap{members: founders, voters: firstNodes(foundingVoters), introduced: founders, joined: c.founders}
	if c.flaw == firstTokenIntroducesNobody {
		view.maps[0].introduced = 0
	}
	for i, e := range s.log[:s.entries] {
		view.maps[i+1] = view.maps[i].apply(e, uint8(i+1))
		if e.operation == outwait {
			view.maps[i+1].introduced |= firstNodes(view.maps[s.waitedFor].joined)
			view.maps[i+1].unannounced &^= view.maps[s.waitedFor].unannounced
		}
	}
	return view
}

func (c *cluster) newest() clusterMap    { return c.maps[c.entries] }
func (c *cluster) mapOf(n id) clusterMap { return c.maps[c.nodes[n].version] }
func (c *cluster) knows(n id) bool       { return c.nodes[n].told || c.mapOf(n).revoked }

// answering returns the nodes that would answer a question, and of which ok holds.
func (c *cluster) answering(ok func(id) bool) (nodes set) {
	for n := range id(maxNodes) {
		if status := c.nodes[n].status; (status == running || status == behind && c.config.flaw == oldDiskAnswers) && ok(n) {
			nodes |= only(n)
		}
	}
	return nodes
}

func (c config) check(s state) error {
	if s.phase != enforced {
		return nil
	}
	view := c.open(s)
	for n := range id(maxNodes) {
		if s.nodes[n].status == running && s.nodes[n].lease != lapsed && !view.knows(n) {
			return fmt.Errorf("the revocation has returned, and %v accepts the token", n)
		}
	}
	return nil
}

func (c config) next(s state, steps *model.Steps[state]) {
	view := c.open(s)
	view.steps = steps
	if s.entries < maxEntries {
		view.changeMap()
		view.introduce()
		view.announce()
		view.beginLongWait()
		view.endLongWait()
	}
	view.wait()
	for n := range id(maxNodes) {
		if s.nodes[n].status != absent {
			view.learn(n)
			view.restart(n)
			view.judge(n)
			view.renew(n)
		}
	}
}

// renew has a node that doesn't know of the revocation get a lease. One that hears from a node that knows is told: see learn.
func (c *cluster) renew(n id) {
	self, m, flaw := c.nodes[n], c.mapOf(n), c.config.flaw
	if self.status != running || c.knows(n) {
		return
	}
	unaware := c.answering(func(other id) bool { return !c.knows(other) }) & m.members
	counted := unaware & c.answering(func(other id) bool { return c.nodes[other].version <= self.version || flaw == countsNewerMaps })
	backers := counted
	if flaw == backedByNewerMaps {
		backers = unaware
	}
	if c.longWait != pending && self.backing != recent && backers.isMostOf(m.voters) {
		next := c.state
		next.nodes[n].backing = recent
		c.steps.Add(next, "%v asks, and most voters back it", n)
	}
	backed := self.backing != lapsed || c.config.budget.longWaits == 0 || flaw == membersRenewForEver
	enough := backed && counted.isMostOf(m.members) || counted.isMostOf(m.voters) || flaw == halfRenews && counted.isHalfOf(m.members)
	if enough && c.left.questions > 0 {
		next := c.state
		next.left.questions--
		next.nodes[n].arriving = recent
		c.steps.Add(next, "%v asks, and enough nodes answer that the token is good", n)
	}
	for other := range id(maxNodes) {
		if lease := c.nodes[other].lease; other != n && unaware.has(other) && lease != lapsed && c.left.relays > 0 {
			if flaw == relayedLeaseIsNew {
				lease = recent
			}
			next := c.state
			next.left.relays--
			next.nodes[n].arriving = max(self.arriving, lease)
			c.steps.Add(next, "%v asks %v, which passes its lease on", n, other)
		}
	}
	if self.arriving != lapsed {
		if flaw == countsFromTheAnswer {
			self.arriving = recent
		}
		next := c.state
		next.nodes[n].lease, next.nodes[n].arriving = max(self.lease, self.arriving), lapsed
		c.steps.Add(next, "%v reads the answers", n)
	}
}

// judge has a node find the revocation established, or known to every member.
func (c *cluster) judge(n id) {
	m, flaw := c.mapOf(n), c.config.flaw
	if c.phase == enforced || !c.knows(n) || !m.revoked && flaw != judgesByAnOldMap {
		return
	}
	next, aware := c.state, c.answering(c.knows)
	if m.members&^aware == 0 && (m.members == firstNodes(m.joined) || flaw == noWaitForTheRemoved) {
		next.phase = enforced
		c.steps.Add(next, "%v hears that every member of its map knows, and the revocation returns", n)
	}
	byMembers, byVoters := c.reachedByHalf(m, aware), aware.isMostOf(m.voters)
	if c.phase == pending && (byMembers || flaw == establishedByVoters) && (byVoters || flaw == establishedByMembers) {
		next.phase = established
		for i, node := range next.nodes {
			next.nodes[i].lease, next.nodes[i].arriving = min(node.lease, early), min(node.arriving, early)
		}
		c.steps.Add(next, "%v finds the revocation established", n)
	}
}

// reachedByHalf reports whether the nodes are half of every list of members that most may still go by.
func (c *cluster) reachedByHalf(m clusterMap, nodes set) bool {
	size := m.shortestList()
	if c.config.flaw == onlyTheNewestList {
		size = m.joined
	}
	if c.config.flaw == forgetsTheRemoved {
		m.unannounced = 0
	}
	for ; size <= m.joined; size++ {
		list := m.members & firstNodes(size)
		if !(nodes & list).isHalfOf(list|m.unannounced) && (list&^nodes != 0 || c.config.flaw != allThatAreLeftWillDo) {
			return false
		}
	}
	return true
}

// wait lets the revocation's wait pass.
func (c *cluster) wait() {
	if c.phase != established {
		return
	}
	next := c.state
	next.phase = enforced
	for i, n := range next.nodes {
		if n.lease == early && c.config.flaw != noWait {
			next.nodes[i].lease = lapsed
		}
		if n.arriving == early && c.config.flaw != countsFromTheAnswer {
			next.nodes[i].arriving = lapsed
		}
	}
	c.steps.Add(next, "the wait ends, and the revocation returns")
}
