package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/shardmap"
	"github.com/harborline/tideline/internal/tally"
)

const (
	// pressEvery is how often a recovery repeats its present step.
	pressEvery = 40 * time.Millisecond
	// gatherCloses is how long a close may wait for those of other recoveries.
	gatherCloses = 20 * time.Millisecond
	// copyPatience is how long it waits for copies before it starts again, in
	// case the only node with the tail that it chose has died.
	copyPatience = 2 * time.Second
)

// A recovery ends one epoch: it seals, chooses an end, has the tail copied and
// proposes the close. Any node may run one, twice or against a rival, and the
// map's compare-and-set picks the end that counts.
type recovery struct {
	reason string
	// heir is the writer wanted for the next epoch, or 0 for any that is ready.
	heir shardmap.NodeID
	// confirmed means that the epoch was known to be open just before the
	// recovery began, which rules out a close that a rebuilt map lacks.
	confirmed      bool
	answers        []answer
	began, pressed time.Duration

	// Once decided, tail is the part of the epoch not known to be committed,
	// and holders are the nodes that have synced all of it.
	decidedAt time.Duration
	tail      record.Range
	holders   []shardmap.NodeID
}

type answer struct {
	from shardmap.Replica
	peer.Sealed
}

func (s *Shard) startRecovery(reason string, heir shardmap.NodeID) {
	confirmed := s.Info().IsAbandoned() && s.Staleness() < shardmap.RebuildDelay
	s.recovery = &recovery{reason: reason, heir: heir, confirmed: confirmed, began: s.log.Now()}
	if !slices.Contains(s.log.recovering, s) {
		s.log.recovering = append(s.log.recovering, s)
	}
	s.press(s.log.Now())
}

func (s *Shard) endRecovery(next shardmap.Segment) {
	if r := s.recovery; r != nil && r.decidedAt != 0 && next.Epoch == s.segment.Epoch+1 && next.Start != r.tail.To {
		s.log.Count(tally.RivalClosed)
	}
	s.recovery = nil
}

func (l *Log) pressRecoveries(now time.Duration) {
	l.recovering = slices.DeleteFunc(l.recovering, func(s *Shard) bool { return s.recovery == nil })
	for _, s := range l.recovering {
		if now-s.recovery.pressed >= pressEvery {
			s.press(now)
		}
	}
}

// press sends whatever the recovery is waiting on an answer to.
func (s *Shard) press(now time.Duration) {
	r := s.recovery
	if r.decidedAt != 0 && !r.safe() && now-r.decidedAt > copyPatience {
		s.log.Count(tally.RecoveryRepeated)
		*r = recovery{reason: r.reason, heir: r.heir, confirmed: r.confirmed}
	}
	r.pressed = now
	if r.decidedAt == 0 && s.decide(now) && !r.safe() {
		s.log.Count(tally.TailCopied)
	}
	switch {
	case r.decidedAt == 0:
		s.sendSeals()
	case !r.safe():
		s.sendCopies(now)
	default:
		s.proposeClose()
	}
}

func (s *Shard) sendSeals() {
	for _, replica := range s.segment.Replicas {
		if s.recovery.answerOf(replica.Node) == nil {
			e := s.log.ToNode(replica.Node, peer.Control)
			e.Seals = append(e.Seals, s.at())
		}
	}
}

func (r *recovery) answerOf(node shardmap.NodeID) *answer {
	for i := range r.answers {
		if r.answers[i].from.Node == node {
			return &r.answers[i]
		}
	}
	return nil
}

func (s *Shard) onSealed(from peer.Sender, m peer.Sealed) {
	r := s.recovery
	if _, replica := s.segment.On(from.Node); !replica || r == nil || m.At != s.at() || r.answerOf(from.Node) != nil {
		return
	}
	r.answers = append(r.answers, answer{from.Replica(), m})
	if r.decidedAt != 0 {
		if len(m.Held.Gaps(r.tail)) == 0 {
			s.addHolder(from.Node)
		}
	} else if s.evidence() != tooLittle {
		s.press(s.log.Now())
	}
}

// evidence is why a set of answers must include every committed record.
type evidence uint8

const (
	tooLittle evidence = iota
	// allButOne: a commit takes two replicas, so one of them has answered.
	allButOne
	// theWriter: it has synced all that it ever sent, and commits no more.
	theWriter
	// everyDisk: a restarted replica's disk may be an old copy, so its tail is
	// only a lower bound. But at most one disk is ever bad, and all have answered.
	everyDisk
	// aGuess: too many disks are lost, and an operator has said to go on.
	aGuess
)

