package clientcore

import "github.com/harborline/tideline/api"

// An append that waits for room for its idempotency key holds up every write behind it. So
// such appends have a queue of their own in each shard, under a second producer, and
// registrations and other streams pass them. Three rules keep a stream's appends in order:
//
//   - An append joins that queue if its stream has an unfinished append there.
//   - Nothing is sent from that queue until the earlier writes of the ordinary one have ended.
//   - An append that has ended may yet arrive. The shard turns it away only once it has numbered
//     a later write of the same producer. Until then, its stream stays in the same queue.

// maxStrayStreams bounds the streams that the third rule keeps in a patient queue. Beyond
// it the queue takes one new stream at a time, since only an answer of its own frees the rest.
const maxStrayStreams = 4096

// queueFor returns the session's own queue for w, and the producer that it writes as.
func (s *Session) queueFor(w *api.Write) (*writeQueue, uint64) {
	sh := &s.shards[s.ShardOf(w.Name)]
	ordinary := s.ordinaryQueue(sh)
	if w.WaitForKey && sh.patient == nil {
		sh.patient = &writeQueue{streams: map[string]int{}, strayStreams: map[string]bool{}}
		sh.patient.init(s, sh)
	}
	if !sh.isForPatient(w) {
		w.WaitForKey = false // It would hold up the registrations.
		return ordinary, s.producer
	}
	sh.patient.streams[w.Name]++
	return sh.patient, s.producer ^ patientProducerBit
}

func (sh *shard) isForPatient(w *api.Write) bool {
	switch q := sh.patient; {
	case q == nil || len(w.Events) == 0:
		return false
	case q.streams[w.Name] > 0 || q.strayStreams[w.Name]:
		return true
	default:
		// The ordinary queue doesn't note which streams have strays.
		return w.WaitForKey && sh.writes.lastStray == 0 && (len(q.strayStreams) < maxStrayStreams || q.head == nil)
	}
}

// patientProducerBit tells the second producer from the first. Both are odd, so neither is 0.
const patientProducerBit = 1 << 63

// awaitsEarlier reports whether w is in the patient queue, and would pass a write in the ordinary one.
func (w *write) awaitsEarlier() bool {
	sh := w.queue.shard
	return w.queue == sh.patient && sh.writes.head != nil && sh.writes.head.order < w.order
}

// noteEnd is for a write that is ending, with the answer r or with none.
func (w *write) noteEnd(r *api.Response) {
	q, stream := w.queue, w.body.Name
	switch {
	case q.producer != nil:
	case r != nil && numbered(r.Code):
		if q.lastStray != 0 && q.lastStray < w.body.Sequence {
			q.lastStray = 0
			clear(q.strayStreams)
		}
	case len(w.body.Events) > 0 && (w.mayTakeEffect() || w.doubtful()):
		q.lastStray = max(q.lastStray, w.body.Sequence)
		if q == q.shard.patient {
			q.strayStreams[stream] = true
		} else {
			q.shard.takeBack(stream)
		}
	}
	if q == q.shard.patient {
		q.countOut(stream)
	}
}

// numbered reports whether code says that the write, or its refusal, is committed.
func numbered(code api.Code) bool {
	return code == api.Code_OK || code == api.Code_KEYS_FULL || final(code)
}

func (q *writeQueue) countOut(stream string) {
	if q.streams[stream]--; q.streams[stream] == 0 {
		delete(q.streams, stream)
	}
}

// takeBack moves a stream's appends from the patient queue to the ordinary one,
// where an earlier one is ending. None has been sent, since they were waiting for that.
func (sh *shard) takeBack(stream string) {
	from, to := sh.patient, sh.writes
	if from == nil {
		return
	}
	for next := from.head; from.streams[stream] > 0; {
		w := next
		if next = w.next; w.body.Name == stream {
			from.remove(w)
			from.countOut(stream)
			w.body.Producer, w.body.Sequence, w.body.WaitForKey = to.s.producer, to.count+1, false
			to.push(w)
		}
	}
	if from.head == nil {
		from.s.timers.stop(&from.rest)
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
