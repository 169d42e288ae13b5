package restart

// The fault model: any nodes may restart at any time, but only one disk is bad at a time.

type diskAge bool

const ownDisk, oldDisk diskAge = false, true

func (d diskAge) String() string {
	if d == oldDisk {
		return "an OLD COPY of its disk"
	}
	return "its own disk"
}

// restart crashes a node and starts it again. It may be in a check already, and so may others.
func (m *stepper) restart(n id) {
	// A disk that has yet to catch up is still an old one, so starting on it is a rollback.
	if m.from.restarts > 0 && !m.from.nodes[n].old {
		m.restartOn(n, ownDisk)
	}
	if m.from.rollbacks > 0 && m.mayGoBad(n) {
		m.restartOn(n, oldDisk)
	}
	m.keepNote(n)
	m.moveBack(n)
}

// restarted returns the state in which a node has lost its memory.
func (m *stepper) restarted(n id) state {
	next := *m.from
	next.forgetFarewells(n)
	p := &next.nodes[n]
	p.role, p.voted, p.match = follower, true, [maxNodes]index{}
	p.stage, p.check = checking, check{view: p.applied}
	return next
}

func (m *stepper) restartOn(n id, disk diskAge) {
	next := m.restarted(n)
	p := &next.nodes[n]
	if disk == oldDisk {
		next.rollbacks--
		// Until it passes, it is taken to hold nothing, which tells other nodes' checks the least.
		p.term, p.last, p.applied = 1, newLogEnd(1, 0), 0
		p.old, p.forgetful, p.check = true, true, check{}
	} else {
		next.restarts--
	}
	m.add(&next, "%v restarts on %v", n, disk)
	m.leaveNote(n, &next, disk)
	m.leaveFarewell(n, &next, disk)
}

func (m *stepper) loseDisk(n id) {
	if m.from.losses == 0 || !m.mayGoBad(n) {
		return
	}
	next := *m.from
	next.losses--
	next.forgetFarewells(n)
	next.nodes[n] = goneNode
	next.nodes[n].candidacy = m.from.nodes[n].candidacy
	m.add(&next, "%v LOSES its disk", n)
}

// retire removes a node that votes or has voted, as far as the commands allow (epochstore/removal.go),
// and puts an empty disk at its address. That is no bad disk, so another may be old at any time.
func (m *stepper) retire(n id) {
	l, length := m.from.committed()
	if !m.retiring || !l.everVoters(length).has(n) || m.from.nodes[n].old {
		return
	}
	// The others must have the change that took its vote or, if it has that still, the last one.
	needed := l.lastChange(length)
	for !l.votersAt(length).has(n) && !l.votersAt(needed-1).has(n) {
		needed--
	}
	for v := range l.everVoters(length).without(n).each {
		// A node that has an old disk now may have answered before.
		if p := &m.from.nodes[v]; p.applied < needed && !p.old && p.stage != gone && !m.has(retiresUnheard) {
			return
		}
	}
	next := *m.from
	next.forgetFarewells(n)
	next.nodes[n] = goneNode
	next.nodes[n].candidacy, next.nodes[n].retired = m.from.nodes[n].candidacy, true
	m.add(&next, "%v is stopped and REMOVED, and its address is then used again", n)
}

// mayGoBad reports whether every other bad disk has been repaired. An old one has been once
// its node has caught up, and a lost one once no other node takes it for a voter.
func (m *stepper) mayGoBad(n id) bool {
	if m.has(badDisksOverlap) {
		return true
	}
	var lost, believedVoters set
	for v := range id(m.nodes) {
		switch p := &m.from.nodes[v]; {
		case p.retired:
		case p.stage == gone:
			lost = lost.with(v)
		case p.old && v != n:
			return false
		case !p.old && m.members().has(v):
			believedVoters |= m.from.votersOf(v) | m.from.pendingVotersOf(v)
		}
	}
	if m.has(repairSkipsStaleNodes) {
		l, length := m.from.committed()
		believedVoters = l.votersAt(length)
	}
	return lost&believedVoters == 0
}
