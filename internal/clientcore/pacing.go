package clientcore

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

// A pace is how fast a node is sent writes, by whatever way.
type pace struct {
	writes int // in flight
	limit  int // on those
	// credit is what slow answers have earned towards the next step of the limit.
	credit int
	// refused counts refusals less acknowledgements, and sets the length of the pause.
	// So the pause grows until at least half of what is sent is taken.
	refused int
	pause   timer

	line   line
	served int // how many writes have been sent from the line
}

func (p *pace) full() bool { return p.writes >= p.limit || p.pause.armed }

func (p *pace) halveLimit() { p.limit = max(min(p.limit, p.writes)/2, minLimit) }

// slowDown halves the limits of the nodes that l leads to, if its probe is being held up.
func (l *link) slowDown(now time.Duration) {
	if !l.joined() || !l.probeHeldUp(now) {
		return
	}
	for _, n := range l.s.nodes {
		if n.way() == l {
			n.halveLimit()
		}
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
func (n *node) onBusy() {
	n.refused = min(n.refused+1, int(busyMax/busyStep))
	if !n.pause.armed {
		n.halveLimit()
		n.s.backOff(&n.pause, api.Code_BUSY, n.refused)
	}
}

// onStored takes the acknowledgement of a write that was sent on l. While answers
// are prompt, the limit doubles every round trip.
func (n *node) onStored(l *link, sent time.Duration) {
	// A quarter more, so that a long pause ends soon after the overload does.
	n.refused = max(n.refused-1-n.refused/4, 0)
	switch now := l.silentSince; {
	case now-sent < slowAnswer:
		n.limit = min(n.limit+1, maxLimit)
	case !l.probeHeldUp(now):
		n.creepUp()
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

// onPong raises the limit if the ping was prompt, since the queue is then not in the socket.
func (l *link) onPong() {
	if n := l.node; l.silentSince-l.probe.sent < slowAnswer {
		n.limit = min(n.limit+n.limit/4, maxLimit)
	}
}

// overlookStuckWrites is for a node whose limit is filled by writes that a dead shard will never
// answer, while its other shards wait in line. Something sent after them has been answered, so
// they are not in the socket. They stop counting, and their shard is sent no more until they end.
func (l *link) overlookStuckWrites(now time.Duration) {
	for _, n := range l.s.nodes {
		if len(n.line) == 0 || n.way() != l {
			continue
		}
		for _, sh := range l.s.activeShards() {
			sh.eachQueue(func(q *writeQueue) {
				if w := q.head; w != nil && w.link == l && w.node == n && w.sent < l.proven && now-max(w.sent, sh.storedAt) >= stallAfter {
					q.uncount()
				}
			})
		}
		n.serveLine()
	}
}

func (q *writeQueue) uncount() {
	for w := q.head; w != nil && w.tried; w = w.next {
		w.uncount()
	}
}

func (w *write) uncount() {
	if w.counted {
		w.counted = false
		w.node.writes--
	}
}

// overlooked reports whether w is in flight, and no longer counts towards its node's limit.
func (w *write) overlooked() bool { return w.link != nil && !w.counted }
