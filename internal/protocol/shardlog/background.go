package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node that is back has hundreds of shards to catch up on, and then to repair. No append waits
// for either, unless the node is the shard's writer. Asked for all at once, their records would fill
// its link and starve the replication that it has just rejoined. So they go at a pace that yields.

// leastCatchingUp shards may always fetch at once. Until one is ready, its writer can't hand it back.
const leastCatchingUp = 4

type background struct {
	pace flow.Background
	// fetching counts the followers that are catching up, and waiting has the others, the next first.
	fetching int
	waiting  []*Shard
}

// backgroundPage returns the most that one fetch in the background may ask for.
func (l *Log) backgroundPage() int {
	const leastPage = 16 << 10
	return min(max(l.background.pace.Window(), leastPage), history.PageBytes)
}

// repairPace implements history.Config.RepairPace.
func (l *Log) repairPace() (pageBytes, bytesPerSecond int) {
	return l.backgroundPage(), l.background.pace.Rate()
}

func (l *Log) hasBackgroundRoom() bool {
	return l.background.fetching < max(l.background.pace.Window()/l.backgroundPage(), leastCatchingUp)
}

// mayFetch reports whether the shard may take its next step in catching up. If not, it does in its turn.
func (s *Shard) mayFetch() bool {
	b := &s.log.background
	if s.writer != nil || s.log.hasBackgroundRoom() {
		return true
	}
	if !s.awaitsBackground {
		s.awaitsBackground, b.waiting = true, append(b.waiting, s)
	}
	return false
}

// suspendToFetch is suspend for a step that may fetch from a peer.
func (s *Shard) suspendToFetch() (resume func(step func())) {
	l, goOn := s.log, s.suspend()
	l.background.fetching++
	return func(step func()) {
		l.background.fetching--
		goOn(step) // The shard keeps its turn, so that each is soon ready.
		l.resumeBackground()
	}
}

func (l *Log) resumeBackground() {
	for b := &l.background; len(b.waiting) > 0 && l.hasBackgroundRoom(); {
		s := b.waiting[0]
		b.waiting, s.awaitsBackground = b.waiting[1:], false
		s.catchUp()
	}
}

func (l *Log) tickBackground(step time.Duration) {
	b := &l.background
	b.pace.Tick(step, l.networkDelay(), b.fetching > 0 || l.History.Repairing())
	l.resumeBackground()
}

// networkDelay returns how long replication waits for the network. A node that is short of CPU is
// late too, but fewer bytes would hardly help it, and repair has a rate of its own for that.
func (l *Log) networkDelay() time.Duration {
	switch view := l.detector.View(); {
	case view.Any(func(m *health.Member) bool { return m.Reachable && m.Said.Busy && m.Fault == health.None }):
		return 0
	case view.Any(func(m *health.Member) bool { return m.Reachable && m.Said.Rationing }):
		return timing.RationAtDelay
	}
	return l.detector.Queueing().Longest
}
