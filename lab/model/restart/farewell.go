package restart

// A voter that stops in good order leaves its term and last entry with one other voter, its
// keeper, which hands them to its next boot. That boot needs no other answer.

type farewell struct {
	term term
	last logEnd
}

func (f farewell) exists() bool { return f.term != 0 }

// A leftFarewell is a node's farewell in the memory of its keeper. The model
// stores it with the node that left it, where it outlives that node's restarts.
type leftFarewell struct {
	farewell
	// keepers has one node, and delayedTo none, unless there is a flaw. The keeper's ticket
	// means that a farewell arrives before the keeper hears of another boot, or never.
	keepers, delayedTo set
}

// isSettled reports whether a node is one of exactly three voters, and
// knows of no change of them. Both ends of a farewell must be.
func (s *state) isSettled(n id) bool {
	voters := s.votersOf(n)
	return s.nodes[n].stage == running && voters.has(n) && voters.size() == 3 && !s.hasPendingChange(n)
}

// leaveFarewell adds the ways in which a restart may have been a stop in good order.
func (m *stepper) leaveFarewell(n id, restarted *state, disk diskAge) {
	if !m.farewells || !m.from.isSettled(n) {
		return
	}
	var willing set
	for k := range m.from.votersOf(n).without(n).each {
		if m.from.isSettled(k) && m.from.votersOf(k).has(n) {
			willing = willing.with(k)
		}
	}
	for k := range willing.each {
		next, keepers := *restarted, set(0).with(k)
		if m.has(twoKeepers) {
			keepers = willing
		}
		left := &next.nodes[n].left
		*left = leftFarewell{farewell: farewell{m.from.nodes[n].term, m.from.nodes[n].last}, keepers: keepers}
		if m.has(takesLateFarewells) {
			left.keepers, left.delayedTo = 0, keepers
		}
		if m.has(notesPastFarewells) && disk == ownDisk {
			next.nodes[n].check.proof.term = m.notedTerm(n)
		}
		m.add(&next, "%v leaves a farewell with %v, and restarts on %v", n, keepers, disk)
	}
}

func (m *stepper) deliverLateFarewell(n id) {
	for k := range m.from.nodes[n].left.delayedTo.each {
		if m.from.isSettled(k) {
			next := *m.from
			left := &next.nodes[n].left
			left.keepers, left.delayedTo = left.delayedTo, 0
			m.add(&next, "the farewell of %v reaches %v", n, k)
		}
	}
}

// handOverFarewell gives a farewell to the first boot that its keeper hears from, and to no other.
func (m *stepper) handOverFarewell(s *state, keeper, n id) {
	p := &s.nodes[n]
	if !p.left.keepers.has(keeper) {
		return
	}
	p.check.inherited = p.left.farewell
	if !m.has(keepsFarewellForever) {
		p.left.dropKeeper(keeper)
	}
}

// forgetFarewells is for a keeper that restarts, or gets an entry which changes the voters.
// Among other voters, a check might pass without asking it.
func (s *state) forgetFarewells(keeper id) {
	for n := range s.nodes {
		s.nodes[n].left.dropKeeper(keeper)
	}
}

func (l *leftFarewell) dropKeeper(keeper id) {
	l.keepers = l.keepers.without(keeper)
	if l.keepers|l.delayedTo == 0 {
		*l = leftFarewell{}
	}
}
