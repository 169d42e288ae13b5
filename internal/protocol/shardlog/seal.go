package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A recovery's first step is to seal the replicas and learn their tails. A Seal may
// be repeated, and may come from several nodes at once.

// sendSeals asks every replica in reach, even one that has replied. An operator may since have
// vouched for its disk, or a rival's copy may have filled what looked like damage.
//
// One that is out of reach may still hear this node, and be serving with another. A seal
// would stop the shard, and without the answer this node could not close the epoch.
func (s *Shard) sendSeals() {
	lane := peer.Control
	if s.writer != nil {
		// Behind the writer's records. A follower that was sealed first would have to fetch them.
		lane = peer.Replication
	}
	for _, replica := range s.segment.Replicas {
		if s.log.detector.View().Reachable(replica.Node) && !s.sealsItselfLater(replica) {
			e := s.log.ToNode(replica.Node, lane)
			e.Seals = append(e.Seals, s.at())
			s.shareTail(e, replica.Node)
		}
	}
	s.sealSurvivors()
}

// seal makes this node take, acknowledge and confirm nothing more in an epoch.
func (s *Shard) seal(epoch record.Epoch) { s.sealed = max(s.sealed, epoch) }

// onSeal answers with what this node has, once that is all synced. This is the
// only place where a tail is read, so a tail is never read before it is final.
func (s *Shard) onSeal(from peer.Sender, at peer.At) {
	current := s.isReplica && at == s.at()
	if current && s.open() && s.writer == nil {
		s.store() // The records that came with the seal.
	}
	s.seal(at.Epoch)
	if current {
		s.agreement.withdrawn = true // The answer may say that it has accepted nothing.
		s.claimForWriter()
	}
	if !current && at.Epoch == s.Info().RebuiltIn && s.foundEpoch == 0 {
		s.findEpoch(func() { s.onSeal(from, at) })
		return
	}
	answer := func() {
		if s.answersWithHandover(from, at) {
			return
		}
		sealed := peer.Sealed{
			At:      at,
			Held:    s.log.Disk.Held(s.ID, at.Epoch),
			Commit:  s.log.Disk.Checkpointed(s.ID),
			Ready:   s.Ready(),
			Trusted: s.log.DiskTrusted() || s.isProvedIn(at.Epoch),
			Damaged: s.log.DiskDamaged(),
		}
		if !current && !s.isProvedIn(at.Epoch) {
			sealed.DoubtedAt = s.log.UnixSeconds() // Nothing on a disk tells a restart from a snapshot that was put back.
		}
		sealed.LostRecords = s.log.Disk.LostRecords()
		sealed.Accepted = s.log.store.Accepted(s.ID, at.Epoch)
		sealed.Copied = s.log.store.HasCopied(s.ID, at.Epoch)
		if next := s.log.Disk.Held(s.ID, at.Epoch+1); len(next) > 0 {
			sealed.NextFrom = next[0].From
		}
		sealed.Sure = current || s.foundEpoch != 0 && s.foundEpoch <= at.Epoch
		if !sealed.Sure && at.Epoch == s.Info().RebuiltIn {
			sealed.Checkpointed = s.foundApplied
		}
		if s.isReplica && at == s.at() {
			sealed.Tail, sealed.Commit = s.tail, max(sealed.Commit, s.commit)
			sealed.Granted = s.writer != nil && s.writer.grants.mayBeUsed()
		}
		e := s.log.To(from.Addr, peer.Control)
		e.Sealed = append(e.Sealed, sealed)
		if at == s.at() {
			s.shareTail(e, from.Node)
		}
	}
	if current && s.synced == s.tail {
		answer()
	} else {
		s.log.sync(answer)
	}
}

