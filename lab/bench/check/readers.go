package check

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/bench/history"
)

// currentWithin is how far behind a watcher may be and still count as current.
const currentWithin = time.Second

// A reader is a watcher, a replay or the read-back of a shard.
type reader struct {
	id     uint64
	role   history.Role
	topic  history.Topic
	places map[uint32]*place // By shard.
	last   *place            // Spares most readers the map.

	// begunElsewhere is set if another member of the team has a place of it.
	begunElsewhere bool

	attached bool
	// since is when it attached or returned. It doesn't wait for what was due before.
	since time.Duration
	// behind counts the places where it has not been current since it returned.
	behind int
}

// A place is where a reader is in one shard.
type place struct {
	shard  *shard
	index  *topic
	next   uint64 // It has had everything below.
	behind bool
	// thinned is the offset below which it may go past entries that have expired.
	thinned uint64
	// hint is where next was last found in the index.
	hint int
}

// ahead returns the offsets in the place's index that are not below next. Far
// from the end a search is slow, but next is usually just after where it was.
func (p *place) ahead() []uint64 {
	offsets := p.index.offsets
	isFirst := func(i int) bool {
		return i <= len(offsets) && (i == 0 || offsets[i-1] < p.next) && (i == len(offsets) || offsets[i] >= p.next)
	}
	switch {
	case isFirst(p.hint):
	case isFirst(p.hint + 1):
		p.hint++
	default:
		p.hint = p.index.search(p.next)
	}
	return offsets[p.hint:]
}

// A delivery is one whose wait is not yet known, because the writer's record has not arrived.
type delivery struct {
	offset     uint64
	since, got time.Duration
}

func (w *reader) begun() bool { return len(w.places) > 0 || w.begunElsewhere }

func (w *reader) String() string {
	role := map[history.Role]string{history.Replayer: "replay", history.ReadBack: "read-back"}[w.role]
	if role == "" {
		role = "watcher"
	}
	return fmt.Sprintf("%s %x of %v", role, w.id, w.topic)
}

func (c *Checker) onAttach(r *history.Record) {
	w := c.readers[r.Reader]
	if w == nil {
		w = &reader{id: r.Reader, role: r.Role, topic: r.Topic, places: map[uint32]*place{}}
		c.readers[r.Reader] = w
	}
	c.readBack = c.readBack || r.Role == history.ReadBack
	w.attached, w.since = true, r.Got
	if r.Due != 0 && w.role == history.Watcher {
		w.since, w.behind = r.Due, len(w.places)
		for _, p := range w.places {
			p.behind = true
		}
	}
}

func (c *Checker) onReader(w *reader, r *history.Record) {
	switch r.Op {
	case history.Detach:
		c.onDetach(w, r)
		return
	case history.Failure:
		clause := "P3e"
		if w.role == history.ReadBack {
			clause = "P1a"
		}
		c.found(clause, "%v failed at %v: %s", w, r.Got, r.Text)
		return
	case history.Horizon:
		c.queueRead(r, w.topic, false)
		return
	case history.Resync:
		if w.topic.IsGroup() && w.begun() && w.places[r.Shard] == nil { // It is the late snapshot of a shard.
			c.place(w, r)
			c.queueRead(r, w.topic, true)
			return
		}
	}

	p := c.place(w, r)
	switch r.Op {
	case history.Entry:
		c.onEntry(w, p, r)
	case history.Seek:
		p.next = r.Offset
		if w.role == history.ReadBack {
			p.shard.settled.rereadFrom = max(r.Offset, p.thinned)
		}
	case history.Thinned:
		if !c.before(r.Got, c.config.Retention) { // Until then, only other users' records can be gone.
			p.thinned = max(p.thinned, r.Offset)
			p.shard.settled.rereadFrom = max(p.shard.settled.rereadFrom, p.thinned)
		}
	case history.Resync:
		c.onResync(w, p, r)
	default:
		// A node that is a little behind may mark a position that the reader is past.
		if r.Offset > p.next {
			c.pass(w, p, r, r.Offset)
		}
		c.queueRead(r, w.topic, r.Op == history.Snapshot)
	}
	if p.behind {
		c.checkCurrent(w, p, r.Got)
	}
}

// place returns the reader's place in r's shard. The first record there fixes where it starts.
func (c *Checker) place(w *reader, r *history.Record) *place {
	if w.last == nil || w.last.shard.id != r.Shard {
		w.last = w.places[r.Shard]
	}
	if w.last == nil {
		s := c.shard(r.Shard)
		w.last = &place{shard: s, index: s.topic(w.topic), next: r.Offset}
		w.places[r.Shard] = w.last
	}
	return w.last
}

func (c *Checker) onEntry(w *reader, p *place, r *history.Record) {
	s := p.shard
	if r.Offset < p.next {
		c.found("P3a", "%v got shard %d offset %d at %v, when it already had everything below %d", w, s.id, r.Offset, r.Got, p.next)
		return
	}
	var e *entry
	switch {
	case !w.topic.Contains(r.Topic):
		c.found("P3a", "%v got shard %d offset %d, which is %v", w, s.id, r.Offset, contentOf(r))
	case r.Topic == history.Foreign && c.config.Shared && s.at(r.Offset) == nil:
	case r.Offset < s.floor && w.role == history.ReadBack:
		addDigest(&s.settled.reread, r.Offset, contentOf(r))
	default:
		e = c.merge(s, r)
	}
	c.pass(w, p, r, r.Offset+1)

	if e != nil && w.role == history.Watcher && e.kind != history.Expired {
		if d := (delivery{r.Offset, w.since, r.Got}); e.claimed() {
			c.timeDelivery(e, d)
		} else {
			s.untimed = append(s.untimed, d)
		}
	}
}

