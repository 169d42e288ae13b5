package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file moves a shard's lease timers with its writer. See registry/handover.go.

// timersPerPageRecord turns Tuning.PageRecords into the number of timers in one piece. Sending or adopting
// those of a large service at once would take a turn that is long enough to be taken for silence.
const timersPerPageRecord = 4

// A handover has the timers that a shard's next writer has yet to answer. Each piece follows the answer to the last.
type handover struct {
	timers peer.Timers
	to     shardmap.Replica
	// madeAt is when the timers were read, and resendAt is when they are next sent.
	madeAt, resendAt time.Duration
}

// passOnLeases passes the timers of a closed epoch to the writer of the next. Every
// renewal acknowledged in that epoch is in them. If that is this node, it just keeps them.
func (s *shard) passOnLeases() {
	now := s.set.host.Now()
	s.failRenewals(timing.Forever)
	if s.IsWriter() && s.Epoch() == s.leasesEpoch+1 && s.Applied() == s.Info().Open().Start {
		s.leasesEpoch = s.Epoch()
		return
	}
	s.hearWriter(attestation{reason: s.ExpiryHeld(), at: now}) // Until the next writer speaks.
	// The shard's own reason to pause is by now that of the new epoch, which nobody has confirmed yet.
	timers := s.registry.Leases.HandOver(now, s.set.expiry.reason)
	timers.Usual = s.set.expiry.evidence.Crowds.Bequeath(s.registry.Leases)
	timers.At, s.registry.Leases = peer.At{Shard: s.ID, Epoch: s.leasesEpoch}, nil
	if s.Epoch() == s.leasesEpoch+1 && len(timers.Leases) > 0 {
		s.handover = &handover{timers: timers, to: s.Info().Open().Writer(), madeAt: now}
		s.sendTimers(now)
	}
}

// sendTimers sends the timers of a handover that is not yet answered, when that is due. The gaps
// between repeats grow. They are dropped once they are of no use to the shard's writer.
func (s *shard) sendTimers(now time.Duration) {
	h := s.handover
	if h == nil || now < h.resendAt {
		return
	}
	h.timers.Age = now - h.madeAt
	if s.Info().Open().Writer() != h.to || h.timers.Age > s.set.tuning.AwayAfter {
		s.handover = nil
		return
	}
	h.resendAt = now + min(max(h.timers.Age/2, timing.Sweep), timing.LongestTimersGap)
	e := s.set.host.ToNode(h.to.Node, peer.Control)
	piece, count := h.timers, min(len(h.timers.Leases), timersPerPageRecord*s.set.tuning.PageRecords)
	piece.Leases, piece.After = piece.Leases[:count], uint64(len(piece.Leases)-count)
	e.Timers = append(e.Timers, piece)
}

// awaitsHandover reports whether a writer that is in reach has yet to get this node's timers, and may soon.
func (s *shard) awaitsHandover(now time.Duration) bool {
	h := s.handover
	return h != nil && now-h.madeAt < timing.HandoverWait && s.set.detector.View().Reachable(h.to.Node)
}

// receiveTimers takes the timers in an envelope, and the answers to this node's own.
func (set *Set) receiveTimers(e *peer.Envelope) {
	for _, timers := range e.Timers {
		if set.host.Map.HasShard(timers.At.Shard) {
			set.shards[timers.At.Shard].onTimers(timers)
			answer := set.host.To(e.From.Addr, peer.Control)
			answer.TimersTaken = append(answer.TimersTaken, peer.TimersTaken{At: timers.At, Count: timers.Before + uint64(len(timers.Leases))})
		}
	}
	for _, taken := range e.TimersTaken {
		if set.host.Map.HasShard(taken.At.Shard) {
			set.shards[taken.At.Shard].onTimersTaken(taken)
		}
	}
}

func (s *shard) onTimersTaken(taken peer.TimersTaken) {
	switch h := s.handover; {
	case h == nil || h.timers.At != taken.At || taken.Count <= h.timers.Before:
	case taken.Count-h.timers.Before >= uint64(len(h.timers.Leases)):
		s.handover = nil
	default:
		h.timers.Leases, h.timers.Before, h.resendAt = h.timers.Leases[taken.Count-h.timers.Before:], taken.Count, 0
		s.sendTimers(s.set.host.Now())
	}
}

func (s *shard) takeUpLeases() {
	s.registry.TakeUpLeases(s.set.tuning.AwayAfter)
	if i, listed := slices.BinarySearchFunc(s.set.leasing, s, func(a, b *shard) int { return cmp.Compare(a.ID, b.ID) }); !listed {
		s.set.leasing = slices.Insert(s.set.leasing, i, s)
	}
	s.leasesEpoch = s.Epoch()
	s.writingSince, s.timersDue, s.timersAdopted = s.Epoch(), 0, 0
	if s.Info().Open().Reason.IsHandover() && s.attested.reason == "" && s.attested.epoch+1 == s.Epoch() {
		s.timersDue = s.attested.freshUntil()
	}
	s.takeUpNote()
	s.onTimers(s.handed)
}

// onTimers adopts timers only from the epoch just before this node began to write: a writer in between
// could have acknowledged renewals that they lack. It adopts them once, though they may come again.
func (s *shard) onTimers(timers peer.Timers) {
	if s.registry.Leases != nil && timers.At.Epoch+1 == s.writingSince && len(timers.Leases) > 0 && timers.Before >= s.timersAdopted {
		s.set.host.Count(coverage.TimersAdopted)
		s.registry.Leases.Adopt(timers, s.set.host.Now(), s.attested.justHeard(timers.At.Epoch, s.set.host.Now()))
		if s.timersAdopted == 0 {
			s.set.expiry.evidence.Crowds.Inherit(timers.Usual, s.set.host.Now())
		}
		if s.handed, s.timersAdopted = (peer.Timers{}), timers.Before+uint64(len(timers.Leases)); timers.After == 0 {
			s.timersDue, s.writingSince = 0, 0
		}
	} else if timers.At == s.handed.At && timers.Before == s.handed.Before+uint64(len(s.handed.Leases)) {
		// The earlier pieces were read at the same time as this one, so its age is theirs too.
		timers.Before, timers.Leases = s.handed.Before, slices.Concat(s.handed.Leases, timers.Leases)
		s.handed = timers
	} else if timers.At.Epoch > s.handed.At.Epoch && timers.At.Epoch+1 >= s.Epoch() && s.leasesEpoch <= timers.At.Epoch {
		s.handed = timers
	}
}
