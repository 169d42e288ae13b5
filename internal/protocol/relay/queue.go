package relay

import (
	"slices"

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
	// count is how many messages there are.
	count int
	// spare is the last line that became empty, kept for its memory.
	spare *line
}

// keptMessages is the most that a spare line keeps room for.
const keptMessages = 1024

type line struct {
	// messages has those from next on, which weigh weight.
	messages     []peer.Forwarded
	next, weight int
	// saved is what it may still send.
	saved int
}

func (l *line) head() *peer.Forwarded { return &l.messages[l.next] }

func (q *queue) push(m peer.Forwarded) {
	l := q.byTenant[m.Tenant]
	if l == nil {
		if q.byTenant == nil {
			q.byTenant = map[access.Tenant]*line{}
		}
		if l, q.spare = q.spare, nil; l == nil {
			l = new(line)
		}
		q.turns, q.byTenant[m.Tenant] = append(q.turns, l), l
	}
	if len(l.messages) == cap(l.messages) && l.next > len(l.messages)/2 {
		l.messages, l.next = slices.Delete(l.messages, 0, l.next), 0
	}
	l.messages = append(l.messages, m)
	l.weight += m.Weight()
	q.count++
}

// pop takes the message whose turn it is. The queue must not be empty.
func (q *queue) pop() peer.Forwarded {
	l := q.turns[0]
	for len(q.turns) > 1 && l.saved < l.head().Weight() {
		l.saved += turnBytes
		q.turns = append(q.turns[1:], l)
		l = q.turns[0]
	}
	return q.popFrom(0)
}

// shortLine returns the place in turns of the first line that weighs at most so much, or -1.
func (q *queue) shortLine(weight int) int {
	return slices.IndexFunc(q.turns, func(l *line) bool { return l.weight <= weight })
}

func (q *queue) popFrom(place int) peer.Forwarded {
	l := q.turns[place]
	m := *l.head()
	*l.head() = peer.Forwarded{}
	l.next++
	l.weight -= m.Weight()
	l.saved = max(l.saved-m.Weight(), 0)
	if q.count--; l.next < len(l.messages) {
		return m
	}
	q.turns = slices.Delete(q.turns, place, place+1)
	delete(q.byTenant, m.Tenant)
	if cap(l.messages) <= keptMessages {
		*l, q.spare = line{messages: l.messages[:0]}, l
	}
	return m
}
