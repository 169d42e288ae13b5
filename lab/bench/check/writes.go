package check

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// maxRefusals bounds the refusals kept. Without one, an entry that was refused
// is still caught, but as one that nobody sent.
const maxRefusals = 1 << 20

// attempts are the writes of one content that got no acknowledgement.
type attempts struct {
	// unknown counts those that may each still explain one entry.
	unknown int
	refused bool
	sent    time.Duration // Of the earliest.
}

func (c *Checker) onWrite(r *history.Record) {
	s := c.shard(r.Shard)
	c.checkDeadline(r, r.Sent)
	if r.Kind != history.Event {
		c.onRegistryWrite(s, r)
	}
	if r.Outcome != history.Acked {
		c.rememberUnanswered(r)
		return
	}
	c.quorum.add(r)

	acked := writer{r.Node, r.Boot}
	if first, ok := s.epochs[r.Epoch]; !ok {
		s.epochs[r.Epoch] = acked
	} else if first != acked {
		c.found("P2b", "shard %d epoch %d has two writers: node %x boot %x, and at offset %d node %x boot %x",
			s.id, r.Epoch, first.node, first.boot, r.Offset, r.Node, r.Boot)
	}

	e := c.merge(s, r)
	if e == nil {
		return
	}
	if e.claimed() {
		c.found("P1b", "shard %d offset %d was acked for two writes, sent at %v and %v", s.id, r.Offset, e.sent, r.Sent)
		return
	}
	e.sent, e.lagMicros = r.Sent, uint32((r.Sent - r.Due).Microseconds())
}

func (c *Checker) rememberUnanswered(r *history.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.unanswered[contentOf(r)]
	if a == nil {
		if r.Outcome != history.Unknown && len(c.unanswered) >= maxRefusals {
			return
		}
		a = &attempts{sent: r.Sent}
		c.unanswered[contentOf(r)] = a
	}
	a.sent = min(a.sent, r.Sent)
	if r.Outcome == history.Unknown {
		a.unknown++
	} else {
		a.refused = true
	}
}

// spendAttempt returns the attempts at some content, and then counts one fewer of them as unknown.
func (c *Checker) spendAttempt(of content) (before attempts, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.unanswered[of]
	if a == nil {
		return attempts{}, false
	}
	before, a.unknown = *a, max(a.unknown-1, 0)
	return before, true
}

// claim finds the write behind an entry that no acknowledgement explains.
func (c *Checker) claim(s *shard, offset uint64, e *entry) {
	switch a, known := c.spendAttempt(e.content); {
	case a.unknown > 0:
		e.sent = a.sent
	case a.refused:
		c.found("P1d", "shard %d offset %d: %v, sent at %v, was refused", s.id, offset, e.content, a.sent)
	case known:
		c.found("P1d", "shard %d offset %d: %v, sent at %v with unknown outcome, is there twice", s.id, offset, e.content, a.sent)
	default:
		c.found("P1d", "shard %d offset %d: %v of epoch %d, seen at %v, was never sent, or was acked at another position",
			s.id, offset, e.content, e.epoch, e.seen)
	}
}

func (c *Checker) checkDeadline(r *history.Record, began time.Duration) {
	timeout := cmp.Or(r.Timeout, c.config.Timeout)
	if r.Got-began > timeout+deadlineSlack {
		c.found("P4e", "a request to shard %d, sent at %v with %v to run, ended only at %v, with %s",
			r.Shard, began, timeout, r.Got, cmp.Or(r.Text, "an answer"))
	}
}

// quorumSlot is the grain of a quorumLog.
const quorumSlot = 10 * time.Millisecond

// A quorumLog tests that nothing is both sent and acked while no two nodes can
// talk. An outage is known only when it is over, so for each slot of time the
// log keeps the request sent in it that was acked first.
type quorumLog struct {
	quickest map[uint64][]exchange // By the writer, if the answer names it, and by slot.
	outages  []outage
}

type exchange struct {
	period
	shard uint32
}

type outage struct {
	node uint64 // 0 for every node.
	name string
	period
}

func (q *quorumLog) add(r *history.Record) {
	slots, slot := q.quickest[r.Node], int(max(0, r.Sent)/quorumSlot)
	if slot >= len(slots) {
		slots = append(slots, make([]exchange, slot+1-len(slots))...)
		q.quickest[r.Node] = slots
	}
	if slots[slot].to == 0 || r.Got < slots[slot].to {
		slots[slot] = exchange{period{r.Sent, r.Got}, r.Shard}
	}
}

func (c *Checker) checkQuorum() {
	for _, o := range c.quorum.outages {
		for node, slots := range c.quorum.quickest {
			if o.node != 0 && o.node != node {
				continue
			}
			for _, x := range slots {
				if x.to != 0 && c.before(o.from, x.from) && c.before(x.to, o.to) {
					c.found("P4d", "a write or renewal to shard %d was sent at %v and acked at %v, but %s was alone from %v to %v",
						x.shard, x.from, x.to, o.name, o.from, o.to)
				}
			}
		}
	}
}
