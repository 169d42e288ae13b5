package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/shardmap"
	"github.com/harborline/tideline/internal/tally"
)

const (
	// sendBytes is about the most that one shard sends a follower in one flush.
	sendBytes = 1 << 20
	// recordOverhead is what a pending record costs beside its bytes.
	recordOverhead = 128
)

// A writer lasts for one epoch, and never outlives its process.
type writer struct {
	followers []follower
	// pending has the writes that are numbered and not committed, in order.
	pending      []pendingWrite
	pendingBytes int
	// numbered has the last sequence of each producer with a pending write.
	numbered map[uint64]uint64
}

type pendingWrite struct {
	origin record.Origin
	first  record.Offset
	bytes  int
	done   func(Outcome)
}

type follower struct {
	shardmap.Replica
	// sent and synced are its tails, and told is the commit that it was sent.
	sent, synced, told record.Offset
	// polled is sent as of the last sweep.
	polled record.Offset
	// rewound allows one rewind a sweep, however many gaps are reported.
	rewound bool
	// leftBehind means that it lacks records which have left the window. It
	// starts again in the next epoch, and repair fills the gap.
	leftBehind bool
	// ready and saved are from its last Confirm.
	ready bool
	saved record.Offset
}

func newWriter(segment shardmap.Segment) *writer {
	w := &writer{numbered: map[uint64]uint64{}}
	for _, r := range segment.Replicas[1:] {
		w.followers = append(w.followers, follower{Replica: r, sent: segment.Start, synced: segment.Start})
	}
	return w
}

// follower returns the follower that sent a message about at, if this node is that epoch's writer.
func (s *Shard) follower(from peer.Sender, at peer.At) *follower {
	if s.writer == nil || at != s.at() {
		return nil
	}
	for i := range s.writer.followers {
		if f := &s.writer.followers[i]; f.Replica == from.Replica() {
			return f
		}
	}
	return nil
}

// Status is how an attempt at a write ended.
type Status uint8

const (
	// Committed: the write has a position, from this attempt or an earlier one.
	Committed Status = iota
	// OutOfTurn: the write that it must follow has not arrived.
	OutOfTurn
	// Forgotten: the shard can't tell whether an earlier attempt was committed.
	Forgotten
	// Interrupted: the write was numbered, and the epoch ended.
	Interrupted
)

// An Outcome has a position if the write was committed.
type Outcome struct {
	Status Status
	// Refusal is the reason, if what was committed is a record.Refused.
	Refusal byte
	Epoch   record.Epoch
	Offset  record.Offset
}

// An Attempt is one try at a write. See api.Write for its fields.
type Attempt struct {
	record.Origin
	After uint64
	Known record.Offset
}

// Admit reports whether an attempt is a new write, with no earlier one missing.
// Otherwise it sees to it that done is called. The shard must be serving.
func (s *Shard) Admit(a Attempt, done func(Outcome)) bool {
	w := s.writer
	past := s.state.producers.find(a.Producer)
	if write, ok := s.state.producers.recall(past, a.Origin); ok {
		s.log.Count(tally.RetryRemembered)
		done(write.outcome())
		return false
	}
	last := max(past.newest.sequence, w.numbered[a.Producer])
	if a.Sequence <= last && w.await(a.Origin, done) {
		s.log.Count(tally.RetryPending)
		return false
	}
	switch {
	case a.Sequence <= last || a.Known < past.since:
		s.log.Count(tally.RetryForgotten)
		done(Outcome{Status: Forgotten})
	case a.After > last:
		s.log.Count(tally.OutOfTurn)
		done(Outcome{Status: OutOfTurn})
	default:
		return true
	}
	return false
}

// await has done called too when a pending write ends, if there is one from origin.
func (w *writer) await(origin record.Origin, done func(Outcome)) bool {
	for i := range slices.Backward(w.pending) {
		if p := &w.pending[i]; p.origin.Producer == origin.Producer && p.origin.Sequence == origin.Sequence {
			earlier := p.done
			p.done = func(o Outcome) { earlier(o); done(o) }
			return true
		}
	}
	return false
}

// Backlog returns how much of the limit on pending writes is used, from 0 to 1
// and beyond. A shard may take only half, so that one that is stuck leaves room.
func (s *Shard) Backlog() float64 {
	return float64(max(s.log.pendingBytes, 2*s.writer.pendingBytes)) / float64(s.log.PendingBytes)
}

// Next returns the offset that the next record appended will get.
func (s *Shard) Next() record.Offset { return s.window.end() }

