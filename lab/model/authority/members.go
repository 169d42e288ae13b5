package authority

import "slices"

// committing returns the state in which the log has one more entry. No node need know of it yet.
func (c *cluster) committing(op operation, n id) state {
	next := c.state
	next.log[next.entries] = entry{op, n}
	next.entries++
	return next
}

// changeMap commits the revocation, or a change of members or voters.
func (c *cluster) changeMap() {
	m := c.newest()
	if !m.revoked {
		c.steps.Add(c.committing(revoke, 0), "the revocation is committed")
	}
	c.changeVoters(m)
	if n := id(m.joined); c.left.joins > 0 {
		next := c.committing(join, n)
		next.left.joins--
		next.nodes[n] = node{status: running, version: next.entries, backing: c.config.firstBacking()}
		c.steps.Add(next, "%v joins", n)
	}
	for n := range id(maxNodes) {
		if c.config.shrinks && m.members>>(n+1) != 0 {
			continue
		}
		if c.left.removals > 0 && m.members.has(n) && (!m.voters.has(n) || m.voters.size() > 2 && c.mayChangeVoters(m)) {
			next := c.committing(remove, n)
			next.left.removals--
			c.steps.Add(next, "%v is removed, and runs on", n)
		}
	}
}

func (c *cluster) mayChangeVoters(m clusterMap) bool {
	return c.answering(func(n id) bool { return c.nodes[n].version >= m.votersSince }).isMostOf(m.voters)
}

func (c *cluster) changeVoters(m clusterMap) {
	if c.left.voterChanges == 0 || !c.mayChangeVoters(m) {
		return
	}
	tooMany := m.voters.size() > foundingVoters
	for n := range id(maxNodes) {
		if !m.members.has(n) || m.voters.has(n) != tooMany {
			continue
		}
		op, verb := promote, "promoted"
		if tooMany {
			op, verb = demote, "demoted"
		}
		next := c.committing(op, n)
		next.left.voterChanges--
		c.steps.Add(next, "%v is %s", n, verb)
	}
}

// introduce commits that the members of some map are introduced, once half of each list have that map.
func (c *cluster) introduce() {
	if c.left.introductions == 0 {
		return
	}
	newest := c.newest()
	for version := range c.entries + 1 {
		last := id(c.maps[version].joined - 1)
		have := c.answering(func(n id) bool { return c.nodes[n].version >= version })
		if !newest.introduced.has(last) && (c.reachedByHalf(newest, have) || c.config.flaw == introducedUnheard) {
			next := c.committing(introduce, last)
			next.left.introductions--
			c.steps.Add(next, "the members up to %v are introduced", last)
		}
	}
}

// announce commits that a removal is announced, once half of each list have a map with it.
func (c *cluster) announce() {
	newest := c.newest()
	for n := range id(maxNodes) {
		if !newest.unannounced.has(n) || c.left.announcements == 0 {
			continue
		}
		have := c.answering(func(other id) bool { return c.mapOf(other).unannounced.has(n) })
		if c.reachedByHalf(newest, have) || c.config.flaw == announcedUnheard {
			next := c.committing(announce, n)
			next.left.announcements--
			c.steps.Add(next, "the removal of %v is announced", n)
		}
	}
}

// beginLongWait has a leader, whose map may be old, find that most voters have a map with changes of members.
func (c *cluster) beginLongWait() {
	if c.left.longWaits == 0 {
		return
	}
	for version := range c.entries + 1 {
		if m := c.maps[version]; m.unannounced == 0 && m.members&^m.introduced == 0 {
			continue
		}
		have := c.answering(func(n id) bool { return c.nodes[n].version >= version })
		byVoters := slices.ContainsFunc(c.maps[version:c.entries+1], func(m clusterMap) bool { return have.isMostOf(m.voters) })
		if !byVoters && c.config.flaw != longWaitWithoutVoters {
			continue
		}
		next := c.state
		next.left.longWaits--
		next.longWait, next.waitedFor = established, version
		for i, n := range next.nodes {
			next.nodes[i].backing = min(n.backing, early)
		}
		c.steps.Add(next, "the long wait for map %d begins", version)
	}
}

// endLongWait lets it pass, and commits that no majority goes by an older list.
func (c *cluster) endLongWait() {
	if c.longWait != established {
		return
	}
	next := c.committing(outwait, 0)
	next.longWait = enforced
	for i, n := range next.nodes {
		if n.backing == early {
			next.nodes[i].backing = lapsed
		}
	}
	c.steps.Add(next, "the long wait ends, and the changes of map %d are announced", c.waitedFor)
}

// learn gives a node the next map, or the news of the revocation ahead of its map. A node that knows needs no lease.
func (c *cluster) learn(n id) {
	self := c.nodes[n]
	if self.version < c.entries {
		next := c.state
		if next.nodes[n].version++; c.maps[self.version+1].revoked {
			next.nodes[n] = node{status: self.status, version: self.version + 1}
		}
		c.steps.Add(next, "%v gets map %d", n, self.version+1)
	}
	if c.newest().revoked && !c.knows(n) {
		next := c.state
		next.nodes[n] = node{status: self.status, version: self.version, told: true}
		c.steps.Add(next, "%v is told of the revocation, ahead of its map", n)
	}
}

// restart puts a node on the oldest disk that it had, from which learn gives any later one, or has it catch up.
func (c *cluster) restart(n id) {
	next := c.state
	if c.nodes[n].status == behind {
		next.nodes[n] = node{status: running, version: c.entries, backing: c.config.firstBacking()}
		c.steps.Add(next, "%v catches up", n)
	} else if c.left.oldDisks > 0 {
		next.left.oldDisks--
		next.nodes[n] = node{status: behind}
		for !c.maps[next.nodes[n].version].members.has(n) {
			next.nodes[n].version++
		}
		c.steps.Add(next, "%v restarts on an OLD COPY of its disk", n)
	}
}
