package session

import "github.com/harborline/tideline/api"

// An append that waits for room for its idempotency key holds up every write behind it. So
// such appends have a queue of their own in each shard, under a second producer, and
// registrations and other streams pass them. Two rules keep a stream's appends in order:
//
//   - An append joins that queue if its stream has an unfinished append there.
//   - Nothing is sent from that queue until the earlier writes of the ordinary one have ended.

// queueFor returns the session's own queue for w, and the producer that it writes as.
func (s *Session) queueFor(w *api.Write) (*writeQueue, uint64) {
	sh := &s.shards[s.ShardOf(w.Name)]
	if w.WaitForKey && sh.patient == nil {
		sh.patient = &writeQueue{streams: map[string]int{}}
		sh.patient.init(s, sh)
	}
	q := sh.patient
	if q == nil || len(w.Events) == 0 || (!w.WaitForKey && q.streams[w.Name] == 0) {
		return &sh.writes, s.producer
	}
	q.streams[w.Name]++
	return q, s.producer ^ patientProducerBit
}

// patientProducerBit tells the second producer from the first. Both are odd, so neither is 0.
const patientProducerBit = 1 << 63

// awaitsEarlier reports whether w is in the patient queue, and would pass a write in the ordinary one.
func (w *write) awaitsEarlier() bool {
	sh := w.queue.shard
	return w.queue == sh.patient && sh.writes.head != nil && sh.writes.head.order < w.order
}

// onEnded keeps the patient queue up to date with a write that has left its own.
func (sh *shard) onEnded(w *write) {
	switch q, stream := sh.patient, w.body.Name; {
	case q == nil:
	case q != w.queue:
		q.pump()
	case q.streams[stream] == 1:
		delete(q.streams, stream)
	default:
		q.streams[stream]--
	}
}

// endLongWaits is for a queue that has just been turned away for want of room for a key.
func (q *writeQueue) endLongWaits() {
	var overdue []*write
	for w := q.head; w != nil && q.s.world.Now()-w.began >= longestKeyWait; w = w.next {
		if w.keyed() {
			overdue = append(overdue, w)
		}
	}
	for _, w := range overdue {
		w.Cancel(ErrKeysFull)
	}
}
