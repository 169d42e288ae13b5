package clientcore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
)

// After `tideline recover`, the cluster goes on as a new history. If the operator was wrong, the old one
// is running still. So a session talks to the nodes of one history at a time, and moves only to a
// descendant, never back or to a sibling. Its subscriptions name the history of their cursors, and the
// nodes tell them whether they must resync.

// ErrOtherHistory is the cause of a failure to use a node that is in another history than the session.
var ErrOtherHistory = errors.New("a recovery has set the node apart")

// History returns the id of the history that the session is in.
func (s *Session) History() uint64 { return historyOf(s.histories) }

// Descends reports whether a history is the session's own, or an ancestor.
func (s *Session) Descends(history uint64) bool {
	return history == 0 || slices.ContainsFunc(s.histories, func(h *api.History) bool { return h.Id == history })
}

// hasAllOf reports whether the session's history has every epoch that a version of some history's map has, with all
// their committed records. That holds for its own, and after nothing but moves. A version of 0 is unknown.
func (s *Session) hasAllOf(history, version uint64) bool {
	later := s.histories[slices.IndexFunc(s.histories, func(h *api.History) bool { return h.Id == history })+1:]
	if !s.Descends(history) || slices.ContainsFunc(later, func(h *api.History) bool { return !h.Moved }) {
		return false
	}
	return len(later) == 0 || version != 0 && version <= later[0].ForkedAt
}

// versionWith returns a version of the map that has a shard's epoch, or 0 if the session knows of none.
func (s *Session) versionWith(shard uint32, epoch uint64) uint64 {
	if int(shard) >= len(s.shards) || epoch > s.shards[shard].epoch {
		return 0
	}
	return max(s.version, s.shards[shard].version)
}

// followMove takes the member along into the session's new history, if that has all that the member has seen.
// Otherwise it ends at its next answer. The session's routes must still be those of the history that it has left.
func (m *Member) followMove() {
	moves := m.s.hasAllOf(m.history, m.s.version)
	for shard, epoch := range m.epochs {
		moves = moves && m.s.hasAllOf(m.history, m.s.versionWith(shard, epoch))
	}
	if moves {
		m.history = m.s.History()
	}
}

func historyOf(histories []*api.History) uint64 {
	if len(histories) == 0 {
		return 0
	}
	return histories[len(histories)-1].GetId()
}

func (s *Session) otherHistory(theirs uint64) error {
	return fmt.Errorf("%w: it is in history %016x, and this client in %016x", ErrOtherHistory, theirs, s.History())
}

// followHistory moves the session to the history of a node's first routes, if that descends from its own.
// A session that has seen a map from beyond the fork stays for as long as any node of its own history answers.
func (s *Session) followHistory(r *api.Routes) {
	if s.shards == nil || r.GetCluster() != s.cluster {
		return
	}
	own := slices.IndexFunc(r.Histories, func(h *api.History) bool { return h.GetId() == s.History() })
	if own < 0 && s.History() != 0 || own == len(r.Histories)-1 {
		return
	}
	if s.version > r.Histories[own+1].GetForkedAt() && s.healthyLinks() > 0 {
		return
	}
	s.world.Log.Warn("the cluster has been recovered or moved, and goes on as a new history", "history", fmt.Sprintf("%016x", historyOf(r.Histories)))
	s.histories = r.Histories
	for _, m := range s.groupMembers.items {
		m.followMove()
	}
	s.version = 0
	for _, n := range append(slices.Clone(s.nodes), &s.side.node) {
		if n.link.joined() {
			s.hangUp(n.link, ErrOtherHistory)
		}
	}
	// The old history's epochs and offsets may be ahead of the new one's.
	for i := range s.shards {
		sh := &s.shards[i]
		sh.version, sh.known = 0, 0
		s.reroute(sh, 0, nil, s.world.Now())
	}
}
