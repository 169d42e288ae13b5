package session

import (
	"time"

	"github.com/harborline/tideline/api"
)

// A node that is overloaded reads its connections slowly. Every write sent to it
// then queues in the socket, and a renewal sent later would wait behind them all,
// until the lease was lost. So when a ping is held up like that, the session limits
// the writes in flight to that node. The rest wait here, where renewals pass them,
// and where one that runs out of time is known to be refused.
//
// A node that answers BUSY is spared in the same way. If each shard only backed off
// by itself, their retries together could be many times the load that it refused.
const (
	minLimit = 4
	maxLimit = 1 << 20 // In effect no limit.
)

// A nodePace is how fast a node is sent writes. It outlasts the node's links.
type nodePace struct {
	limit int // on writes in flight
	// credit is what slow answers have earned towards the next step of the limit.
	credit int
	// refused counts refusals less acknowledgements, and sets the length of the pause.
	// So the pause grows until at least half of what is sent is taken.
	refused int
	pause   timer
}

// A linkPace is a link's share of that.
type linkPace struct {
	writes int // in flight
	line   line
	served int // how many writes have been sent from the line
}

func (l *link) full() bool { return l.writes >= l.node.limit || l.node.pause.armed }

func (l *link) halveLimit() { l.node.limit = max(min(l.node.limit, l.writes)/2, minLimit) }

// slowDown halves the limit if the link's probe is being held up.
func (l *link) slowDown(now time.Duration) {
	if l.probeHeldUp(now) {
		l.halveLimit()
	}
}

func (l *link) probeHeldUp(now time.Duration) bool {
	return l.probe.link != nil && now-l.probe.sent >= slowAnswer
}

// forgetOutage lifts the limit of a node that is heard again and writes no shard.
// It was away and not overloaded, and its shards will come back all at once.
func (n *node) forgetOutage() {
	if n.writerOf == 0 {
		n.limit = maxLimit
	}
}

// onBusy pauses all writes to the node, for one that it has refused.
func (l *link) onBusy() {
	n := l.node
	n.refused = min(n.refused+1, int(busyMax/busyStep))
	if !n.pause.armed {
		l.halveLimit()
		l.s.backOff(&n.pause, api.Code_BUSY, n.refused)
	}
}

func (n *node) endPause() {
	if n.link != nil {
		n.link.serveLine()
	}
}

func (l *link) onStored(w *write) {
	// A quarter more, so that a long pause ends soon after the overload does.
	l.node.refused = max(l.node.refused-1-l.node.refused/4, 0)
	l.speedUp(&w.attempt)
	if l.silentSince-w.sent >= slowAnswer && !l.probeHeldUp(l.silentSince) {
		l.node.creepUp()
	}
}

// creepUp raises the limit for a slow answer, by about minLimit in a round trip. Other
// clients can keep a node slow for a whole overload. If only prompt answers counted, one
// whose limit had been halved would stay there, while the others took its share.
func (n *node) creepUp() {
	n.credit += minLimit
	if n.credit >= n.limit {
		n.credit, n.limit = min(n.credit-n.limit, minLimit), min(n.limit+1, maxLimit)
	}
}

// speedUp raises the limit for a prompt answer. When writes are prompt, that doubles
// it every round trip. When only pings are, the queue is not in the socket.
func (l *link) speedUp(a *attempt) {
	if n := l.node; n.limit < maxLimit && l.silentSince-a.sent < slowAnswer {
		if a == &l.probe {
			n.limit += n.limit / 4
		} else {
			n.limit++
		}
	}
}
