package shard

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// subscribe first makes sure that the state is current, so that a snapshot is
// never older than anything the subscriber has seen.
func (s *shard) subscribe(session *Session, r *api.Request) {
	m, when := r.Subscribe, s.whenFresh
	if m.Filter.HasState() {
		when = s.whenFreshAndUncongested // It may begin with a snapshot.
	}
	when(session, r, 0, func() {
		next, diverges := s.diverges(r, m.History, m.From)
		switch conn := session.Awaiting(r); {
		case conn == nil:
		case s.refusalOfWatch(m) != "":
			session.Fail(r, api.Code_LOST, s.refusalOfWatch(m))
		case m.Filter.HasState() && s.isLeavingFork():
			session.Fail(r, api.Code_RETRY, "the shard is about to go on after a loss")
		case m.MaySpread && s.hub.Alike(filterOf(m.Filter)) >= api.CrowdedAt:
			session.Fail(r, api.Code_CROWDED, "")
		case diverges || s.withinLog(session, r, m.GetFrom()):
			s.hasCrowd = s.hasCrowd || m.Spread
			sub := s.hub.Add(conn, session.Tenant(), r.Id, filterOf(m.Filter), int(m.Credit))
			if sub.SendPaged = session.SnapshotSender(m.Pages); m.Subset != nil {
				sub.Subset = s.registry.Subset(m.Filter.Name, m.Subset)
			}
			if diverges && m.Subset == nil {
				sub.Resync(next)
			} else {
				sub.Start(m.From)
			}
			session.Subscribed(r.Id, sub)
		}
	})
}

// shedCrowd sends the watchers of a follower that has fallen behind to another replica. They didn't
// ask for a follower, and by themselves would leave only after several progress marks.
func (s *shard) shedCrowd() {
	switch {
	case !s.hasCrowd || s.IsWriter():
	case s.Staleness() > timing.StaleForACrowd:
		s.hasCrowd = false
		s.hub.EndAll(api.Code_RETRY)
	default:
		s.RequestReadIndex() // By itself, a follower asks too seldom to tell.
	}
}