// isProvedIn reports whether an earlier boot was this node's replica of the open epoch, and the disk is proved to
// have all that it synced. No other boot has acknowledged a record of that epoch (rule 7), wherever it ran.
// The open epoch of a recovered map is left out, since the map may have been older than the disks.
func (s *Shard) isProvedIn(epoch record.Epoch) bool {
	open := s.Info().Open()
	replica, named := open.On(s.log.ID())
	if !named || open.Epoch != epoch || epoch == s.Info().RebuiltIn || replica == s.log.Self() {
		return false
	}
	proved := s.log.Disk.HasAllOf(uint64(replica.Boot))
	if proved {
		s.log.Count(coverage.ReplicaProved)
	}
	return proved
}

// findEpoch learns the epoch of the checkpoint on the disk, and then calls done, unless it is at that already.
// A map that came from a peer is not saved, so an earlier boot may have been in epochs that no map now has.
func (s *Shard) findEpoch(done func()) {
	if s.findingEpoch {
		return // The seal will be repeated.
	}
	s.findingEpoch = true
	rebuiltIn := s.Info().RebuiltIn
	s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, _ error) {
			s.foundEpoch = rebuiltIn + 1 // One that can't be read proves nothing.
			if c != nil {
				s.foundEpoch, s.foundApplied = max(c.Epoch, rebuiltIn), c.appliedFrom(rebuiltIn)
			}
			done()
		})
	})
}

// appliedFrom returns the records that the state has applied from an epoch on, or nil if it has since skipped any.
// An empty stretch stands for an epoch whose skip is all that the state has passed.
func (c *checkpoint) appliedFrom(epoch record.Epoch) (applied []record.Stretch) {
	if c.ForkedIn > epoch {
		return nil
	}
	for segment, span := range c.Index.Epochs.Backward(c.Next) {
		if span.To = min(span.To, c.Index.End); segment.Epoch < epoch {
			break
		} else if span.From < span.To || span.From == span.To && segment.Skipped > 0 {
			applied = append(applied, record.Stretch{Epoch: segment.Epoch, Range: span})
		}
	}
	slices.Reverse(applied)
	return applied
}

// HoldsItsOpenEpochs reports whether the disk has all that this node has synced of the
// open epochs, so that its answer to a seal would hide nothing. That can't be known of
// an epoch whose replica was an earlier boot. No end is chosen below what the map knows to
// be committed, so a gap there hides nothing. One whose loss was accepted is never filled.
func (l *Log) HoldsItsOpenEpochs() bool {
	for _, s := range l.shards {
		if s.isAhead() {
			return false // The epoch before may yet be sealed.
		}
		if planned := s.Info().Planned; planned != nil {
			if _, named := planned.On(l.ID()); named {
				return false // An earlier boot may have acknowledged records in it, after a handover.
			}
		}
		open := s.Info().Open()
		if _, named := open.On(l.ID()); !named {
			continue
		}
		synced := record.Range{From: max(open.Start, s.Info().Committed()), To: s.synced}
		if !s.isReplica || len(l.Disk.Held(s.ID, open.Epoch).Gaps(synced)) > 0 {
			return false
		}
	}
	return true
}

func (s *Shard) onSealed(from peer.Sender, m peer.Sealed) {
	r := s.recovery
	replica, named := s.segment.On(from.Node)
	if r == nil || m.At != s.at() {
		return
	}
	if !named {
		s.onSurvivorSealed(from, m)
		return
	}
	wasPutOff := s.sealsItselfLater(s.log.Self())
	switch earlier := replyOf(r.answers, from.Node); {
	case earlier == nil:
		r.answers = append(r.answers, Reply{from.Replica(), m})
	case r.decidedAt == 0 && (earlier.From != replica || from.Replica() == replica):
		*earlier = Reply{from.Replica(), m}
	default:
		return
	}
	if r.decidedAt != 0 {
		if len(m.Held.Gaps(r.tail)) == 0 {
			s.addHolder(from.Node)
		}
	} else if !s.stalled() || wasPutOff {
		s.press(s.log.Now())
	}
}
