package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// When work needs a node whose link is not up, other nodes are asked to forward a ping to
// it. The first such scout to be answered has proved a whole way there and back, and the
// node's work takes that way until its own link is up again. So a node that is dead or
// merely slow is sent nothing twice, and a detour costs no new connection.

// scoutsAtOnce is more than one, since an idle link looks healthy for seconds after its node has frozen.
const scoutsAtOnce = 2

// A detour is a node's way through another.
type detour struct {
	// via is the link of the node that forwards, or nil if there is no detour.
	via *link
	// search is armed while work waits for a better way.
	search timer
	scouts []*scout
	// scoutsWidely is set once the main twin has been tried, until a way is found.
	scoutsWidely bool
}

// A scout is a forwarded ping. Each link carries at most one for a node.
type scout struct{ attempt }

// seekDetour sends scouts after a delay, unless they are due already.
func (n *node) seekDetour(delay time.Duration) {
	if !n.search.armed && !n.s.closed {
		n.s.timers.set(&n.search, n.s.world.Now()+delay)
	}
}

// seekDetourNow is seekDetour for when a way that was in use has failed.
func (n *node) seekDetourNow() {
	n.s.timers.stop(&n.search)
	n.seekDetour(0)
}

func (n *node) sendScouts() {
	s := n.s
	if n.way().healthy() || !s.workWaitsFor(n) {
		return
	}
	n.seekDetour(pingAfter)
	sent, main := 0, s.mainLink()
	onlyMain := main.healthy() && !n.scoutsWidely
	n.scoutsWidely = true
	for i := 0; i < len(s.nodes) && sent < scoutsAtOnce; i++ {
		s.rotation++
		l := s.nodes[s.rotation%len(s.nodes)].link
		if !l.healthy() || (onlyMain && l != main) || n.isScoutedBy(l) {
			continue
		}
		sc := new(scout)
		sc.owner, n.scouts = sc, append(n.scouts, sc)
		r := &api.Request{Ping: true, RoutesVersion: s.version}
		s.begin(&sc.attempt, n, l, nil, r)
		l.send(r)
		l.sendProbe() // The link answers for this. A scout's silence may be n's.
		sent++
	}
}

func (n *node) isScoutedBy(l *link) bool {
	return slices.ContainsFunc(n.scouts, func(sc *scout) bool { return sc.link == l })
}

func (s *Session) workWaitsFor(n *node) (waits bool) {
	for _, sh := range s.activeShards() {
		waits = waits || (sh.hasWrites() && sh.writer() == n) || (sh.successor == n && sh.writer().silent)
	}
	s.eachTask(func(t task) { waits = waits || t.waitsFor(n) })
	return waits
}

func (sc *scout) onAnswer(r *api.Response) {
	n, l := sc.node, sc.link
	n.recallScouts(l)
	switch {
	case r.Code == api.Code_OK && !n.way().healthy():
		n.s.world.Log.Info("requests are being forwarded", "to", n.addr, "by", l.node.addr)
		n.via, n.scoutsWidely = l, false
		n.s.timers.stop(&n.search)
		n.s.redirectWork(n)
		n.s.keepTwins()
		n.s.hedgeAll() // n may be a successor.
	case r.Code != api.Code_OK && n.s.needsForwarder(n) && len(n.scouts) == 0:
		// No link of its own will come, and a forwarder tries another way each time that it is asked.
		n.s.timers.stop(&n.search)
		n.seekDetour(retryMax)
		n.s.failAdmin(n, answerError(r))
	}
}

// recallScouts forgets the scout that l carries, if there is one.
func (n *node) recallScouts(l *link) {
	if i := slices.IndexFunc(n.scouts, func(sc *scout) bool { return sc.link == l }); i >= 0 {
		n.s.release(&n.scouts[i].attempt)
		n.scouts = slices.Delete(n.scouts, i, i+1)
	}
}

// forwarderLost is for a link that has closed, or whose node has lost touch with n.
func (n *node) forwarderLost(l *link) {
	if l.state == closed {
		n.recallScouts(l)
	}
	if n.want.link == l || n.via == l || (n == l.node && n.via == nil) {
		n.forgetWay()
	}
	if n.via == l {
		n.via = nil
		n.seekAnyWay()
	}
}

// seekAnyWay is for a node whose detour has failed.
func (n *node) seekAnyWay() {
	n.scoutsWidely = true
	n.s.timers.stop(&n.rest) // It may be resting for long, because it had a detour.
	n.seekDetourNow()
}

// endDetour is for a node whose own link is up.
func (n *node) endDetour() {
	n.s.timers.stop(&n.search)
	if n.via != nil {
		n.s.world.Log.Info("requests are no longer forwarded", "to", n.addr)
		n.via = nil
		n.s.redirectWork(n)
	}
}

// retryDirectLinks dials the nodes that l forwards to. A watch on a detour would never ask for that.
func (l *link) retryDirectLinks() {
	for _, n := range l.s.nodes {
		if n.via == l && slices.Contains(l.s.members, n) {
			l.s.dial(n)
		}
	}
}

// redirectWork moves n's work to the way that is now best.
func (s *Session) redirectWork(n *node) {
	n.forgetWay()
	for _, sh := range s.activeShards() {
		if sh.writer() == n {
			sh.eachQueue((*writeQueue).redirect)
		}
	}
	s.eachTask(task.redirect)
}
