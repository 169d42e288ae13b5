package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The followers of a silent writer end its epoch between themselves, in one round trip and one sync.
// shardmap/takeover.go says why that is safe. Both take the same steps, and the one that asked writes
// the next epoch. Nothing here is repeated: if anything is amiss, that one runs a recovery instead.

// An agreement is a follower's part in the takeover of one epoch.
type agreement struct {
	// writer is the follower that has asked, or 0. This node sealed the epoch for it at began, with this tail.
	writer shardmap.NodeID
	began  time.Duration
	tail   record.Offset
	// grant is the one that this node has asked by, and witnessed is set once that needs no further word from its witness.
	grant     peer.Grant
	witnessed bool
	// withdrawn is set once this node has promised to accept nothing that it has not accepted yet.
	withdrawn bool
	// fellow is what the other follower has said, if heard is set.
	fellow peer.Agreement
	heard  bool
	// accepted is set once this node has accepted an end, and unsaved counts the syncs that it then waits for.
	accepted bool
	unsaved  int
}

func (a *agreement) end() record.Offset { return max(a.tail, a.fellow.Tail) }

func (a *agreement) isSaved() bool { return a.accepted && a.unsaved == 0 }

// isAgreeing reports whether this node has asked for a takeover, and so needs no other way to end the epoch.
func (s *Shard) isAgreeing() bool { return s.agreement.writer == s.log.ID() }

// mayAgree reports whether this node is a follower that can begin its part.
// The epoch store must have the epoch, since a map is ahead by one at most.
func (s *Shard) mayAgree() bool {
	isFree := s.open() && s.writer == nil && !s.agreement.withdrawn && s.recovery == nil
	return isFree && s.hasGrant() && s.Info().TakesPlan() && !s.isAhead() && s.log.store.MayAccept()
}

// proposeTakeover asks the other follower to let this node replace a silent writer, and reports whether it could.
func (s *Shard) proposeTakeover(change placement.Change) bool {
	if change.Reason != shardmap.WriterUnreachable || !s.mayAgree() || !s.Ready() {
		return false
	}
	// The next epoch's first two replicas are fixed, so they must be those that a recovery would choose.
	cluster := s.log.cluster()
	best := cluster.Successors(s.view(cluster.Now), []shardmap.NodeID{s.log.ID()})
	if !slices.Contains(best, s.fellow()) || cluster.Member(s.log.ID()).Relieved || !cluster.Member(s.fellow().Node).Usable {
		return false
	}
	witness := s.granted.Witness
	if m := cluster.Member(witness.Node); witness.Node != 0 && (!m.Reachable || m.Replica() != witness) {
		return false
	}
	s.stampStep(stamp.Sealing)
	s.joinAgreement(s.log.ID())
	s.agreement.grant, s.agreement.witnessed = s.granted, witness.Node == 0
	s.claim(witness, false)
	s.shareTail(s.tellFellow(), s.fellow().Node)
	return true
}

func (s *Shard) fellow() shardmap.Replica { return s.segment.Fellow(s.log.ID()) }

func (s *Shard) joinAgreement(writer shardmap.NodeID) {
	s.store() // The records that came in this turn.
	s.seal(s.segment.Epoch)
	s.agreement = agreement{writer: writer, began: s.log.Now(), tail: s.tail}
	if writer == s.log.ID() {
		s.log.agreeing = append(s.log.agreeing, s)
	}
}

// tellFellow says how far this node has come, and returns the envelope.
func (s *Shard) tellFellow() *peer.Envelope {
	a, e := &s.agreement, s.log.ToNode(s.fellow().Node, peer.Control)
	e.Agreements = append(e.Agreements, peer.Agreement{At: s.at(), Writer: a.writer, Grant: a.grant.Number, Tail: a.tail, Saved: a.isSaved()})
	return e
}