// Append numbers the records of one write. If they have an origin, Admit has
// just accepted it, and done is not nil.
func (s *Shard) Append(records []record.Record, done func(Outcome)) {
	w := s.writer
	p := pendingWrite{origin: records[0].Origin(), first: s.Next(), done: done}
	for _, r := range records {
		p.bytes += len(r) + recordOverhead
	}
	if p.origin.Producer != 0 {
		w.numbered[p.origin.Producer] = p.origin.Sequence
	}
	w.pending = append(w.pending, p)
	w.pendingBytes += p.bytes
	s.log.pendingBytes += p.bytes
	s.window.add(s.segment.Epoch, records)
	s.log.dirty.add(s)
}

// replicate sends each follower what it has not been sent.
func (s *Shard) replicate() {
	for i := range s.writer.followers {
		if f := &s.writer.followers[i]; f.sent < s.tail {
			s.send(f, false)
		}
	}
}

func (s *Shard) send(f *follower, poll bool) {
	if f.leftBehind = f.leftBehind || f.sent < s.window.start; f.leftBehind {
		return
	}
	run := record.Run{Shard: s.ID, Epoch: s.segment.Epoch, First: f.sent}
	run.Records, _ = s.window.records(f.sent, s.tail, sendBytes)
	e := s.log.ToNode(f.Node, peer.Replication)
	e.Replicates = append(e.Replicates, peer.Replicate{Run: run, Commit: s.commit, Poll: poll})
	if f.sent, f.told = run.End(), s.commit; f.sent < s.tail {
		s.log.dirty.add(s)
	}
}

// tellCommits tells followers of commits that no later record has carried.
func (l *Log) tellCommits() {
	l.untold.drain(func(s *Shard) {
		if !s.Serving() {
			return
		}
		for i := range s.writer.followers {
			if f := &s.writer.followers[i]; f.told < s.commit {
				s.send(f, false)
			}
		}
	})
}

// pollFollowers asks after records that have gone a whole sweep unacknowledged.
func (s *Shard) pollFollowers() {
	if !s.Serving() {
		return
	}
	for i := range s.writer.followers {
		f := &s.writer.followers[i]
		if f.synced < f.polled {
			s.send(f, true)
		}
		f.polled, f.rewound = f.sent, false
	}
}

func (s *Shard) onAck(from peer.Sender, ack peer.Ack) {
	f := s.follower(from, ack.At)
	if f == nil || !s.open() || ack.Synced > s.tail {
		return
	}
	f.synced = max(f.synced, ack.Synced)
	if ack.Gap && !f.rewound && f.synced <= ack.Tail && ack.Tail < f.sent {
		s.log.Count(tally.Rewound)
		f.sent, f.rewound = ack.Tail, true
		s.log.dirty.add(s)
	}
	s.advanceCommit()
}

// advanceCommit commits what any two replicas have synced.
func (s *Shard) advanceCommit() {
	first, second := s.synced, s.segment.Start
	for i := range s.writer.followers {
		synced := s.writer.followers[i].synced
		first, second = max(first, synced), max(second, min(first, synced))
	}
	if second > s.commit {
		s.commit = second
		s.log.untold.add(s)
		s.applyWindow()
	}
}

// settle answers the pending write that begins with e, which has just been applied.
func (w *writer) settle(l *Log, e record.Entry) {
	if len(w.pending) == 0 || w.pending[0].first != e.Offset {
		return
	}
	p := w.pending[0]
	w.pending[0], w.pending = pendingWrite{}, w.pending[1:]
	w.pendingBytes -= p.bytes
	l.pendingBytes -= p.bytes
	if w.numbered[p.origin.Producer] == p.origin.Sequence {
		delete(w.numbered, p.origin.Producer)
	}
	if p.done != nil {
		p.done(pastWriteOf(e, p.origin.Sequence).outcome())
	}
}

// interrupt answers the writes that were pending when the epoch closed.
func (w *writer) interrupt(l *Log) {
	l.pendingBytes -= w.pendingBytes
	for _, p := range w.pending {
		if p.done != nil {
			p.done(Outcome{Status: Interrupted})
		}
	}
}

// onDeposed stops the writer for good: only a new epoch goes on from here.
func (s *Shard) onDeposed(at peer.At) {
	if s.writer != nil && at == s.at() && s.open() {
		s.log.Count(tally.WriterToldSealed)
		s.seal(at.Epoch)
	}
}
