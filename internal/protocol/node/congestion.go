package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A small request can have a large answer, and a connection with too much unsent is
// closed. So while a connection is congested, or its token has much unread, its look-ups and
// watch snapshots wait here as requests, and each is answered when there is room for it.

const (
	// maxWaitingReads bounds those of one session, and maxWaitingReadBytes those of
	// the node, which tokens share. Beyond either, the answer is BUSY.
	maxWaitingReads     = 1024
	maxWaitingReadBytes = 64 << 20
	waitingReadOverhead = 512

	tooManyWaiting = "too many answers are waiting for this connection"
)

type waitingRead struct {
	answer func()
	bytes  int
}

// whenFreshAndUncongested is whenFresh for a read whose answer may be large. The
// wait for the connection comes second, because many reads are found fresh at once.
func (s *shard) whenFreshAndUncongested(session *Session, r *api.Request, maxStalenessUs uint64, read func()) {
	s.whenFresh(session, r, maxStalenessUs, func() {
		epoch := s.Epoch()
		session.whenUncongested(r, func() {
			if s.Epoch() == epoch {
				read()
			} else {
				s.handle(session, r) // This node may no longer have the shard's state.
			}
		})
	})
}

func (s *Session) whenUncongested(r *api.Request, answer func()) {
	if s.closed {
		return
	}
	if len(s.waiting) == 0 && s.hasRoomForSnapshot() {
		answer()
		return
	}
	n, read := s.node, waitingRead{answer, r.SizeVT() + waitingReadOverhead}
	admitted := len(s.waiting) < maxWaitingReads && n.waitingReads.Take(s.tenant, read.bytes, maxWaitingReadBytes)
	if !admitted {
		s.fail(r, api.Code_BUSY, tooManyWaiting)
		return
	}
	s.waiting = append(s.waiting, read)
	s.listAsCongested()
}

func (s *Session) listAsCongested() {
	if !s.listedAsCongested {
		s.listedAsCongested = true
		s.node.congested = append(s.node.congested, s)
	}
}

// nextWaiting removes the session's oldest waiting read.
func (s *Session) nextWaiting() waitingRead {
	read := s.waiting[0]
	s.waiting[0], s.waiting = waitingRead{}, s.waiting[1:]
	s.node.waitingReads.Add(s.tenant, -read.bytes)
	return read
}

// answerWaitingReads answers the reads whose connections have room again.
func (n *Node) answerWaitingReads(now time.Duration) {
	if len(n.congested) == 0 || now < n.congestionCheckAt {
		return
	}
	n.congestionCheckAt = now + timing.CongestionCheck
	// The first goes last next time, or it could use up all the room of its token's other sessions.
	n.congested = append(n.congested[1:], n.congested[0])
	for _, s := range n.congested {
		for len(s.waiting) > 0 && s.hasRoomForSnapshot() {
			s.nextWaiting().answer()
		}
	}
	for _, s := range n.congested { // Pages come second, so that a small look-up never waits for them.
		for s.sendPage() {
		}
	}
	n.congested = slices.DeleteFunc(n.congested, func(s *Session) bool {
		s.listedAsCongested = len(s.waiting)+len(s.transfers.queue) > 0
		return !s.listedAsCongested
	})
}
