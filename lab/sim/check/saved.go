package check

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// saved checks P1: what is committed is on two disks, was asked for, and is
// there once; what is acknowledged is committed where the answer says; what is
// refused never commits; and conditions are decided on the true log.
type saved struct {
	*ledger
	attempts  map[origin]attempt
	written   map[origin]*entry // The first record of each committed write.
	lastEvent map[string]record.Offset
	allowed   map[content]allowance
	acked     map[line][]*Call // In the order in which they were made.
	calls     int
	keys      *keys
	replaced  *replaced
	fenced    *fenced
}

// An attempt is the last sending of a write.
type attempt struct {
	write *api.Write
	sent  time.Duration
}

// An allowance is how many more times a content may commit: once for each call
// that carried it and wasn't refused.
type allowance struct {
	left     int
	lastCall time.Duration
}

// An origin names a write across the client's attempts at it.
type origin struct {
	shard              record.ShardID
	producer, sequence uint64
}

// A content is what a caller put into one record.
type content struct {
	kind       record.Kind
	name, data string
}

// A line is the appends that keep their order: one client's, to one stream.
type line struct {
	client int
	stream string
	// aside is set for a saved cursor, a command or a change of a fence, which may pass appends that wait for room for their keys.
	aside bool
}

func newSaved(l *ledger) *saved {
	return &saved{
		ledger: l, attempts: map[origin]attempt{}, written: map[origin]*entry{},
		lastEvent: map[string]record.Offset{}, allowed: map[content]allowance{}, acked: map[line][]*Call{},
		keys:     &keys{l, map[keyName][]decision{}, map[keyName][]arrival{}},
		replaced: &replaced{l, map[target]*change{}}, fenced: &fenced{l, map[fenceName]uint64{}},
	}
}

func contentsOf(w *api.Write) []content {
	switch {
	case w.Register != nil:
		return []content{{record.Registered, w.Name, w.Register.Instance + " " + w.Register.Endpoint}}
	case w.Update != nil:
		return []content{{record.Updated, w.Name, w.Update.Instance + " " + w.Update.Endpoint}}
	case w.Deregister != nil:
		return []content{{record.Deregistered, w.Name, w.Deregister.Instance}}
	case w.Cursor != nil:
		return []content{{record.CursorSaved, w.Name, string(w.Cursor)}}
	case w.GetCommand().GetOperation() == api.OpDeleteStream:
		return []content{{record.Deleted, w.Name, ""}}
	case w.Command != nil:
		return []content{{record.Command, w.Name, ""}}
	case w.FenceChange != nil:
		return []content{{record.FenceChanged, w.Name, ""}}
	}
	contents := make([]content, len(w.Events))
	for i, event := range w.Events {
		contents[i] = content{record.Event, w.Name, string(event)}
	}
	return contents
}

func (e *entry) content() content {
	c := content{kind: e.Record.Kind(), name: string(e.Record.Name())}
	switch c.kind {
	case record.Registered, record.Updated:
		c.data = e.instance.Instance + " " + e.instance.Endpoint
	case record.Deregistered:
		c.data = e.instance.Instance
	case record.Command, record.Deleted: // Only its machine knows how its data follows from the write.
	default:
		c.data = string(e.Record.Data())
	}
	return c
}

func (c *saved) attempted(shard record.ShardID, w *api.Write) {
	c.attempts[origin{shard, w.Producer, w.Sequence}] = attempt{w, c.Now()}
}

// attemptOf returns the last attempt at the write that a record begins, which is zero if there is none.
func (c *saved) attemptOf(e *entry) attempt {
	from := e.Record.Origin()
	if from.Producer == 0 {
		return attempt{}
	}
	return c.attempts[origin{e.shard, from.Producer, from.Sequence}]
}

