package watch

import "github.com/harborline/tideline/api"

// A Subset is a small part of the state that a filter picks. When one member leaves, another takes its
// place though no record is about that one. So its watcher gets no records, but a new snapshot after each
// change. It falls behind to wait for that, and so is paced like any other, and skips the states that it is too slow for.
type Subset interface {
	// Snapshot returns the members, and whether they differ from the last call's.
	Snapshot() (encoded []byte, changed bool)
	// Touched reports whether the record that is being published may have changed them.
	Touched() bool
}

// offerToSubset is offer for a subscription to a subset.
func (s *Subscription) offerToSubset(e published) {
	work := 1
	if s.next = e.Offset + 1; s.Subset.Touched() {
		work += batchWork
		s.fallBehindAt(e.Offset)
	}
	s.payer.charge(s.hub.watches.turn, work)
}

// sendSubset brings a subscription to a subset up to date, and returns the bytes that it encoded.
func (s *Subscription) sendSubset(evenIfUnchanged bool) int {
	encoded, changed := s.Subset.Snapshot()
	if s.next = s.hub.log.Applied(); changed || evenIfUnchanged {
		s.conn.Send(s.restarted(api.Restart_RESTART_FIRST, [][]byte{encoded}))
	} else {
		s.goLive()
	}
	return len(encoded)
}
