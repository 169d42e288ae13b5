package dispatch

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/groups"
)

// The saved backlogs of the shards that a node takes over may be more than it has room for. The rest stay dormant: they
// are only in the ledger, which keeps them unchanged. Each becomes a stream once there is room, or anything concerns it.

// loadDormant takes up at most n dormant backlogs, and returns how many.
func (d *dispatcher) loadDormant(n int) (loaded int) {
	for ; loaded < n && len(d.dormant) > 0 && d.hasRoom(); loaded++ {
		d.stream(d.dormant[0])
	}
	return loaded
}

// loadMore is loadDormant within what is left of the turn.
func (d *dispatcher) loadMore() { d.groups.loaded += d.loadDormant(streamsPerTurn - d.groups.loaded) }

func (d *dispatcher) isDormant(name string) bool {
	_, found := slices.BinarySearch(d.dormant, name)
	return found
}

// takeDormant gives a new stream its dormant backlog and its loan, if it has those.
func (s *stream) takeDormant() {
	d := s.d
	switch i, found := slices.BinarySearch(d.dormant, s.Stream); {
	case !found:
		return
	case len(d.dormant) == 1:
		d.dormant = nil
	case i == 0:
		d.dormant = d.dormant[1:]
	default:
		d.dormant = slices.Delete(d.dormant, i, i+1)
	}
	s.wake()
	s.takeLoan()
	backlog, behind := d.progress().Backlogs[s.Stream]
	if !behind {
		return
	}
	s.Backlog, s.firstFailure = backlog, d.savedFailure(backlog)
	if s.unread = s.From; s.From < max(d.horizon, d.floors.Of([]byte(s.Stream))) {
		d.horizon, d.floors = 0, nil // The next sweep holds it against them.
	}
}

// loadExpired takes up the dormant backlogs of which retention has left nothing, so that the group is told. They soon go.
func (d *dispatcher) loadExpired() {
	if len(d.dormant) == 0 {
		return
	}
	horizon, floors, saved := d.shard.log.Horizon(), d.shard.log.Floors(), d.progress().Backlogs
	for _, name := range slices.Clone(d.dormant) {
		if saved[name].End <= max(horizon, floors.Of([]byte(name))) {
			d.stream(name)
		}
	}
}

// backlogs yields those of the streams, and the dormant ones, whose stream is nil.
func (d *dispatcher) backlogs(yield func(groups.Backlog, *stream) bool) {
	for _, s := range d.list {
		if !yield(s.Backlog, s) {
			return
		}
	}
	for _, name := range d.dormant {
		if !yield(d.progress().Backlogs[name], nil) {
			return
		}
	}
}
