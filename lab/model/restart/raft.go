package restart

// follow makes a node a follower, in a term that is no earlier than its own.
func (p *node) follow(t term) {
	if p.role == candidate {
		p.candidacy = candidacy{}
	}
	p.role, p.match = follower, [maxNodes]index{}
	if t > p.term {
		p.term, p.voted = t, false
	}
}

// moveTo takes a node to a term, if that is later than its own.
func (p *node) moveTo(t term) {
	if t > p.term {
		p.follow(t)
	}
}

// stand makes a voter a candidate, with the pre-votes of any quorum. It may skip terms,
// which stands for earlier candidacies whose requests for votes were all lost.
func (m *stepper) stand(n id) {
	p, voters := &m.from.nodes[n], m.from.votersOf(n)
	if m.from.candidacies == 0 || p.stage != running || !voters.has(n) {
		return
	}
	for t := p.term + 1; t <= m.terms; t++ {
		for quorum := range voters + 1 {
			if quorum&^voters != 0 || !quorum.has(n) || quorum.size() != voters.size()/2+1 {
				continue
			}
			next := *m.from
			next.candidacies--
			for granter := range quorum.without(n).each {
				m.grantPreVote(&next.nodes[granter], p.term, t)
			}
			c := &next.nodes[n]
			c.follow(t)
			c.role, c.voted = candidate, true
			if c.candidacy.term != t {
				c.candidacy = candidacy{term: t}
			}
			c.candidacy.last = max(c.candidacy.last, c.last) // An earlier boot may have stood in this term too.
			m.add(&next, "%v stands in term %d, with the pre-votes of %v", n, t, quorum)
		}
	}
}

// grantPreVote moves a node to the term before the one that a candidate will stand in. So no
// candidate is more than one term ahead of a quorum, and a fence is as high as any vote.
func (m *stepper) grantPreVote(granter *node, from, to term) {
	switch {
	case granter.forgetful || granter.stage == gone || m.has(preVotesMoveNobody):
	case m.has(countsStalePreVotes) && to > from+1:
		granter.moveTo(to - 2)
	default:
		granter.moveTo(to - 1)
	}
}

func (m *stepper) vote(n id) {
	p := &m.from.nodes[n]
	for c := range firstNodes(m.nodes).without(n).each {
		request := m.from.nodes[c].candidacy
		isFree := request.term > p.term || request.term == p.term && !p.voted
		isAsked := m.from.nodes[c].role != candidate || m.from.votersOf(c).has(n)
		if !isFree || !isAsked || request.last < p.last || !m.mayElect(m.from, n, request.last) {
			continue
		}
		next := *m.from
		next.nodes[n].follow(request.term)
		next.nodes[n].voted = true
		next.nodes[c].candidacy.votes = request.votes.with(n)
		m.add(&next, "%v votes for %v in term %d", n, c, request.term)
	}
}

func (m *stepper) win(n id) {
	p, voters := &m.from.nodes[n], m.from.votersOf(n)
	if p.role != candidate || !p.candidacy.votes.with(n).isQuorumOf(voters) {
		return
	}
	next := *m.from
	for t := term(1); t < p.term; t++ {
		if r := &next.reigns[t]; r.began() && !next.contains(p.last, r.log.endAt(r.commit)) {
			next.violation = lostEntry
		}
	}
	if next.reigns[p.term].began() {
		next.violation = twoLeaders
	}
	if next.violation == 0 {
		r := &next.reigns[p.term]
		copy(r.log[:], m.from.logOf(n)[:p.last.index()+1])
		r.commit, r.inherited = p.applied, p.applied
		next.nodes[n].follow(p.term)
		next.nodes[n].role = leader
		next.appendEntry(n, 0)
	}
	m.add(&next, "%v wins term %d among %v", n, p.term, voters)
}

// appendEntry adds an entry to a leader's log. It changes the voters unless they are 0.
func (s *state) appendEntry(n id, voters set) {
	p := &s.nodes[n]
	r := &s.reigns[p.term]
	r.length = p.last.index() + 1
	r.log[r.length] = newEntry(p.term, voters)
	p.last = r.log.endAt(r.length)
	if voters != 0 {
		s.forgetFarewells(n)
	}
}

func (m *stepper) propose(n id) {
	if m.from.nodes[n].role != leader {
		return
	}
	voters, changing := m.from.votersOf(n), m.from.hasPendingChange(n)
	i := m.from.nodes[n].last.index() + 1
	// A leader of two voters appends nothing behind the promotion of a third.
	if m.from.writes > 0 && !(changing && voters.size() < 3) {
		next := *m.from
		next.writes--
		next.appendEntry(n, 0)
		m.add(&next, "%v appends entry %d", n, i)
	}
	if m.from.changes == 0 || changing {
		return
	}
	for v := range id(m.nodes) {
		if changed, ok := m.from.changeFor(v, voters); ok {
			next := *m.from
			next.changes--
			next.appendEntry(n, changed)
			m.add(&next, "%v appends entry %d: the voters shall be %v", n, i, changed)
		}
	}
}

