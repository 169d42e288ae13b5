package restart

// The restart check. A restarted node may have an old disk, and so have forgotten votes
// and acknowledgements that others are still counting. It
//
//  1. hears from the other voters, and takes their highest term plus one as its fence;
//  2. hears from them again, once they have moved to the fence;
//  3. starts in the term after the fence; and
//  4. until it has caught up, elects no log that is older than one in those answers.

// A check is what a node has learned since it restarted.
type check struct {
	// view is the change of voters that its map shows.
	view    index
	answers [maxNodes]answer
	// fence is 0 during the first round.
	fence term
	// overtaken is an answer to the first round that is still on its way, from overtakenFrom.
	overtaken     answer
	overtakenFrom set
	// inherited is the farewell of the previous boot, if a keeper has given it.
	inherited farewell
	proof     proof
}

type answer struct {
	kind answerKind
	// term is kept only while it can decide the fence, so that fewer states differ.
	term term
	last logEnd
	// promoting has any node whose promotion is in the sender's log, but not yet applied.
	promoting set
}

type answerKind uint8

const (
	noAnswer answerKind = iota
	firstRound
	// A secondRound answer is from the fence's term or a later one.
	secondRound
	// An emptyDisk has answered at the node's address, which shows that the node's own is lost.
	emptyDisk
)

// mapVoters returns the voters according to a check's map.
func (s *state) mapVoters(c *check) set {
	l, _ := s.committed()
	return l.votersAt(c.view)
}

// possibleVoters adds any node that may have become a third voter. With that one alone,
// the restarted node could have been a quorum that nobody else saw.
func (m *stepper) possibleVoters(s *state, c *check) set {
	known := s.mapVoters(c)
	possible := known
	if m.heedsPromotions(known) {
		for v := range known.each {
			possible |= c.answers[v].promoting
		}
	}
	return possible
}

func (m *stepper) heedsPromotions(voters set) bool {
	return m.has(awaitsAllPromotions) || voters.size() < 3 && !m.has(ignoresPromotions)
}

// awaited returns the voters from which a node still needs an answer to a round.
func (m *stepper) awaited(s *state, n id, round answerKind) set {
	c := &s.nodes[n].check
	voters := m.possibleVoters(s, c)
	var heard, replaced set
	for v := range voters.each {
		if kind := c.answers[v].kind; kind == emptyDisk {
			replaced = replaced.with(v)
		} else if kind >= round {
			heard = heard.with(v)
		}
	}
	if heard.isQuorumOf(voters) {
		// A majority without this node has seen all that was decided. The code
		// also wants that majority to have passed its own checks.
		return 0
	}
	if !(voters &^ replaced).isQuorumOf(voters) && !m.has(passesAlone) {
		replaced = 0 // The map may be an old one, whose voters have all left since.
	}
	return voters.without(n) &^ heard &^ replaced
}

// isComplete reports whether a node has all the answers that its check needs.
func (m *stepper) isComplete(s *state, n id) bool {
	switch fenced := s.nodes[n].check.fence != 0; {
	case m.has(noFence):
		return m.awaited(s, n, firstRound) == 0
	case m.has(noSecondRound):
		return fenced && m.awaited(s, n, firstRound) == 0
	default:
		return fenced && m.awaited(s, n, secondRound) == 0
	}
}

// highestTerm returns the highest of a node's term, its farewell's and the other voters'.
func (m *stepper) highestTerm(n id) term {
	p := &m.from.nodes[n]
	highest := max(p.term, p.check.inherited.term)
	for v := range m.possibleVoters(m.from, &p.check).each {
		highest = max(highest, p.check.answers[v].term)
	}
	return highest
}

// hearOfMap gives a node any newer map, as a peer may at any time.
func (m *stepper) hearOfMap(n id) {
	l, length := m.from.committed()
	for i := length; i > m.from.nodes[n].check.view; i-- {
		if l[i].isChange() {
			next := *m.from
			next.nodes[n].check.view = i
			m.add(&next, "%v hears of a map with the voters %v", n, l[i].voters())
		}
	}
}

// hearAnswer has any other node answer. That one first moves to the fence, if there is
// one, and does so even if it is in a check of its own.
func (m *stepper) hearAnswer(n id) {
	for v := range m.members().without(n).each {
		next := *m.from
		c, sender := &next.nodes[n].check, &next.nodes[v]
		if l, length := next.committed(); sender.retired && l.votersAt(length).has(v) {
			continue // It is stopped, and its address is not free until it has been removed.
		}
		if sender.stage == gone {
			c.answers[v] = answer{kind: emptyDisk}
			m.add(&next, "an empty disk answers %v at the address of %v", n, v)
			continue
		}
		sender.moveTo(c.fence)
		previous := c.answers[v]
		c.answers[v] = m.answerOf(&next, v, n)
		c.view = max(c.view, sender.applied)
		m.handOverFarewell(&next, v, n)
		m.confirmProof(&next, v, n)
		m.add(&next, "%v answers %v from term %d, with %v and the voters %v", v, n, sender.term, sender.last, next.votersOf(v))

		if next.lateAnswers > 0 && previous.kind != noAnswer && previous.last != c.answers[v].last {
			next.lateAnswers--
			c.overtaken, c.overtakenFrom = previous, set(0).with(v)
			m.add(&next, "%v answers %v from term %d, with %v, while a copy of its last answer is on its way", v, n, sender.term, sender.last)
		}
	}
}

