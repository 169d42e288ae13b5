package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
)

// A node has at most one link, which is in one of these states. Only enter changes it.
//
//	             Hello is accepted            silent for pingAfter,
//	dialling ---------------------------> up  or losing requests  ---> suspect
//	   |                                  ^^                            |  |
//	   | "not ready"                      |+--------- an answer --------+  |
//	   +-----------> starting ------------+                                |
//	   |                |    Hello is accepted                             |
//	   | no answer      | no answer          TCP is still resending, or    |
//	   v                v                    silent for dropAfter          v
//	 closed <--------------------------------------------------------------+
//
// A broken connection closes a link in any state. Its node then rests before it is dialled
// again (nodes.go). While work needs a node whose link is not up, it takes a detour (detour.go).
// While leases depend on it, a link that may only be slow is closed later (rival.go).
type linkState uint8

const (
	dialling linkState = iota
	// starting: the node is not yet in a cluster, but can tell an operator what it waits for.
	starting
	up
	// suspect: the link has been pinged. Work that any replica can do moves off it.
	suspect
	closed
)

func (s linkState) String() string {
	return [...]string{"dialling", "starting", "up", "suspect", "closed"}[s]
}

// maxExcuses is how many times in a row a check that runs late (see lateCheck) is put off.
const maxExcuses = 4

var (
	errSilent = errors.New("no answer")
	errLosing = errors.New("the network is losing what is sent")
	errUnused = errors.New("not needed")
)

// A link is one connection, and one session of the protocol.
type link struct {
	s     *Session
	id    LinkID
	node  *node
	state linkState
	spare bool // dialled to hear routes, not because work needed it
	// kept is set while it would have been given up, but may only be slow. See rival.go.
	kept bool
	// informant is set if its node is to push new routes unasked. Otherwise its session is quiet.
	informant bool
	// rank is what its node was last told of the other informants, or nil. See informants.go.
	rank *api.Informants
	// member is the address by which the cluster knows the node that has answered the Hello.
	member string
	// cutOff is what its node last said of itself. See cutoff.go.
	cutOff bool
	gate   gate

	// Requests and responses only update the evidence below. The check's timer, which is
	// rarely moved, draws the conclusions.
	check   timer
	excuses int
	probe   attempt // the Hello or ping in flight

	awaited       int // attempts in flight that have had no answer
	subscriptions int
	// cancellations wait for a silent node to speak.
	cancellations []*api.Request
	// hasCrowd is set once a crowded watch has come here from its writer. No new route would tell it that this node is lost.
	hasCrowd bool
	// owed is set from a request until the next response. Unlike awaited it outlives
	// an attempt that was taken back, whose bytes are still stuck in the connection.
	owed bool
	// silentSince is when the silence began, if the link is waiting.
	silentSince time.Duration
	// awaitedSince is when a request last found no other in flight.
	awaitedSince time.Duration
	// proven is when the latest request that has been answered was sent. A session
	// is ordered, so whatever arrives from now on left the node after that.
	proven time.Duration
	// arrivingAt is when its node last said that a large answer is on its way there.
	arrivingAt time.Duration
}

func (l *link) healthy() bool { return l != nil && l.state == up }
func (l *link) joined() bool  { return l != nil && (l.state == up || l.state == suspect) }
func (l *link) waiting() bool { return l.owed || l.awaited > 0 }

// needed reports whether anything but its own ping is in flight on a suspect link.
func (l *link) needed() bool { return l.awaited > 1 || l.subscriptions > 0 }

// lagging reports whether requests wait, and none that was sent lately has been answered.
func (l *link) lagging(now time.Duration) bool { return l.awaited > 0 && now >= l.lagsAt() }

func (l *link) lagsAt() time.Duration { return max(l.proven, l.awaitedSince) + pingAfter }

// resending reports whether l's packets are being lost, which no slow node explains.
func (l *link) resending() bool { return l.s.world.Resending != nil && l.s.world.Resending(l.id) }

// losing reports whether requests are stuck in the network. Silence need not show that:
// the other direction backs off by itself, and may be delivering events.
func (l *link) losing(now time.Duration) bool { return l.lagging(now) && l.resending() }

// enter changes the link's state. why is nil unless something is wrong.
func (l *link) enter(state linkState, why error) {
	switch log := l.s.world.Log; {
	case why == nil || why == errUnused || why == ErrClosed:
		log.Debug("link changed", "node", l.node.addr, "from", l.state, "to", state)
	case l.state == dialling: // A dead node is dialled again and again.
		log.Debug("link changed", "node", l.node.addr, "from", l.state, "to", state, "why", why)
	default:
		log.Info("link changed", "node", l.node.addr, "from", l.state, "to", state, "why", why)
	}
	l.state = state
}

