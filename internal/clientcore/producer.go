package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
)

// This file lets a session write for a caller that numbers its own writes, and may send
// them again through other sessions. The log tells a retry by its producer and sequence,
// whoever brings it. What a session normally knows of its own writes, the caller must say:
//
//	the session's own writes                       a caller's
//	numbered for each shard                        numbered across shards, so each has gaps
//	the floor is the oldest in the queue           the caller may not have heard of older ones
//	known rises until an attempt is in doubt       known is fixed by the caller's Mark
//	in doubt once an attempt is lost               in doubt from the start, if it is resent

// A Mark has, for each shard, an offset below which everything is committed. Every
// attempt at a write that is first sent later lies beyond it, so it will do as the
// write's known through any session. It is never modified.
type Mark []uint64

// A Numbering is what a caller says about one of its writes.
type Numbering struct {
	// Sequence must rise from each write of a Producer to the next. It may be from Tagged.
	Sequence uint64
	// Floor is the lowest sequence that the caller may yet send again. It has no tag.
	Floor uint64
	// Mark is one that the caller had before it first sent the write, to anyone.
	Mark Mark
	// Resent says that the caller has sent the write before.
	Resent bool
}

// Tagged returns the sequence that a shard is to know a caller's append by: see api.TagSequence. nonce is the
// random part of the append's mark. A mark from before api.ClusterVersion4 has none, and then there is no tag.
//
// Every release must compute the same tag, or a resent append could be stored twice.
func Tagged(sequence, nonce uint64, w *api.Write) uint64 {
	if nonce == 0 {
		return sequence
	}
	var sum xxhash.Digest
	sum.ResetWithSeed(nonce)
	_, _ = sum.WriteString(w.Name) // Neither can fail.
	for _, event := range w.Events {
		_, _ = sum.Write(event)
	}
	return api.TagSequence(sequence, sum.Sum64())
}

// A Producer is one caller's writes through this session. Several may have the same
// id, in any sessions, but the caller must heed only the results of the newest.
type Producer struct {
	s  *Session
	id uint64
	// queues has those that aren't empty, by shard. It is only looked up.
	queues map[uint32]*writeQueue
	// lastUntagged is the last sequence that it was given without a tag.
	lastUntagged uint64
}

// Producer returns a producer with this id, which must not be 0. It needs no closing.
func (s *Session) Producer(id uint64) *Producer {
	return &Producer{s: s, id: id, queues: map[uint32]*writeQueue{}}
}

// Write is Session.Write for a write that the caller has numbered.
func (p *Producer) Write(w *api.Write, n Numbering, deadline time.Duration, done func(Result)) Op {
	sh := &p.s.shards[p.s.ShardOf(w.Name)]
	q := p.queues[sh.id]
	if q == nil {
		q = &writeQueue{producer: p}
		q.init(p.s, sh)
		p.queues[sh.id] = q
		sh.guests.add(q)
	}
	q.callerFloor = n.Floor
	if api.UntagSequence(n.Sequence) == n.Sequence {
		p.lastUntagged = n.Sequence
	}
	w.Producer, w.Sequence, w.Known = p.id, n.Sequence, n.Mark[sh.id]
	return q.start(&write{body: w, done: done, uncertain: n.Resent}, deadline)
}

// Abandon ends all its writes, for a caller that has left and will send them elsewhere. The
// newest go first: if one were sent after an earlier one had been dropped, it would pass that.
func (p *Producer) Abandon(cause error) {
	for _, shard := range slices.Sorted(maps.Keys(p.queues)) {
		for q := p.queues[shard]; q != nil && q.tail != nil; {
			q.tail.Cancel(cause)
		}
	}
}

// drop lets go of a queue that has become empty.
func (p *Producer) drop(q *writeQueue) {
	q.leaveLine()
	q.shard.guests.remove(q)
	delete(p.queues, q.shard.id)
}

// floor returns the floor for an attempt with this sequence. If the caller is further
// behind than a shard allows, it may be told that its oldest writes are forgotten.
func (q *writeQueue) floor(sequence uint64) uint64 {
	oldest := q.head.body.Sequence
	if q.producer == nil {
		return oldest
	}
	own := api.UntagSequence(sequence)
	floor := max(min(q.callerFloor, api.UntagSequence(oldest)), own-min(own, api.MaxWritesInFlight))
	if own == sequence || floor <= q.producer.lastUntagged {
		return floor // With a tag it would let the shard forget every write that has none.
	}
	return api.TagSequence(floor, 0)
}

// eachQueue visits the session's own queues for the shard, and then its producers'.
// visit must not start or end any write.
func (sh *shard) eachQueue(visit func(*writeQueue)) {
	if sh.writes != nil {
		visit(sh.writes)
	}
	if sh.patient != nil {
		visit(sh.patient)
	}
	for _, q := range sh.guests.items {
		visit(q)
	}
}

func (sh *shard) hasWrites() bool {
	return (sh.writes != nil && sh.writes.head != nil) || (sh.patient != nil && sh.patient.head != nil) || len(sh.guests.items) > 0
}

// A survey asks every shard how far it has got. Without one, a mark would be old for
// each shard that the session hasn't used lately. If that shard has forgotten any producer
// since, it would refuse the caller's first write, and could not judge one that is resent.
type survey struct {
	unanswered int
	waiting    []func(Mark)
	prompt     timer
}

// Mark calls done with a recent mark, within surveyPatience. A shard that didn't
// answer the last survey is asked again, or one failover would spoil every mark for seconds.
func (s *Session) Mark(done func(Mark)) {
	v, now := &s.survey, s.world.Now()
	v.waiting = append(v.waiting, done)
	if v.unanswered > 0 {
		return
	}
	for i := range s.shards {
		if sh := &s.shards[i]; now >= sh.surveyAt {
			v.unanswered++
			s.Ping(sh.id, now+surveyPatience, s.onSurveyed)
		}
	}
	if v.unanswered == 0 {
		v.prompt.fire = s.giveMark
		s.timers.set(&v.prompt, now)
	}
}

func (s *Session) onSurveyed(r Result) {
	if r.Err == nil {
		s.shards[r.Shard].surveyAt = r.Sent + api.MarkInterval
	}
	s.survey.unanswered--
	if s.survey.unanswered == 0 {
		s.giveMark()
	}
}

func (s *Session) giveMark() {
	mark := make(Mark, len(s.shards))
	for i := range s.shards {
		mark[i] = s.shards[i].known
	}
	waiting := s.survey.waiting
	s.survey.waiting = nil
	for _, done := range waiting {
		done(mark)
	}
}
