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

// Leap returns the highest that any answer has named: see api.Response.
func (s *Session) Leap() uint32 { return s.leap }

// CursorHistory returns the history of a cursor that is made from a bare offset, which is taken to be of the present.
func (s *Session) CursorHistory() uint64 { return api.CursorHistory(s.History(), s.leap) }

// Descends reports whether the history that a cursor names is the session's own, or an ancestor.
func (s *Session) Descends(named uint64) bool {
	_, isFirst := api.LeapIn(named, 0)
	return isFirst || slices.ContainsFunc(s.histories, func(h *api.History) bool {
		_, ok := api.LeapIn(named, h.Id)
		return ok
	})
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
	s.histories, s.version = r.Histories, 0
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