// asked notes that a request which needs an answer is being sent.
func (l *link) asked(now time.Duration) {
	if !l.waiting() {
		l.silentSince = now
		if l.check.armed && l.check.at > now+pingAfter {
			l.s.timers.set(&l.check, now+pingAfter)
		}
	}
	if l.awaited == 0 {
		l.awaitedSince = now
	}
	l.owed = true
	l.awaited++
}

// heard notes that a response has arrived.
func (l *link) heard(now time.Duration) {
	l.silentSince, l.owed, l.excuses = now, false, 0
	for _, r := range l.cancellations {
		l.send(r)
	}
	l.cancellations = nil
	if l.state == suspect && !l.losing(now) {
		l.becomeUp()
	}
}

// cancel ends a subscription. A node that is silent has probably failed, and every
// client would otherwise spend a system call on it in the busiest moment of the failover.
func (l *link) cancel(r *api.Request) {
	if l.node.silent && (l.owed || l.node.isShunned()) {
		l.cancellations = append(l.cancellations, r)
	} else {
		l.send(r)
	}
}

func (l *link) sendProbe() {
	if l.probe.link != nil {
		return
	}
	r := new(api.Request)
	if l.joined() {
		r.Ping, r.Informants = true, l.newRank()
	} else {
		r.Hello = &api.Hello{Version: api.Version, Cluster: l.s.cluster, Token: l.s.token, Spaced: l.s.world.Hold != nil}
	}
	if !l.informant {
		r.RoutesVersion = l.s.version
	}
	l.s.send(&l.probe, l.node, l, nil, r)
}

// onAnswer takes the answer to the link's own Hello or ping.
func (l *link) onAnswer(r *api.Response) {
	s := l.s
	s.release(&l.probe)
	if l.state == dialling {
		l.prevail()
	}
	if l.state == dialling && r.Code != api.Code_INVALID { // That is another cluster's answer.
		defer s.noteHistory(l.node, r.History) // By then the cluster's id is known, if this answer has it.
	}
	switch {
	case l.joined():
		l.cutOff = r.CutOff
		l.leaveIfCutOff()
	case r.Code == api.Code_OK:
		if l.member = strings.Clone(r.Writer); !l.leaveIfSameAsTwin() {
			l.onWelcome(r.Routes)
		}
	case retryable(r.Code):
		s.trouble = fmt.Errorf("%s is not ready: %s", l.node.addr, r.Message)
		if l.state == dialling {
			l.enter(starting, nil)
		}
		l.node.failures = 0
		s.timers.set(&l.check, s.world.Now()+probeStarting)
		s.resumeAll()
	case r.Code == api.Code_DENIED:
		s.deny(l, answerError(r))
	default:
		s.fail(l, answerError(r))
		s.failAdmin(l.node, answerError(r))
	}
}

func (l *link) onWelcome(routes *api.Routes) {
	s := l.s
	s.followHistory(routes)
	if err := s.checkRoutes(routes); err != nil {
		s.fail(l, err)
		s.failAdmin(l.node, &Error{Cause: fmt.Errorf("%w: %w", ErrInvalid, err)})
		return
	}
	if l.isAstray(routes) {
		s.fail(l, fmt.Errorf("the node that answers there is %s", l.member))
		s.mergeRoutes(routes) // Only now, since new routes may close a link that is still dialling.
		return
	}
	wasCutOff := s.healthyLinks() == 0
	l.enter(up, nil)
	s.mergeRoutes(routes)
	if wasCutOff {
		for _, n := range s.nodes {
			s.revive(n)
		}
	}
	l.becomeUp()
}

// isAstray reports whether one member has answered at another's name, whose address has passed to it.
// Such a link would stay healthy, and the named member's shards would be turned away on it for good.
func (l *link) isAstray(routes *api.Routes) bool {
	return l.member != l.node.addr && slices.Contains(routes.Nodes, l.member) && slices.Contains(routes.Nodes, l.node.addr)
}

func (l *link) becomeUp() {
	s, n := l.s, l.node
	if l.state != up {
		l.enter(up, nil)
	}
	l.prevail()
	n.failures = 0
	n.endDetour()
	s.timers.set(&l.check, s.world.Now()+pingAfter)
	s.resumeAll()
}

