package relay

import (
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// turnBytes is what a line may send in each turn. It saves up for a larger message, since turns of
// one message each would leave a tenant of small requests a few in each window of another's large ones.
const turnBytes = 4 << 10

// A queue has the messages that wait for room in a channel's window. Each tenant
// has a line of its own, and the lines take turns. In one line, a tenant with a hundred
// windows queued would keep everyone else's renewals waiting for as many round trips.
// A stream is of one tenant, so its messages stay in order. The zero queue is empty.
type queue struct {
	// turns has the lines that aren't empty, the next to be served first.
	turns    []*line
	byTenant map[access.Tenant]*line
}

type line struct {
	messages []peer.Forwarded
	// saved is what it may still send.
	saved int
}

func (q *queue) empty() bool { return len(q.turns) == 0 }

func (q *queue) push(m peer.Forwarded) {
	l := q.byTenant[m.Tenant]
	if l == nil {
		if q.byTenant == nil {
			q.byTenant = map[access.Tenant]*line{}
		}
		l = new(line)
		q.turns, q.byTenant[m.Tenant] = append(q.turns, l), l
	}
	l.messages = append(l.messages, m)
}

// pop takes the message whose turn it is. The queue must not be empty.
func (q *queue) pop() peer.Forwarded {
	l := q.turns[0]
	for len(q.turns) > 1 && l.saved < l.messages[0].Weight() {
		l.saved += turnBytes
		q.turns = append(q.turns[1:], l)
		l = q.turns[0]
	}
	m := l.messages[0]
	l.saved = max(l.saved-m.Weight(), 0)
	l.messages[0], l.messages = peer.Forwarded{}, l.messages[1:]
	if len(l.messages) == 0 {
		q.turns = q.turns[1:]
		delete(q.byTenant, m.Tenant)
	}
	return m
}
