package session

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

// WhenUncongested calls answer once a large answer to r may be made. It answers r as busy instead if too many wait, and does neither if the session closes.
func (s *Session) WhenUncongested(r *api.Request, answer func()) {
	if s.closed {
		return
	}
	if len(s.waiting) == 0 && s.hasRoomForSnapshot() {
		answer()
		return
	}
	set := s.set
	read := waitingRead{answer, r.SizeVT() + waitingReadOverhead}
	admitted := len(s.waiting) < maxWaitingReads && set.waitingReads.Take(s.tenant, read.bytes, maxWaitingReadBytes)
	if !admitted {
		s.Fail(r, api.Code_BUSY, tooManyWaiting)
		return
	}
	s.waiting = append(s.waiting, read)
	s.listAsCongested()
}

func (s *Session) listAsCongested() {
	if !s.listedAsCongested {
		s.listedAsCongested = true
		s.set.congested = append(s.set.congested, s)
	}
}

// nextWaiting removes the session's oldest waiting read.
func (s *Session) nextWaiting() waitingRead {
	read := s.waiting[0]
	s.waiting[0], s.waiting = waitingRead{}, s.waiting[1:]
	s.set.waitingReads.Add(s.tenant, -read.bytes)
	return read
}

// answerWaitingReads answers the reads whose connections have room again.
func (set *Set) answerWaitingReads(now time.Duration) {
	if len(set.congested) == 0 || now < set.congestionCheckAt {
		return
	}
	set.congestionCheckAt = now + timing.CongestionCheck
	// The first goes last next time, or it could use up all the room of its token's other sessions.
	set.congested = append(set.congested[1:], set.congested[0])
	for _, s := range set.congested {
		for len(s.waiting) > 0 && s.hasRoomForSnapshot() {
			s.nextWaiting().answer()
		}
	}
	for _, s := range set.congested { // Pages come second, so that a small look-up never waits for them.
		for s.sendPage() {
		}
	}
	set.congested = slices.DeleteFunc(set.congested, func(s *Session) bool {
		s.listedAsCongested = len(s.waiting)+len(s.transfers.queue) > 0
		return !s.listedAsCongested
	})
}