func (m *stepper) answerOf(s *state, sender, asker id) answer {
	a, p := answer{kind: secondRound}, &s.nodes[asker]
	// A real node can't tell that its disk is good, and holds back all the same. Letting
	// it elect any log allows more than the code does, and leaves far fewer states.
	if p.old {
		a.last = s.nodes[sender].last
	}
	if p.check.fence == 0 {
		a.kind = firstRound
		if p.stage == checking || p.check.inherited.exists() {
			a.term = s.nodes[sender].term
		}
	}
	if voters := s.votersOf(sender); m.heedsPromotions(voters) {
		a.promoting = s.pendingVotersOf(sender) &^ voters
	}
	return a
}

// hearLateAnswer delivers an answer after a later one from the same node. It takes that
// one's place, unless it would take the check back to the first round.
func (m *stepper) hearLateAnswer(n id) {
	for v := range m.from.nodes[n].check.overtakenFrom.each {
		next := *m.from
		c := &next.nodes[n].check
		if c.overtaken.kind >= c.answers[v].kind || m.has(takesLateAnswers) {
			c.answers[v], c.overtaken, c.overtakenFrom = c.overtaken, answer{}, 0
			m.add(&next, "the earlier answer of %v reaches %v again", v, n)
		}
	}
}

// setFence ends the first round. A node that has passed by its farewell may still
// go on to the second, which can show that the farewell's last entry doesn't matter.
func (m *stepper) setFence(n id) {
	p := &m.from.nodes[n]
	wanted := p.check.fence == 0 && (p.stage == checking || p.check.inherited.exists()) && !m.has(noFence)
	if !wanted || m.awaited(m.from, n, firstRound) != 0 {
		return
	}
	fence := m.highestTerm(n) + 1 + m.slack
	if m.has(fenceWithoutSlack) {
		fence -= m.slack
	}
	if fence > m.terms {
		return
	}
	next := *m.from
	c := &next.nodes[n].check
	c.fence = fence
	for v := range c.answers {
		c.answers[v].sortBy(fence)
	}
	c.overtaken.sortBy(fence)
	m.add(&next, "%v sets its fence at term %d", n, fence)
}

// sortBy decides which round an answer from before the fence was set belongs to.
func (a *answer) sortBy(fence term) {
	if a.term >= fence {
		a.kind = secondRound
	}
	a.term = 0
}

// startingTerm returns the term in which a node would pass its check now.
func (m *stepper) startingTerm(n id) term {
	fence := m.from.nodes[n].check.fence
	switch {
	case fence == 0:
		return m.highestTerm(n) + 1
	case m.has(startsAtFence):
		return fence
	}
	return fence + 1
}

// pass ends a check that has its answers, or a farewell.
func (m *stepper) pass(n id) {
	p := &m.from.nodes[n]
	if p.stage == checking && (m.isComplete(m.from, n) || p.check.inherited.exists() || m.has(skipsCheck)) {
		m.startRaft(n)
	}
}

// startRaft adds a step for each log that a node's disk may turn out to hold. An old
// copy may hold any that there has been. Choosing it only now saves many states.
func (m *stepper) startRaft(n id) {
	p, t := &m.from.nodes[n], m.startingTerm(n)
	if t > m.terms {
		return
	}
	startWith := func(last logEnd, applied index) {
		next := *m.from
		q := &next.nodes[n]
		q.moveTo(t)
		q.stage, q.last, q.applied, q.check.proof = behind, last, applied, proof{}
		if !q.check.inherited.exists() {
			for v := range q.check.answers {
				q.check.answers[v].term = 0
			}
		}
		m.add(&next, "%v passes its check by the voters %v, and starts in term %d with %v", n, m.from.mapVoters(&p.check), q.term, last)
	}
	if !p.old {
		startWith(p.last, p.applied)
		return
	}
	for earlier := range t {
		r := &m.from.reigns[earlier]
		for length, applied := range r.prefixes {
			if applied <= p.check.view {
				startWith(r.log.endAt(length), applied)
			}
		}
	}
}

// mayElect reports whether a log has all that a node may have forgotten.
func (m *stepper) mayElect(s *state, n id, last logEnd) bool {
	p := &s.nodes[n]
	if p.stage != behind || m.has(electsAnyLog) {
		return true
	}
	for v := range s.mapVoters(&p.check).each {
		if last < p.check.answers[v].last {
			return false
		}
	}
	return last >= p.check.inherited.last || m.isComplete(s, n) || m.has(ignoresFarewellLog)
}

// catchUp ends a node's restrictions as soon as it may elect its own log.
func (m *stepper) catchUp(s *state, n id) {
	p := &s.nodes[n]
	if p.stage != behind {
		return
	}
	p.check.view = max(p.check.view, p.applied)
	if m.mayElect(s, n, p.last) {
		p.stage, p.old, p.check = running, false, check{}
	}
}

// vouch ends a check on an operator's word: this node's disk is not old, and
// the voters that it has not heard from are stopped.
func (m *stepper) vouch(n id) {
	p := &m.from.nodes[n]
	if !m.vouching || p.old && !m.has(vouchesForOldDisks) || p.leftBehind.noted != 0 && !m.has(vouchesForCopies) {
		return
	}
	for v := range m.awaited(m.from, n, firstRound).each {
		if stage := m.from.nodes[v].stage; (stage == running || stage == behind) && !m.has(vouchesPastRunningNodes) {
			return
		}
	}
	next := *m.from
	q := &next.nodes[n]
	if p.stage == checking {
		q.moveTo(m.startingTerm(n))
	}
	q.stage, q.old, q.check = running, false, check{}
	if q.term <= m.terms {
		m.add(&next, "an operator vouches for %v, which goes on in term %d", n, q.term)
	}
}