// pass moves a reader to next. It has been given nothing below r.Offset on the way.
func (c *Checker) pass(w *reader, p *place, r *history.Record, next uint64) {
	s, t := p.shard, p.index
	if end := min(r.Offset, p.thinned); p.next < end {
		c.reads = append(c.reads, read{op: history.Horizon, shard: s.id, from: p.next, next: end, got: r.Got})
		p.next = end
	}
	if p.next < r.Offset {
		if ahead := p.ahead(); len(ahead) > 0 && ahead[0] < r.Offset {
			skipped := s.at(ahead[0])
			c.found(skipClause(w, r, skipped), "%v went from offset %d to %d of shard %d at %v, past %d entries; the first is %v of epoch %d at offset %d, seen at %v",
				w, p.next, r.Offset, s.id, r.Got, t.search(r.Offset)-t.search(p.next), skipped.content, skipped.epoch, ahead[0], skipped.seen)
		}
	}
	if from := max(p.next, s.floor); !t.covers(from, next) {
		t.passed = t.passed.Add(record.Range{From: record.Offset(from), To: record.Offset(next)})
	}
	p.next = next
}

func skipClause(w *reader, r *history.Record, skipped *entry) string {
	switch {
	case w.role == history.ReadBack && skipped.kind != history.Event:
		return "P1f"
	case w.role == history.ReadBack && !skipped.claimed():
		return "P1c"
	case w.role == history.ReadBack:
		return "P1a"
	case w.role == history.Replayer:
		return "P4c"
	case r.Op == history.Progress:
		return "P3b"
	case r.Op == history.Snapshot:
		return "P3c"
	}
	return "P3a"
}

func (c *Checker) onResync(w *reader, p *place, r *history.Record) {
	s := p.shard
	c.tallies.Resyncs++
	if r.Offset < p.next {
		c.found("P3c", "%v was resynced at %v back to offset %d of shard %d, from %d", w, r.Got, r.Offset, s.id, p.next)
	}
	if i := s.all.search(p.next); p.next >= s.floor && i < len(s.all.offsets) {
		// The entry before the reader's place bounds the age of all that it lacked.
		if e := s.at(s.all.offsets[max(0, i-1)]); e.claimed() && c.before(r.Got, e.sent+c.config.Retention) {
			c.found(NeedlessResync, "%v was resynced at %v from offset %d of shard %d, which was written at %v", w, r.Got, p.next, s.id, e.sent)
		}
	}
	p.next = r.Offset
	if w.topic.IsService() || w.topic.IsGroup() {
		c.queueRead(r, w.topic, true)
	}
}

// checkCurrent notes when a watcher that returned lacks nothing from before
// that, and nothing older than currentWithin.
func (c *Checker) checkCurrent(w *reader, p *place, now time.Duration) {
	if p.next < p.shard.floor {
		return
	}
	if ahead := p.ahead(); len(ahead) > 0 && p.shard.at(ahead[0]).seen < max(w.since, now-currentWithin) {
		return
	}
	p.behind = false
	if w.behind--; w.behind == 0 {
		c.timings.CaughtUp(w.since, now)
	}
}

func (c *Checker) onDetach(w *reader, r *history.Record) {
	if w.behind > 0 { // Cut off again before it had caught up.
		c.timings.CaughtUp(w.since, r.Got)
	}
	w.attached, w.behind = false, 0
	if w.role == history.Replayer || w.role == history.ReadBack {
		delete(c.readers, w.id)
	}
}

// finishReader accounts for what a watcher never got.
func (c *Checker) finishReader(w *reader) {
	if !w.attached || w.role != history.Watcher {
		return
	}
	if w.behind > 0 {
		c.timings.CaughtUp(w.since, history.Never)
	}
	if !w.begun() && c.seat == 0 {
		c.found(StuckWatcher, "%v, attached at %v, never got anything", w, w.since)
	}
	for _, p := range w.places {
		owed := 0
		for _, offset := range p.ahead() {
			if e := p.shard.at(offset); e.claimed() {
				c.timeDelivery(e, delivery{offset, w.since, history.Never})
				owed++
			}
		}
		if owed > 0 {
			c.found(StuckWatcher, "%v ended at offset %d of shard %d, %d acked writes behind", w, p.next, p.shard.id, owed)
		}
	}
}

func (c *Checker) timeDelivery(e *entry, d delivery) {
	if e.due() >= d.since {
		c.timings.Delivery(e.kind, e.due(), d.got)
	}
}

// timeDeliveries times the deliveries whose writes have been acked since.
func (c *Checker) timeDeliveries(s *shard) {
	waiting := s.untimed[:0]
	for _, d := range s.untimed {
		if e := s.at(d.offset); e != nil && e.claimed() {
			c.timeDelivery(e, d)
		} else if c.now-d.got < c.shortestWindow() {
			waiting = append(waiting, d)
		}
	}
	s.untimed = waiting
}