// evidence weighs the answers so far. Silence counts for nothing.
func (s *Shard) evidence() evidence {
	var certain, lost, awaited int
	var writer bool
	for i, replica := range s.segment.Replicas {
		a := s.recovery.answerOf(replica.Node)
		switch {
		case a == nil && !s.log.Map.Has(replica.Node):
			lost++
		case a == nil:
			awaited++
		case a.from == replica:
			certain++
			writer = writer || i == 0
		case a.Trusted:
			certain++
		}
	}
	switch {
	case certain >= len(s.segment.Replicas)-1:
		return allButOne
	case writer:
		return theWriter
	case awaited == 0 && lost <= 1:
		return everyDisk
	case awaited == 0 && s.Info().IsAbandoned():
		return aGuess
	}
	return tooLittle
}

// decide chooses the end, if the answers allow it.
func (s *Shard) decide(now time.Duration) bool {
	r := s.recovery
	switch s.evidence() {
	case tooLittle:
		return false
	case theWriter:
		s.log.Count(tally.WriterAlone)
	case everyDisk:
		s.log.Count(tally.HeardEveryone)
	case aGuess:
		r.confirmed = false
	}
	if slices.ContainsFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return !s.log.Map.Has(r.Node) }) {
		s.log.Count(tally.LostReplica)
	}
	r.decidedAt, r.tail = now, s.uncertainTail()
	for _, a := range r.answers {
		if len(a.Held.Gaps(r.tail)) == 0 {
			r.holders = append(r.holders, a.from.Node)
		}
	}
	return true
}

// uncertainTail returns the records that may or may not have been committed,
// and so must be kept. Damage can leave holes in what a replica holds, so the
// tail goes on for as long as any of them has the next record.
func (s *Shard) uncertainTail() record.Range {
	var held record.Ranges
	var longest, tail record.Offset
	from := max(s.segment.Start, s.Info().Committed())
	for _, a := range s.recovery.answers {
		for _, r := range a.Held {
			held = held.Add(r)
		}
		// What two replicas have synced needs no copy: any hole in it is repair's work.
		from = max(from, a.Commit, min(longest, a.Held.End()))
		longest, tail = max(longest, a.Held.End()), max(tail, a.Tail)
	}
	return record.Range{From: from, To: held.Reach(max(from, tail))}
}

// safe reports whether the loss of one disk would leave the whole tail.
func (r *recovery) safe() bool { return r.tail.From == r.tail.To || len(r.holders) >= 2 }

// sendCopies asks the epoch's own replicas first, since they lack the least.
func (s *Shard) sendCopies(now time.Duration) {
	r := s.recovery
	var targets []shardmap.NodeID
	for _, replica := range s.segment.Replicas {
		if s.log.detector.Reachable(replica.Node) {
			targets = append(targets, replica.Node)
		}
	}
	if len(targets) < 2 || now > r.decidedAt {
		for _, replica := range s.successors() {
			targets = append(targets, replica.Node)
		}
	}
	for i, node := range targets {
		if !slices.Contains(r.holders, node) && !slices.Contains(targets[:i], node) {
			e := s.log.ToNode(node, peer.Control)
			e.Copies = append(e.Copies, peer.Copy{At: s.at(), Range: r.tail})
		}
	}
}

func (s *Shard) onCopied(from peer.Sender, c peer.Copy) {
	if r := s.recovery; r != nil && r.decidedAt != 0 && c == (peer.Copy{At: s.at(), Range: r.tail}) {
		s.addHolder(from.Node)
	}
}

func (s *Shard) addHolder(node shardmap.NodeID) {
	if r := s.recovery; !r.safe() && !slices.Contains(r.holders, node) {
		if r.holders = append(r.holders, node); r.safe() {
			s.press(s.log.Now())
		}
	}
}

func (s *Shard) proposeClose() {
	r, replicas := s.recovery, s.successors()
	if len(replicas) < 2 {
		return
	}
	if len(replicas) < shardmap.Copies {
		s.log.Count(tally.TwoReplicas)
	}
	if slices.ContainsFunc(replicas, func(r shardmap.Replica) bool { return !slices.Contains(s.Info().Homes, r.Node) }) {
		s.log.Count(tally.StandIn)
	}
	if len(s.log.closes) == 0 {
		s.log.closesSince = s.log.Now()
	}
	s.log.closes = append(s.log.closes, shardmap.Close{
		Shard: s.ID, Epoch: s.segment.Epoch, End: r.tail.To, Replicas: replicas, Reason: r.reason,
		Confirmed: r.confirmed,
	})
}

// proposeCloses waits a little for the recoveries that are nearly done. The first
// new epochs bring a rush of routes and resent writes, and a recovery that is left
// behind then takes several times as long.
func (l *Log) proposeCloses() {
	if len(l.closes) == 0 {
		return
	}
	now := l.Now()
	nearlyDone := func(s *Shard) bool {
		r := s.recovery
		return r != nil && now-r.began < 2*gatherCloses && (r.decidedAt == 0 || !r.safe())
	}
	if now-l.closesSince >= gatherCloses || !slices.ContainsFunc(l.recovering, nearlyDone) {
		l.store.Propose(shardmap.Command{Closes: l.closes})
		l.closes = nil
	}
}