func (s *Shard) onAgreement(from peer.Sender, m peer.Agreement) {
	a := &s.agreement
	fromFellow := m.At == s.at() && s.isReplica && s.writer == nil && len(s.segment.Replicas) == shardmap.Copies && from.Replica() == s.fellow()
	asked := m.Writer == from.Node && !m.Declined
	if fromFellow && asked && s.mayAgree() && m.Grant >= s.granted.Number {
		s.joinAgreement(m.Writer)
		s.tellFellow()
	}
	switch {
	case !fromFellow || a.writer == 0 || m.Writer != a.writer:
		if asked {
			s.decline(from.Addr, m)
		} else if m.At == s.at() && m.Declined {
			s.giveUpAgreement()
		}
	case m.Declined:
		a.withdrawn = true
		s.giveUpAgreement()
	default:
		s.hearFellow(m)
		s.accept()
	}
}

func (s *Shard) decline(addr string, m peer.Agreement) {
	e := s.log.To(addr, peer.Control)
	e.Agreements = append(e.Agreements, peer.Agreement{At: m.At, Writer: m.Writer, Declined: true})
}

// hearFellow notes the other follower's tail, and sends it the records that it lacks.
func (s *Shard) hearFellow(m peer.Agreement) {
	a := &s.agreement
	first := !a.heard
	m.Saved = m.Saved || a.fellow.Saved
	a.fellow, a.heard = m, true
	if !first || m.Tail >= a.tail {
		return
	}
	// These records are needed, unlike most of those that went with the request, so they get more room.
	const ticks = 2
	if s.shareFrom(s.tellFellow(), s.fellow().Node, m.Tail, ticks) {
		return
	}
	if s.isAgreeing() {
		s.giveUpAgreement()
	} else {
		s.decline(s.log.Map.Addr(a.writer), m)
	}
}

// accept takes the longer tail as the end, once this node has those records.
func (s *Shard) accept() {
	a := &s.agreement
	if a.accepted || a.withdrawn || s.window.end() != a.end() {
		return
	}
	epoch := s.segment.Epoch
	saved := func() {
		if s.segment.Epoch != epoch {
			return
		}
		if a.unsaved--; a.isSaved() && !s.isAgreeing() {
			s.tellFellow()
		}
	}
	a.accepted, a.unsaved = true, 1
	s.log.store.Accept(s.takeover(), saved)
	if s.store(); s.synced < s.tail {
		a.unsaved++
		s.log.sync(saved)
	}
}

func (s *Shard) takeover() shardmap.Takeover {
	return shardmap.Takeover{Shard: s.ID, Epoch: s.segment.Epoch, End: s.agreement.end(), Writer: s.agreement.writer}
}

// agreedHandovers returns the epochs that this node may now begin, since both followers have saved their acceptances, and the witness is theirs.
func (l *Log) agreedHandovers() (handovers []shardmap.Handover) {
	l.agreeing = slices.DeleteFunc(l.agreeing, func(s *Shard) bool {
		if !s.isAgreeing() {
			return true
		}
		if !s.agreement.isSaved() || !s.agreement.fellow.Saved || !s.agreement.witnessed {
			return false
		}
		l.Count(coverage.TakeoverAgreed)
		s.stampStep(stamp.TailSafe)
		handovers = append(handovers, l.Map.HandoverOf(s.takeover()))
		return true
	})
	return handovers
}

// giveUpAgreements begins a recovery where an agreement is late. The agreement may still be first.
func (l *Log) giveUpAgreements(now time.Duration) {
	for _, s := range l.agreeing {
		if now-s.agreement.began >= timing.RecoveryRetry {
			s.giveUpAgreement()
		}
	}
}

// sealsItselfLater reports whether a replica is this node, and its recovery should first hear another. Its
// own answer would rule the agreement out, though the other follower's may only be late.
func (s *Shard) sealsItselfLater(r shardmap.Replica) bool {
	a := &s.agreement
	return r == s.log.Self() && s.isAgreeing() && !a.heard && !a.withdrawn && len(s.recovery.answers) == 0
}

func (s *Shard) giveUpAgreement() {
	if s.isAgreeing() && s.recovery == nil {
		s.log.Count(coverage.AgreementGivenUp)
		s.startRecovery(shardmap.WriterUnreachable, 0)
	}
}
