package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A session that may dial only its seeds can't look for a better node, as others do. But a seed may
// be a load balancer. So if work is stuck, and each node that it has says that it is cut off from some
// of the cluster, the session dials again.

var errCutOff = errors.New("the node is cut off from some of the cluster")

// confined reports whether a new connection to a seed is the session's only way to another node.
func (s *Session) confined() bool { return s.onlySeeds && !s.isGateway() }

func (s *Session) isGateway() bool { return s.stalls.bounded }

func (l *link) leaveIfCutOff() {
	s, now := l.s, l.s.world.Now()
	if !l.cutOff || !s.confined() || now < s.retriedAt+retryAllSilent {
		return
	}
	hasBetter := slices.ContainsFunc(s.seeds, func(n *node) bool { return n.addr != l.node.addr && n.link.healthy() && !n.link.cutOff })
	if !hasBetter && s.hasStuckWork(now) {
		s.retriedAt = now
		s.fail(l, errCutOff)
	}
}

// shouldLeaveUnready is for a link whose node is starting, which it may be for as long as it is cut
// off. Only an admin call has any use for that node.
func (l *link) shouldLeaveUnready(now time.Duration) bool {
	s := l.s
	return s.confined() && len(s.admin.items) == 0 && s.healthyLinks() == 0 && now >= s.retriedAt+retryAllSilent
}

func (s *Session) hasStuckWork(now time.Duration) (stuck bool) {
	for _, sh := range s.activeShards() {
		since, waits := sh.waitingSince()
		stuck = stuck || (waits && now-since >= stallAfter)
	}
	s.eachTask(func(t task) {
		u, watches := t.(*Subscription)
		stuck = stuck || (watches && u.held < u.config.Window && now-u.asOf > missedMarks*api.ProgressInterval)
	})
	// Calls with short deadlines come and go before they are found waiting.
	return stuck || now-s.timedOutAt < retryAllSilent
}