func (l *link) becomeSuspect(now time.Duration, why error) {
	s := l.s
	l.enter(suspect, why)
	l.sendProbe()
	s.timers.set(&l.check, now+pingAfter)
	// A node that is only slow would be no quicker by another way, so it gets time for the ping.
	if l.resending() {
		l.node.seekDetourNow()
	} else {
		l.node.seekDetour(pingAfter)
	}
	for _, n := range s.nodes {
		if n.via == l {
			n.seekAnyWay()
			s.dial(n)
		}
	}
	for _, sh := range s.activeShards() {
		sh.eachQueue(func(q *writeQueue) {
			if q.stuck() { // l was their detour, and a better way was found while it was still up.
				q.redirect()
			}
		})
	}
	s.eachTask(task.redirect)
	s.keepSpares()
	s.widen()
}

// onCheck runs when the link's timer fires.
func (l *link) onCheck() {
	s, now := l.s, l.s.world.Now()
	if l.waiting() && now > l.check.at+lateCheck && l.excuses < maxExcuses {
		l.excuses++
		s.timers.set(&l.check, now+pingAfter/2)
		return
	}
	if l.state != dialling && s.world.LastByte != nil {
		l.silentSince = max(l.silentSince, s.world.LastByte(l.id))
	}
	silence := now - l.silentSince
	switch l.state {
	case dialling:
		s.replace(l, s.whyUnanswered(l.node))
	case starting:
		l.checkStarting(now, silence)
	case up:
		l.checkUp(now, silence)
	case suspect:
		l.checkSuspect(now, silence)
	}
}

func (l *link) checkStarting(now, silence time.Duration) {
	if l.waiting() && silence >= dropAfter {
		l.s.fail(l, errSilent)
		return
	}
	if l.shouldLeaveUnready(now) {
		l.s.retriedAt = now
		l.s.hangUp(l, errUnused)
		l.s.resumeAll()
		return
	}
	l.sendProbe()
	l.s.timers.set(&l.check, now+probeStarting)
}

func (l *link) checkUp(now, silence time.Duration) {
	s := l.s
	unused := l.awaited == 0 && l.subscriptions == 0
	switch {
	case l.waiting() && silence >= pingAfter:
		l.becomeSuspect(now, errSilent)
	case l.losing(now):
		l.becomeSuspect(now, errLosing)
	case unused && l.superfluous(now):
		s.hangUp(l, errUnused)
	default:
		l.retryDirectLinks()
		l.probeIfDue(now)
	}
}

func (l *link) superfluous(now time.Duration) bool {
	s := l.s
	if l.node.isSide() {
		return now-s.side.usedAt >= sideKept
	}
	// It was a seed under another name, or has left the cluster.
	return !slices.Contains(s.dialable(), l.node) && s.healthyLinks() >= minLinks
}

// checkSuspect keeps a link for longer if work waits on it: its node may only be slow or frozen,
// and sending everything again would add to its load. But TCP doubles its wait each time that
// it resends, and a new connection is through sooner once the network has healed.
func (l *link) checkSuspect(now, silence time.Duration) {
	switch {
	case l.losing(now):
		l.s.replace(l, errLosing)
	case silence < pingAfter: // Part of a large answer has come.
		l.becomeUp()
	case l.kept || silence >= longestSilence || (silence >= dropAfter && !l.needed()):
		l.s.replace(l, errSilent)
	case silence >= retryAllSilent && now >= l.s.retriedAt+retryAllSilent && l.s.healthyLinks() == 0:
		// A proxy may have lost the other half of every link. One new link is enough to find
		// that out and to forward for the rest, and is little to ask of a cluster that is only slow.
		l.s.retriedAt = now
		l.s.replace(l, errSilent)
	default:
		l.s.timers.set(&l.check, now+pingAfter)
	}
}

func (l *link) probeIfDue(now time.Duration) {
	interval := probeSeldom
	switch {
	case l.subscriptions > 0 || l.carriesWant():
		interval = probeSubscribed
	case l.informant:
		interval = probeIdle
	}
	next := l.proven + interval
	if l.s.confined() { // Only a pong says whether the node is cut off, however many other answers come.
		next = min(next, l.probe.sent+probeSubscribed)
		interval = probeSubscribed
	}
	if l.hasCrowd = l.hasCrowd && l.subscriptions > 0; l.hasCrowd {
		next, interval = min(next, l.silentSince+probeCrowded), probeCrowded
	}
	if l.lagging(now) || now >= next || l.rankIsOutdated() {
		l.sendProbe()
		next = now + interval
	}
	if l.waiting() {
		next = min(next, l.silentSince+pingAfter)
	}
	if l.awaited > 0 && !l.lagging(now) {
		next = min(next, l.lagsAt())
	}
	l.s.timers.set(&l.check, next)
}
