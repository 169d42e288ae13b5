package session

import "container/heap"

// A link that is paced gives its room to the writes that have waited longest. If the shards
// took turns instead, the busiest would get no more than any other, and bear the whole backlog.
//
// But a gateway's callers share a session, and one who floods a shard must not make the other
// shards wait for all of that. So one write in lotteryEvery is from a shard drawn at random.
const lotteryEvery = 8

// A line is a heap of the shards that wait for room on a link, with the oldest write first.
type line []*writeQueue

// A place is where a shard stands in line.
type place struct {
	waitsAt *link // nil if it is in no line
	index   int
	order   uint64 // of the write at its cursor when it last joined
}

// join puts a shard in line, or moves it to the place of the write at its cursor.
func (l *link) join(q *writeQueue) {
	if q.waitsAt != l {
		q.leaveLine()
		q.waitsAt = l
		heap.Push(&l.line, q)
	}
	q.order = q.cursor.order
	heap.Fix(&l.line, q.index)
}

func (q *writeQueue) leaveLine() {
	if q.waitsAt != nil {
		heap.Remove(&q.waitsAt.line, q.index)
		q.waitsAt = nil
	}
}

// serveLine gives what room there is to the shards in line.
func (l *link) serveLine() {
	for len(l.line) > 0 && !l.full() && l.node.link == l {
		q := l.nextInLine()
		q.leaveLine()
		if !q.canSend() || q.shard.writer() != l.node {
			continue
		}
		l.served++
		q.sendNext(l)
		if q.canSend() {
			l.join(q)
		}
	}
}

func (l *link) nextInLine() *writeQueue {
	if (l.served+1)%lotteryEvery == 0 {
		return l.line[l.s.world.Rand.IntN(len(l.line))]
	}
	return l.line[0]
}

func (h line) Len() int           { return len(h) }
func (h line) Less(i, j int) bool { return h[i].order < h[j].order }

func (h line) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *line) Push(x any) {
	q := x.(*writeQueue)
	q.index, *h = len(*h), append(*h, q)
}

func (h *line) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	*h = (*h)[:last]
	return q
}
