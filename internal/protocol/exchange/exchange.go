// Package exchange makes batches grow when packets or CPU are scarce.
//
// Each client sends little, so as a rule every request, answer and delivery is a packet of its
// own, and draws a TCP acknowledgement. A node that gets more packets than its network or its
// CPUs can take would queue them until replication starves. So a node has a spacing, T, which is 0
// while nothing queues (spacing.go). While it is above 0, each client and the node take turns:
//
//	client   holds what falls due ...... | requests |  holds ............... | requests |
//	node                                        \ commits | answers, deliveries |    \
//	                                     |<--------------- T --------------->|
//
// The client sends one packet in each T, and waits for an answer before it sends the next
// (clientcore/gate.go). The node holds its answers until it has all of that packet's, and
// sends them with the deliveries that have gathered (link.go). It holds nothing for over 2T.
// A link with few requests has a shorter T (density.go).
// A relayed client's answers that miss their exchange share one packet in each T.
//
// To everything else, a held message is one that the network has delayed. So nothing here is needed for safety.
package exchange

import (
	"container/heap"
	"time"
)

// A Schedule releases what one thread's links hold. The zero Schedule has a spacing of 0.
type Schedule struct {
	spacing time.Duration
	// touched has the links that have had a request or a response since the last Flush.
	touched []*Link
	holding byDue
	// flushes counts the calls of Flush, and packets the links that had requests between two.
	flushes uint64
	packets int
	// flushedAt is the time of the last.
	flushedAt time.Duration
}

// SetSpacing sets T. Each change is a message to every client, so it should move in steps.
func (s *Schedule) SetSpacing(spacing time.Duration) { s.spacing = spacing }

// AddPackets counts some that came on none of its links.
func (s *Schedule) AddPackets(count int) { s.packets += count }

// TakePackets returns about how many packets clients have sent since it was last called.
func (s *Schedule) TakePackets() int {
	packets := s.packets
	s.packets = 0
	return packets
}

// Flush releases what is due. It must follow a turn's last response, and returns when more will be due, or 0.
func (s *Schedule) Flush(now time.Duration) (next time.Duration) {
	s.flushes, s.flushedAt = s.flushes+1, now
	for _, l := range s.touched {
		l.touched = false
		l.plan(now)
	}
	clear(s.touched)
	s.touched = s.touched[:0]
	for len(s.holding) > 0 {
		l := s.holding[0].link
		if l.due > now && s.spacing > 0 {
			return l.due
		}
		l.release(now)
	}
	return 0
}

// byDue is a heap of the links that wait for a time, the earliest first. It has copies
// of their times, since each look at a link would wait for memory.
type byDue []dueLink

type dueLink struct {
	due  time.Duration
	link *Link
}

func (h *byDue) set(l *Link, due time.Duration) {
	if l.due == due {
		return
	}
	if l.due == 0 {
		l.index = len(*h)
		*h = append(*h, dueLink{link: l})
	}
	l.due, (*h)[l.index].due = due, due
	heap.Fix(h, l.index)
}

func (h *byDue) remove(l *Link) {
	if l.due != 0 {
		heap.Remove(h, l.index)
		l.due = 0
	}
}

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due < h[j].due }

func (h byDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].link.index, h[j].link.index = i, j
}

// Push is never called, since it would allocate.
func (h *byDue) Push(any) { panic("exchange: links join the heap by set") }

func (h *byDue) Pop() any {
	last := len(*h) - 1
	(*h)[last] = dueLink{}
	*h = (*h)[:last]
	return nil
}
