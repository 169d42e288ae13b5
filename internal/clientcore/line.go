package clientcore

import "container/heap"

// A node that is short of room gives it to the writes that have waited longest. If the shards
// took turns instead, the busiest would get no more than any other, and bear the whole backlog.
//
// But a token's gRPC callers share a session, and one who floods a shard must not make the other
// shards wait for all of that. So one write in lotteryEvery is from a shard drawn at random.
const lotteryEvery = 8

// A line is a heap of the shards that wait for room at a node, with the oldest write first.
type line []*writeQueue

// A standing is where a shard stands in line.
type standing struct {
	waitsAt  *node // nil if it is in no line
	position int
	order    uint64 // of the write at its cursor when it last joined
}

// join puts a shard in line, or moves it to the place of the write at its cursor.
func (n *node) join(q *writeQueue) {
	if q.waitsAt != n {
		q.leaveLine()
		q.waitsAt = n
		heap.Push(&n.line, q)
	}
	q.order = q.cursor.order
	heap.Fix(&n.line, q.position)
}

func (q *writeQueue) leaveLine() {
	if q.waitsAt != nil {
		heap.Remove(&q.waitsAt.line, q.position)
		q.waitsAt = nil
	}
}

// serveLine gives what room there is to the shards in line, and asks for more if that isn't enough.
func (n *node) serveLine() {
	for len(n.line) > 0 && n.way() != nil {
		q := n.nextInLine()
		if !q.canSend() || q.shard.writer() != n {
			q.leaveLine()
			continue
		}
		now := n.s.world.Now()
		if q.cursor.tooLate(now) {
			q.cursor.giveUpEarly(now)
			continue
		}
		if n.shouldShed(q.cursor, now) {
			n.shed(q.cursor)
			continue
		}
		if !n.hasRoomFor(q.cursor) {
			n.askForRoom(q.cursor, n.way())
			return
		}
		q.leaveLine()
		n.served++
		q.sendNext(n.way())
		if q.canSend() {
			n.join(q)
		}
	}
}

// nextInLine keeps to a shard that it has drawn, so that credit goes to the write that it was asked for.
func (n *node) nextInLine() *writeQueue {
	if (n.served+1)%lotteryEvery == 0 {
		if n.drawn == nil || n.drawn.waitsAt != n || n.drawnAt != n.served {
			n.drawn, n.drawnAt = n.line[n.s.world.Rand.IntN(len(n.line))], n.served
		}
		return n.drawn
	}
	return n.line[0]
}

// cost returns that of the writes in line, but stops counting at most.
func (h line) cost(most int) (cost int) {
	for _, q := range h {
		for w := q.cursor; w != nil; w = w.next {
			if cost += w.cost(); cost >= most {
				return most
			}
		}
	}
	return cost
}

func (h line) Len() int           { return len(h) }
func (h line) Less(i, j int) bool { return h[i].order < h[j].order }

func (h line) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i, j
}

func (h *line) Push(x any) {
	q := x.(*writeQueue)
	q.position, *h = len(*h), append(*h, q)
}

func (h *line) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	*h = (*h)[:last]
	return q
}