func (c *saved) committed(e *entry) {
	if e.copies() < 2 {
		c.failf("P1", "%v is committed with %d synced copies", e, e.copies())
	}
	var last attempt
	if from := e.Record.Origin(); from.Producer != 0 {
		key := origin{e.shard, from.Producer, from.Sequence}
		if first := c.written[key]; first != nil {
			c.failf("P1", "one write was committed twice, as %v and %v", first, e)
		}
		c.written[key] = e
		last = c.attempts[key]
		w := last.write
		code, _ := decisionCode(e)
		decides := code != api.Code_OVERTAKEN // Its client then makes a new write.
		if hasKey(w) {
			c.keys.committed(w, e)
			_, decides = decisionCode(e)
		}
		if w != nil && w.IfNext != nil && decides {
			c.decided(w, e)
		}
	}
	c.replaced.committed(e, last)
	c.fenced.committed(e, last.write, hasKey(last.write) && c.keys.isStored(last.write))
	kind := e.Record.Kind()
	if kind == record.Event {
		c.lastEvent[string(e.Record.Name())] = e.Offset
	} else if kind == record.Deleted {
		c.deleted(e, last)
	}
	c.noteTrim(e, last.write)
	_, fired := e.Record.Timer()
	unasked := fired || kind == record.Command && e.Record.Origin().Producer == 0 // Its machine's checker judges it.
	if !unasked && kind != record.Expired && kind != record.Refused && kind != record.KeyTick && !e.isFlip() {
		c.spend(e.content())
	}
}

// deleted checks that a deletion removes nothing that may have come after its call.
func (c *saved) deleted(e *entry, a attempt) {
	stream := string(e.Record.Name())
	if offset, ok := c.lastEvent[stream]; ok && a.write != nil && a.write.MaxRevision != nil && offset >= c.shards[e.shard].base {
		for offset > c.shards[e.shard].base && !c.at(e.shard, offset).Record.BeginsWrite() {
			offset-- // Only a batch's first event names its producer.
		}
		c.replaced.overwrote(e, a, c.at(e.shard, offset))
	}
	delete(c.lastEvent, stream)
}

func (c *saved) spend(what content) {
	a := c.allowed[what]
	a.left--
	c.allowed[what] = a
	if a.left < 0 {
		c.failf("P1", "%q is in %q more often than it was sent and not refused", what.data, what.name)
	}
}

// decided checks the outcome of a conditional append. The writer may or may not
// have known that the stream's last event was forgotten.
func (c *saved) decided(w *api.Write, e *entry) {
	if e.Record.Kind() == record.Refused && slices.Contains([]api.Code{api.Code_OVER_QUOTA, api.Code_OVER_RATE, api.Code_NO_TIMER}, api.Code(e.Record.Data()[0])) {
		return // That says nothing of the condition.
	}
	var next uint64
	last, any := c.lastEvent[w.Name]
	if any {
		next = uint64(last) + 1
	}
	trimmed := any && last < c.shards[e.shard].forgotten
	holds := *w.IfNext == next
	if trimmed && (holds || *w.IfNext == 0) {
		return
	}
	if refused := e.Record.Kind() == record.Refused; refused == holds {
		c.failf("P1", "%v: the condition was next = %d and next was %d, yet refused = %t", e, *w.IfNext, next, refused)
	}
}

func (c *saved) answered(shard record.ShardID, w *api.Write, r *api.Response) {
	if hasKey(w) {
		c.keys.answered(shard, w, r)
	}
	if name, ok := targetOf(w); ok && r.Code == api.Code_CONFLICT {
		c.replaced.answered(shard, name, r)
	}
	e := c.written[origin{shard, w.Producer, w.Sequence}]
	switch r.Code {
	case api.Code_OK:
		c.acknowledged(shard, w, r)
		e = c.written[origin{shard, w.Producer, w.Sequence}]
		if e == nil || (uint64(e.Offset) != r.Offset && !c.repeats(shard, w)) {
			c.failf("P1", "a write was acknowledged at offset %d of shard %d, which another write made", r.Offset, shard)
		}
	case api.Code_CONFLICT, api.Code_NO_LEASE, api.Code_REPLACED, api.Code_STATE_FULL, api.Code_TRIMMED, api.Code_KEY_REUSED, api.Code_KEYS_FULL,
		api.Code_OVERTAKEN, api.Code_FENCED, api.Code_OVER_QUOTA, api.Code_OVER_RATE, api.Code_NO_TIMER:
		if e != nil && e.Record.Kind() != record.Refused {
			c.failf("P1", "a write was answered %v, but is committed as %v", r.Code, e)
		}
	}
}

// repeats reports whether an acknowledged write stored nothing itself, because another had its key.
func (c *saved) repeats(shard record.ShardID, w *api.Write) bool {
	e := c.written[origin{shard, w.Producer, w.Sequence}]
	return hasKey(w) && e != nil && e.Record.Kind() == record.Refused
}