// changeFor returns the voters after a node is promoted, demoted or removed, if the map allows that.
func (s *state) changeFor(n id, voters set) (changed set, ok bool) {
	isGone := s.nodes[n].stage == gone
	if voters.has(n) {
		return voters.without(n), voters.size() == 4 || voters.size() == 3 && isGone
	}
	return voters.with(n), voters.size() <= 3 && !isGone
}

func (m *stepper) commit(n id) {
	p := &m.from.nodes[n]
	if p.role != leader {
		return
	}
	r := &m.from.reigns[p.term]
	for i := r.length; i > r.commit && r.log[i].term() == p.term; i-- {
		holders := set(0).with(n)
		for v := range id(m.nodes) {
			if p.match[v] >= i {
				holders = holders.with(v)
			}
		}
		if holders.isQuorumOf(m.from.votersOf(n)) || (holders&m.staying(n, i)).size() >= 2 {
			next := *m.from
			next.commitUpTo(n, i)
			m.add(&next, "%v commits entry %d in term %d, with %v", n, i, p.term, holders)
		}
	}
}

// staying returns the voters from before a fourth was promoted that are left after a demotion
// which a leader has appended up to i, if it has. Any two of them can commit that.
func (m *stepper) staying(n id, i index) set {
	l, promotion := m.from.logOf(n), m.from.nodes[n].applied
	if promotion == 0 || l.votersAt(promotion).size() < 4 || l.lastChange(i) == promotion || !l.votersAt(i).has(n) {
		return 0
	}
	if m.has(newcomerCountsAsStaying) {
		return l.votersAt(i)
	}
	return l.votersAt(promotion-1) & l.votersAt(i)
}

func (s *state) commitUpTo(n id, i index) {
	p := &s.nodes[n]
	r := &s.reigns[p.term]
	for later := p.term + 1; later <= maxTerm; later++ {
		if s.reigns[later].began() && s.reigns[later].log[i] != r.log[i] {
			s.violation = lostEntry
		}
	}
	r.commit, p.applied = i, r.log.lastChange(i)
	for v := range p.match {
		if p.match[v] <= i {
			p.match[v] = 0
		}
	}
	if !s.votersOf(n).has(n) {
		p.follow(p.term)
	}
}

// acknowledge has a node take entries from the leader of its term, or of a later one.
func (m *stepper) acknowledge(n id) {
	p := &m.from.nodes[n]
	for t := p.term; t <= m.terms; t++ {
		if t == p.term && p.role == leader {
			continue
		}
		r := &m.from.reigns[t]
		for length, applied := range r.prefixes {
			next := *m.from
			next.nodes[n].follow(t)
			next.nodes[n].voted = true
			next.take(n, r.log.endAt(length), applied)
			if !next.contains(p.last, r.log.endAt(r.log.lastChange(length))) {
				next.forgetFarewells(n)
			}
			for v := range next.nodes {
				if q := &next.nodes[v]; q.role == leader && q.term == t && length > r.commit {
					q.match[n] = max(q.match[n], length)
				}
			}
			m.add(&next, "%v acknowledges %v, and knows the voters %v", n, r.log.endAt(length), next.votersOf(n))
		}
	}
}

// prefixes yields each length of log that a follower can have from this leader, with
// each change of voters that it can then know to be the last committed one.
func (r *reign) prefixes(yield func(length, applied index) bool) {
	if !r.began() {
		return
	}
	for length := range r.length + 1 {
		if r.log[length].term() != r.log[r.length].term() {
			continue
		}
		for applied := max(r.inherited, r.log.impliedCommit(length)); applied <= min(length, r.commit); applied++ {
			if r.log[applied].isChange() && !yield(length, applied) {
				return
			}
		}
	}
}

// impliedCommit returns the commit that must have come with the entries up to length. A leader
// appends no change behind an uncommitted one, and nothing behind a third voter's promotion.
func (l *log) impliedCommit(length index) (commit index) {
	for i := index(1); i <= length; i++ {
		change := l.lastChange(i - 1)
		promotesThird := change > 0 && l.votersAt(change-1).size() < 3
		if l[i].isChange() || promotesThird && l[i].term() == l[i-1].term() {
			commit = change
		}
	}
	return commit
}

// take gives a node a log, unless it has that already.
func (s *state) take(n id, end logEnd, applied index) {
	p := &s.nodes[n]
	if !s.contains(p.last, end) {
		p.last = end
	}
	p.applied = max(p.applied, applied)
}

// learnCommit has a node take a committed map from any peer, as a snapshot.
func (m *stepper) learnCommit(n id) {
	p := &m.from.nodes[n]
	if p.role == leader {
		return
	}
	l, length := m.from.committed()
	for i := length; i > p.applied; i-- {
		next := *m.from
		next.nodes[n].follow(max(p.term, l[i].term()))
		next.take(n, l.endAt(i), l.lastChange(i))
		m.add(&next, "%v takes the map as of %v from a peer", n, l.endAt(i))
	}
}
