package restart

// A process that crashes on a machine that stays up leaves a note in that machine's memory, by which
// the next boot can tell that the disk has all that was synced there. The note has the last term in
// which the node ran and knew a leader. It can't show that no copy of the disk has run on another
// machine since. But such a boot has fenced the other voters, so one that is still below any such fence shows it.

// A proof is a note that matches the disk.
type proof struct {
	// term is 0 if there is no proof.
	term term
	// confirmedBy has the nodes that have answered from below any later fence, with no promotion under way.
	confirmedBy set
}

// A machine is one that a node crashed on, and left for another. Its disk and its note still match.
type machine struct {
	noted, term term
	last        logEnd
	applied     index
}

// notedTerm returns the term in a node's note, or a later one than the code would have there.
func (m *stepper) notedTerm(n id) term {
	p := &m.from.nodes[n]
	switch {
	case !m.proofs:
		return 0
	case p.stage == checking:
		return p.check.proof.term
	case p.stage == behind:
		return 0
	}
	t := p.term
	for !m.from.reigns[t].began() && !m.has(notesLeaderlessTerms) {
		t--
	}
	return t
}

// leaveNote adds the ways in which a restart may have been a crash of the process alone.
func (m *stepper) leaveNote(n id, restarted *state, disk diskAge) {
	p, noted := &m.from.nodes[n], m.notedTerm(n)
	if noted == 0 {
		return
	}
	if disk == ownDisk || m.has(provesOldDisks) {
		next := *restarted
		next.nodes[n].check.proof.term = noted
		m.add(&next, "%v crashes, and restarts on %v with a note of term %d", n, disk, noted)
	}
	if m.from.moves > 0 {
		next := *restarted
		next.moves--
		next.nodes[n].leftBehind = machine{noted, p.term, p.last, p.applied}
		m.add(&next, "%v crashes with a note of term %d, and restarts on ANOTHER MACHINE, on %v", n, noted, disk)
	}
}

// keepNote restarts a node whose disk is old, and has yet to catch up, on that same disk.
func (m *stepper) keepNote(n id) {
	p, noted := &m.from.nodes[n], m.notedTerm(n)
	if p.stage == behind && m.has(notesWhileBehind) {
		noted = p.term
	}
	if !p.old || noted == 0 || m.from.restarts == 0 {
		return
	}
	next := m.restarted(n)
	next.restarts--
	next.nodes[n].check.proof.term = noted
	m.add(&next, "%v crashes again, and restarts with a note of term %d", n, noted)
}

// moveBack starts a node on the machine that it left. That disk is now an old copy with a matching note.
func (m *stepper) moveBack(n id) {
	left := m.from.nodes[n].leftBehind
	if left.noted == 0 || !m.mayGoBad(n) {
		return
	}
	next := m.restarted(n)
	p := &next.nodes[n]
	p.term, p.last, p.applied, p.leftBehind = left.term, left.last, left.applied, machine{}
	p.old, p.forgetful = true, true
	p.check = check{view: p.applied, proof: proof{term: left.noted}}
	m.add(&next, "%v goes BACK to the machine with its note of term %d", n, left.noted)
}

func (m *stepper) confirmProof(s *state, sender, n id) {
	p := &s.nodes[n].check.proof
	if p.term != 0 && (s.nodes[sender].term <= p.term+m.slack || m.has(confirmsFromAnyTerm)) && s.promotesNobody(sender) {
		p.confirmedBy = p.confirmedBy.with(sender)
	}
}

func (s *state) promotesNobody(n id) bool {
	return s.pendingVotersOf(n)&^s.votersOf(n) == 0
}

// prove has one of three voters go on as a plain Raft node does after a restart.
func (m *stepper) prove(n id) {
	p := &m.from.nodes[n]
	voters := m.from.mapVoters(&p.check)
	if p.check.proof.confirmedBy&voters == 0 || p.stage != checking || voters.size() != 3 || !voters.has(n) || !m.from.promotesNobody(n) {
		return
	}
	l, _ := m.from.committed()
	if (voters != m.from.votersOf(n) || l[p.check.view].term() > p.check.proof.term+m.slack) && !m.has(provesByAnyMap) {
		return // A voter that was promoted after a fence may never have heard of that term.
	}
	next := *m.from
	q := &next.nodes[n]
	q.stage, q.old, q.check = running, false, check{}
	m.add(&next, "%v PROVES its disk, and goes on in term %d", n, q.term)
}