func (c *saved) acknowledged(shard record.ShardID, w *api.Write, r *api.Response) {
	contents := contentsOf(w)
	c.commit(shard, record.Offset(max(r.Next, r.Offset+uint64(len(contents)))))
	for i, want := range contents {
		e := c.at(shard, record.Offset(r.Offset)+record.Offset(i))
		if uint64(e.Epoch) != r.Epoch || e.content() != want {
			c.failf("P1", "%q was acknowledged in epoch %d at the offset of %v", want.data, r.Epoch, e)
		}
	}
}

// A Call is a write as the caller of the client library sees it.
type Call struct {
	*saved
	write  *api.Write
	line   line
	shard  record.ShardID
	number int
	began  time.Duration
	floor  record.Offset // All that was committed when the call began lies below it.
	offset uint64
}

// Called notes that a client was asked to write.
func (c *Checker) Called(client int, w *api.Write) *Call {
	s, shard := c.saved, record.ShardID(api.ShardOf(w.Name, c.ledger.Shards))
	for _, what := range contentsOf(w) {
		s.allowed[what] = allowance{left: s.allowed[what].left + 1, lastCall: s.Now()}
	}
	s.calls++
	return &Call{saved: s, write: w, line: line{client, w.Name, w.Cursor != nil || w.FenceChange != nil || w.Command != nil}, shard: shard, number: s.calls, began: s.Now(), floor: s.next(shard)}
}

// Acknowledged checks the answer with which the call succeeded.
func (call *Call) Acknowledged(r *api.Response) {
	if call.waived {
		return
	}
	call.acknowledged(call.shard, call.write, r)
	if call.repeats(call.shard, call.write) {
		return // Its position, and so its place in the order, is that of an earlier call.
	}
	if call.offset = r.Offset; record.Offset(r.Offset) < call.floor {
		call.failf("P1", "a write to shard %d got offset %d, though %d records were committed before it began",
			call.shard, r.Offset, call.floor)
	}
	first := call.written[origin{call.shard, call.write.Producer, call.write.Sequence}]
	if first != nil && first.Record.Kind() == record.Refused && len(call.write.Events) == 0 {
		return // It was overtaken, and its client made it again after its later writes. An append never is.
	}
	// The others are in order among themselves, so the two neighbours stand for them all.
	acked := call.acked[call.line]
	i, _ := slices.BinarySearchFunc(acked, call.number, func(other *Call, number int) int { return cmp.Compare(other.number, number) })
	for _, other := range acked[max(i-1, 0):min(i+1, len(acked))] {
		if other.offset == call.offset || (other.number < call.number) != (other.offset < call.offset) {
			call.failf("P1", "one client's writes to %q are out of order, at %d and %d", call.write.Name, other.offset, call.offset)
		}
	}
	call.acked[call.line] = slices.Insert(acked, i, call)
}

// Refused notes that the caller was told that the write never takes effect. r is the
// answer that said so, or nil. One that says that a lease has ended is checked on the wire.
func (call *Call) Refused(r *api.Response) {
	leaseEnded := call.write.Register != nil && saysEnded(r.GetCode())
	// A fence binds only the calls that have the same token, which fenced checks.
	if hasKey(call.write) && !call.waived && !leaseEnded && r.GetCode() != api.Code_FENCED {
		call.keys.refused(call.write)
	}
	for _, what := range contentsOf(call.write) {
		call.spend(what)
	}
}

// same reports whether a client was shown exactly this entry.
func (e *entry) same(shown *api.Entry) bool {
	return shown.Offset == uint64(e.Offset) && shown.Epoch == uint64(e.Epoch) && shown.Name == string(e.Record.Name()) &&
		shown.Kind == e.shownKind() && (shown.Kind == api.Entry_DELETED && shown.Data == nil || bytes.Equal(shown.Data, e.Record.Data()))
}

func (e *entry) shownKind() api.Entry_Kind {
	switch {
	case e.Record.Kind() != record.CursorSaved:
		return api.Entry_Kind(e.Record.Kind())
	case len(e.Record.Data()) == 0:
		return api.Entry_VALUE_DELETED
	}
	return api.Entry_VALUE_PUT
}
