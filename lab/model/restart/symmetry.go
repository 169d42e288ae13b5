package restart

// canonical renames the nodes in an order that depends on what they hold, so that most
// states which differ only in the nodes' names become equal. Any renaming would be
// sound: a poor order only leaves more states to explore.
func (w *world) canonical(s state) state {
	var keys [maxNodes]uint64
	for n := range id(w.nodes) {
		keys[n] = w.sortKey(&s, n)
	}
	var names renaming
	changed := false
	for n := range id(w.nodes) {
		for other := range id(w.nodes) {
			if keys[other] < keys[n] || keys[other] == keys[n] && other < n {
				names[n]++
			}
		}
		changed = changed || names[n] != n
	}
	if !changed {
		return s
	}
	renamed := s
	for n := range w.nodes {
		renamed.nodes[names[n]] = names.node(&s.nodes[n], w.nodes)
	}
	for t := range w.terms + 1 {
		r := &renamed.reigns[t]
		for i, e := range r.log[:r.length+1] {
			r.log[i] = newEntry(e.term(), names.set(e.voters()))
		}
	}
	return renamed
}

// sortKey sums up a node, and what the others have from it, without using any node's name.
func (w *world) sortKey(s *state, n id) uint64 {
	p := &s.nodes[n]
	key := uint64(p.term)<<40 | uint64(p.last)<<32 | uint64(p.applied)<<24 | uint64(p.role)<<16 | uint64(p.stage)<<8 | uint64(p.check.fence)<<1
	if p.voted {
		key++
	}
	for t := range w.terms + 1 {
		r := &s.reigns[t]
		for _, e := range r.log[:r.length+1] {
			if e.isChange() {
				key = 3*key + uint64(e.voters()>>n&1)
			}
		}
	}
	var sent uint64
	for other := range w.nodes {
		q := &s.nodes[other]
		a := q.check.answers[n]
		sent += uint64(q.match[n]) + uint64(a.kind)<<4 + uint64(a.term)<<8 + uint64(a.last)<<12 + uint64(q.left.keepers>>n&1)<<20
		if q.candidacy.votes.has(n) {
			sent += uint64(q.candidacy.term) << 24
		}
	}
	return key*(1<<31-1) + sent
}

// A renaming has each node's new name.
type renaming [maxNodes]id

func (r *renaming) set(s set) (renamed set) {
	for n := range s.each {
		renamed = renamed.with(r[n])
	}
	return renamed
}

func (r *renaming) node(p *node, nodes int) node {
	renamed := *p
	for n := range nodes {
		a := p.check.answers[n]
		a.promoting = r.set(a.promoting)
		renamed.match[r[n]], renamed.check.answers[r[n]] = p.match[n], a
	}
	renamed.candidacy.votes = r.set(p.candidacy.votes)
	renamed.check.overtaken.promoting = r.set(p.check.overtaken.promoting)
	renamed.check.overtakenFrom = r.set(p.check.overtakenFrom)
	renamed.check.proof.confirmedBy = r.set(p.check.proof.confirmedBy)
	renamed.left.keepers, renamed.left.delayedTo = r.set(p.left.keepers), r.set(p.left.delayedTo)
	return renamed
}
