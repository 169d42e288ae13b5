package restart

// moveTogether is a node's decision to begin a history at new addresses from its own log, with every entry
// applied (epochstore/move.go). That history starts like any search, so all that is left to show is that the
// log has every committed entry. The node must hear from each voter of its map and of its log, and none may be newer.
func (m *stepper) moveTogether(n id) {
	if !m.moving {
		return
	}
	s := m.from
	voters, noNewer := s.votersOf(n)|s.pendingVotersOf(n), set(0)
	for v := range voters.each {
		if p := &s.nodes[v]; p.stage != gone && p.last <= s.nodes[n].last {
			noNewer = noNewer.with(v)
		}
	}
	if noNewer != voters && !(m.has(movesWithMajority) && noNewer.isQuorumOf(voters)) {
		return
	}
	if l, length := s.committed(); !s.contains(s.nodes[n].last, l.endAt(length)) {
		next := *s
		next.violation = lostEntry
		m.add(&next, "%v MOVES the cluster to new addresses, from its own log", n)
	}
}
