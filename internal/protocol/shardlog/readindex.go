package shardlog

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file is the read index, as in Raft.
//
// A writer can be deposed without knowing. To answer a renewal or a read it
// probes its followers: if one confirms that the epoch is unsealed, and the
// writer's own copy still is, then no later epoch existed when the probe was
// sent. A follower gets the same assurance by probing the writer. Nothing is
// written to disk, and one envelope carries the probes of every shard.

// followerReadIndexSweeps is the number of sweeps between the probes of a follower that nobody reads from.
const followerReadIndexSweeps = int(timing.FollowerReadIndexGap / timing.Sweep)

type freshness struct {
	// at is a time by which every write acknowledged anywhere is applied here, or 0.
	at time.Duration
	// movedAt is when at last moved.
	movedAt time.Duration
	// claim is what at will be once the state has come far enough.
	claim   claim
	waiters []waiter
}

// A probePace says when the node's next probes may go.
type probePace struct {
	lastAt time.Duration
	// served is how many requests waited for the last, and waiting how many wait for the next.
	served, waiting int
	hurried         bool
}

// HurryReadIndex is for a read, whose caller is waiting. On a quiet node it would share its probe with nothing,
// so it skips timing.ReadIndexGap, which would hold a caller who reads in a loop to 500 reads a second.
func (s *Shard) HurryReadIndex() { s.log.probes.hurried = true }

func (p *probePace) skipsGap() bool { return p.hurried && p.served <= 1 && p.waiting <= 1 }

type claim struct {
	at      time.Duration
	applied record.Offset
}

type waiter struct {
	since time.Duration
	done  func(ok bool)
}

// Staleness returns an upper bound on how old the shard's state here is: for
// ever, until the first confirmation.
func (s *Shard) Staleness() time.Duration {
	if s.freshness.at == 0 {
		return math.MaxInt64
	}
	return host.Padded(s.log.Now() - s.freshness.at)
}

// SinceConfirmation returns how long ago another replica's confirmation of the epoch last
// arrived. Unlike Staleness, it doesn't grow with the time that probes spend on their way.
func (s *Shard) SinceConfirmation() time.Duration {
	if s.freshness.at == 0 {
		return math.MaxInt64
	}
	return s.log.Now() - s.freshness.movedAt
}

// AwaitReadIndex calls done(true) once the state has everything that was acknowledged
// before now and, on the writer, the epoch is known to have been open since. It
// calls done(false) if that takes too long or the epoch changes. The shard must be Ready.
func (s *Shard) AwaitReadIndex(done func(ok bool)) {
	s.freshness.waiters = append(s.freshness.waiters, waiter{s.log.Now(), done})
	s.log.probes.waiting++
	s.log.asking.add(s)
}

// RequestReadIndex asks for a confirmation now, rather than at the next sweep.
func (s *Shard) RequestReadIndex() { s.log.asking.add(s) }

// sendProbes returns when it wants to be called again, or 0.
func (l *Log) sendProbes() time.Duration {
	if len(l.asking.shards) == 0 {
		return 0
	}
	now := l.Now()
	if due := l.probes.lastAt + timing.ReadIndexGap; now < due && !l.probes.skipsGap() {
		return due
	}
	l.probes = probePace{lastAt: now, served: l.probes.waiting}
	l.prefetchAsking()
	l.asking.drain(func(s *Shard) {
		if !s.open() {
			return
		}
		asked := s.segment.Replicas[:1]
		if s.writer != nil {
			asked = s.segment.Replicas[1:]
		}
		for _, r := range asked {
			e := l.ToNode(r.Node, l.probeLane(r.Node))
			e.ReadIndexes = append(e.ReadIndexes, peer.ReadIndex{At: s.at(), Stamp: now})
		}
	})
	return 0
}

func (s *Shard) sweepProbes(now time.Duration) {
	s.failWaiters(now - timing.ReadIndexTimeout)
	if s.writer != nil || len(s.freshness.waiters) > 0 || s.log.sweeps%followerReadIndexSweeps == 0 {
		s.log.asking.add(s)
	}
}

func (s *Shard) onReadIndex(from peer.Sender, probe peer.ReadIndex) {
	if s.follower(from, probe.At) == nil {
		s.answerReadIndex(from, probe, s.accepts(from, probe.At))
	} else if s.Serving() {
		s.AwaitReadIndex(func(ok bool) { s.answerReadIndex(from, probe, ok) })
	}
}

// answerReadIndex says yes, or else nothing.
func (s *Shard) answerReadIndex(from peer.Sender, probe peer.ReadIndex, ok bool) {
	if !ok {
		return
	}
	e := s.log.To(from.Addr, s.log.probeLane(from.Node))
	e.ReadIndexAcks = append(e.ReadIndexAcks, peer.ReadIndexAck{
		ReadIndex: probe, Applied: s.state.applied, Saved: s.saved(), Ready: s.Ready(),
		ForkedIn: s.Info().Fork.Epoch,
	})
}

func (s *Shard) onReadIndexAck(from peer.Sender, c peer.ReadIndexAck) {
	if c.ReadIndex.At != s.at() || !s.open() {
		return
	}
	fresh := &s.freshness
	if f := s.follower(from, c.ReadIndex.At); f != nil {
		f.ready, f.saved = c.Ready, c.Saved
		fresh.claim = claim{max(c.ReadIndex.Stamp, fresh.claim.at), s.commit}
		s.settleFreshness()
	} else if from.Replica() == s.segment.Writer() && c.ForkedIn <= s.Info().Fork.Epoch {
		// Always chasing the newest claim could leave a busy follower short of it for ever.
		if fresh.claim.at <= fresh.at || s.state.applied >= c.Applied {
			fresh.claim = claim{c.ReadIndex.Stamp, c.Applied}
		}
		s.learnCommit(c.Applied)
		s.settleFreshness()
	}
}

// settleFreshness honours the claim once the state has reached it.
func (s *Shard) settleFreshness() {
	fresh := &s.freshness
	if fresh.claim.at > fresh.at && s.state.loaded && s.state.applied >= fresh.claim.applied {
		fresh.at, fresh.movedAt = fresh.claim.at, s.log.Now()
		s.release(fresh.at, true)
	}
}

// failWaiters gives up on those that began by the given time.
func (s *Shard) failWaiters(by time.Duration) { s.release(by, false) }

func (s *Shard) release(by time.Duration, ok bool) {
	waiters := s.freshness.waiters
	n := slices.IndexFunc(waiters, func(w waiter) bool { return w.since > by })
	if n < 0 {
		n = len(waiters)
	}
	s.freshness.waiters = waiters[n:]
	for _, w := range waiters[:n] {
		w.done(ok)
	}
	clear(waiters[:n])
}
