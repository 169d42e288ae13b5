package node

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A Quota is shared by the sessions of one client.
type Quota interface {
	// Take takes n, or nothing if there is not that much left.
	Take(n int) bool
	Give(n int)
}

// LimitSubscriptions makes each subscription take one of q. Call it before Handle.
func (s *Session) LimitSubscriptions(q Quota) { s.quota = q }

// subscribe first makes sure that the state is current, so that a snapshot is
// never older than anything the subscriber has seen.
func (s *shard) subscribe(session *Session, r *api.Request) {
	m, when := r.Subscribe, s.whenFresh
	if kind := m.Filter.GetKind(); kind == api.Filter_SERVICE || kind == api.Filter_PREFIX {
		when = s.whenFreshAndUncongested // It may begin with a snapshot.
	}
	when(session, r, 0, func() {
		if session.awaitsSubscription(r.Id) && s.withinLog(session, r, m.GetFrom()) {
			session.subscribed(r.Id, s.hub.Subscribe(session, r.Id, filterOf(m.Filter), m.From, int(m.Credit)))
		}
	})
}

// awaitsSubscription reports whether a subscription was asked for, and neither started nor cancelled.
func (s *Session) awaitsSubscription(id uint64) bool {
	sub, asked := s.subscriptions[id]
	return asked && sub == nil
}

func (s *Session) subscribed(id uint64, sub *watch.Subscription) { s.subscriptions[id] = sub }

func (s *Session) cancel(id uint64) {
	sub, asked := s.subscriptions[id]
	if sub != nil {
		sub.Cancel()
	}
	if asked && s.quota != nil {
		s.quota.Give(1)
	}
	delete(s.subscriptions, id)
}

// markProgress visits the sessions in turn, each once in a ProgressInterval, so
// that their marks are spread evenly. All of a session's leave together.
func (n *Node) markProgress(elapsed time.Duration) {
	n.marksOwed += float64(len(n.sessions)) * min(float64(elapsed)/float64(api.ProgressInterval), 1)
	for ; n.marksOwed >= 1 && len(n.sessions) > 0; n.marksOwed-- {
		n.marked = (n.marked + 1) % len(n.sessions)
		n.sessions[n.marked].mark()
	}
}

func (s *Session) mark() {
	if !s.quiet {
		s.updateRoutes()
	}
	for _, id := range slices.Sorted(maps.Keys(s.subscriptions)) {
		switch sub := s.subscriptions[id]; {
		case sub == nil || s.Congested():
		case sub.Ended():
			s.cancel(id)
		default:
			sub.Mark()
		}
	}
}
