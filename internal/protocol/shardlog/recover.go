package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A recovery ends one epoch: it seals (seal.go), chooses an end (end.go), has the
// tail copied (copy.go) and proposes the close (close.go). Any node may run one, twice
// or against a rival, and the map's compare-and-set picks the end that counts.
type recovery struct {
	reason shardmap.Reason
	// writer is the one wanted for the next epoch, or 0 for any that is ready.
	writer shardmap.NodeID
	// confirmed means that the epoch was known to be open just before the
	// recovery began, which rules out a close that a rebuilt map lacks.
	confirmed bool
	// rebuiltIn is the map's as of the answers.
	rebuiltIn record.Epoch
	answers   []Reply
	began     time.Duration
	// step was last sent at pressed, with these of the replicas' boots in reach.
	pressed time.Duration
	step    step
	repeat  timing.Repeat
	inReach [shardmap.Copies]shardmap.Boot

	// Once decided, tail is the part of the epoch not known to be committed,
	// and holders are the nodes that have synced all of it.
	decidedAt time.Duration
	tail      record.Range
	holders   []shardmap.NodeID
	evidence  Evidence
	// agreed is the takeover that a follower has accepted, or nil.
	agreed *shardmap.Takeover
}

type step uint8

const (
	sealing step = iota
	copying
	closing
)

// WillEndOnAGuess reports whether the epoch is abandoned, and may have been followed by another:
// no replica has lately confirmed that it is open, or its writer may hand over at any time.
func (s *Shard) WillEndOnAGuess() bool {
	return s.Info().IsAbandoned() && (s.Staleness() >= timing.RebuildDelay || s.Info().Planned != nil)
}

func (s *Shard) startRecovery(reason shardmap.Reason, writer shardmap.NodeID) {
	confirmed := s.Info().IsAbandoned() && !s.WillEndOnAGuess()
	s.recovery = &recovery{reason: reason, writer: writer, confirmed: confirmed, rebuiltIn: s.Info().RebuiltIn, began: s.log.Now()}
	s.stampStep(stamp.Sealing)
	if !slices.Contains(s.log.recovering, s) {
		s.log.recovering = append(s.log.recovering, s)
	}
	s.press(s.log.Now())
}

// followRebuild has a recovery from before a rebuild ask the restarted replicas again. Only now do they
// say whether their checkpoints are sure (seal.go), and the state will go on from those.
func (s *Shard) followRebuild() {
	r := s.recovery
	if r == nil || r.rebuiltIn == s.Info().RebuiltIn {
		return
	}
	r.rebuiltIn = s.Info().RebuiltIn
	if sure := slices.DeleteFunc(r.answers, func(reply Reply) bool { return !reply.Sure }); len(sure) < len(r.answers) {
		r.answers, r.decidedAt, r.holders = sure, 0, nil
	}
}

// endChange ends the recovery or the handover of the epoch that next follows.
func (s *Shard) endChange(next shardmap.Segment) {
	if r := s.recovery; r != nil && r.decidedAt != 0 && next.Epoch == s.segment.Epoch+1 && next.PreviousEnd() != r.tail.To {
		s.log.Count(coverage.RivalClosed)
	}
	if r := s.recovery; r != nil {
		s.noteEnded(r.reason, r.evidence.String(), r.began)
	} else if s.isDraining() {
		s.noteEnded(next.Reason, "a handover", s.handover.drainingSince)
	} else if s.agreement.writer == s.log.ID() {
		s.noteEnded(next.Reason, "the followers' agreement", s.agreement.began)
	}
	s.recovery, s.handover, s.agreement = nil, handover{}, agreement{}
}

// endedEpochs sums up, for the log, the changes of one kind that a new map has ended.
type endedEpochs struct {
	reason   shardmap.Reason
	writer   string
	evidence string
	shards   []record.ShardID
	// longest is the most time that any took, from its seal or the start of its drain.
	longest time.Duration
}

func (s *Shard) noteEnded(reason shardmap.Reason, evidence string, began time.Duration) {
	l := s.log
	i := slices.IndexFunc(l.ended, func(e endedEpochs) bool {
		return e.reason == reason && e.writer == s.segment.WriterAddr && e.evidence == evidence
	})
	if i < 0 {
		i, l.ended = len(l.ended), append(l.ended, endedEpochs{reason: reason, writer: s.segment.WriterAddr, evidence: evidence})
	}
	e := &l.ended[i]
	e.shards, e.longest = append(e.shards, s.ID), max(e.longest, l.Now()-began)
}

func (l *Log) logEnded() {
	for _, e := range l.ended {
		l.Log.Info("ended epochs", "reason", e.reason.String(), "writer", e.writer, "evidence", e.evidence, "took", e.longest, "shards", e.shards)
	}
	l.ended = nil
}

func (l *Log) pressRecoveries(now time.Duration) {
	l.recovering = slices.DeleteFunc(l.recovering, func(s *Shard) bool { return s.recovery == nil })
	// A close that was proposed to the last leader is probably lost.
	leader := l.store.Leader()
	newLeader := leader != l.leader && leader != 0
	l.leader = leader
	if newLeader {
		l.store.RecordHandovers(slices.DeleteFunc(l.Map.Handovers(), func(h shardmap.Handover) bool { return h.Next.Writer() != l.Self() }))
		for _, s := range l.own {
			s.handover.repeat = timing.Repeat{}
		}
	}
	for _, s := range l.recovering {
		r := s.recovery
		if newLeader && r.step == closing || r.repeat.Due(now, timing.RecoveryRetry) || s.hasNewsForSeal(now) {
			s.press(now)
		}
	}
}

// hasNewsForSeal reports whether a replica has come into reach, and so need not wait for a long gap to end.
func (s *Shard) hasNewsForSeal(now time.Duration) bool {
	r := s.recovery
	return r.step != closing && now-r.pressed >= timing.RecoveryRetry && s.replicasInReach() != r.inReach
}

func (s *Shard) replicasInReach() (boots [shardmap.Copies]shardmap.Boot) {
	for i, r := range s.segment.Replicas[:min(len(s.segment.Replicas), len(boots))] {
		if m := s.log.detector.View().Member(r.Node); m.Reachable {
			boots[i] = m.Boot
		}
	}
	return boots
}

// press sends whatever the recovery is waiting on an answer to.
func (s *Shard) press(now time.Duration) {
	r := s.recovery
	if r.decidedAt != 0 && !r.safe() && now-r.decidedAt > timing.CopyTimeout {
		s.log.Count(coverage.RecoveryRepeated)
		*r = recovery{reason: r.reason, writer: r.writer, confirmed: r.confirmed, rebuiltIn: r.rebuiltIn, began: r.began}
	}
	if r.decidedAt != 0 && !r.safe() {
		if tail, enough := s.endWithoutWriter(); enough && tail.To < r.tail.To {
			r.decidedAt, r.holders = 0, nil // The writer answered before the other follower did.
		}
	}
	if r.decidedAt == 0 && s.decide(now) && !r.safe() {
		s.log.Count(coverage.TailCopied)
	}
	last := r.step
	switch {
	case r.decidedAt == 0:
		r.step = sealing
		s.sendSeals()
	case !r.safe():
		r.step = copying
		s.sendCopies(now)
	default:
		r.step = closing
		s.stampStep(stamp.TailSafe)
		s.proposeClose()
	}
	if r.step != last {
		r.repeat = timing.Repeat{}
	}
	r.pressed, r.inReach = now, s.replicasInReach()
	r.repeat.Sent(now)
}
