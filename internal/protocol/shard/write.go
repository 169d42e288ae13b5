package shard

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timers"
)

// A write is a client's, on its way from the session to the log.
type write struct {
	machine.Write
	session *Session
	request *api.Request
	op      *operation.Operation
	// priority is the operation's, unless this stands for a refusal.
	priority operation.Priority
	// machine judges it, or is nil for events.
	machine machine.Machine
	// key is its idempotency key, or nil.
	key *record.Key
	// repeatsStored says that an earlier write with that key is stored, or about to be.
	repeatsStored bool
}

// A spareWrite is the memory that one write after another uses. Admission calls its checks through a table, so a local write would be allocated.
type spareWrite struct{ zero *write }

func (s *spareWrite) take() *write {
	w := s.zero
	if w == nil {
		return new(write)
	}
	s.zero = nil
	return w
}

func (s *spareWrite) release(w *write) {
	*w = write{}
	s.zero = w
}

// isAcknowledged reports whether the caller is told of success, once w is committed with this refusal or with none.
func (w *write) isAcknowledged(refusal byte) bool { return refusal == 0 || w.repeatsStored }

func (w *write) attempt() dedup.Attempt {
	origin := record.Origin{Producer: w.Producer, Sequence: w.Sequence, Floor: w.Floor}
	return dedup.Attempt{Origin: origin, After: w.After, Known: record.Offset(w.Known)}
}

// write numbers a client's write, and answers when it is committed. A write
// whose condition fails, or that the shard's state has no room for, is numbered too,
// as a refusal: otherwise an earlier attempt, still on its way, could succeed after
// the client was told no.
func (s *shard) write(session *Session, r *api.Request, arrived time.Duration) {
	w := s.newWrite(session, r, arrived)
	defer s.set.spare.release(w)
	answer := s.answerer(w)
	if !s.Dedup().Admit(w.attempt(), answer) {
		s.prefetchHead(session, r.Write)
		return
	}
	v, proposal := s.admit(w), machine.Proposal{Kind: record.Event}
	if v == admitted && w.machine != nil {
		proposal, v = s.propose(w)
	}
	switch {
	case v.then == handleAgain:
	case v.then == sayNext:
		session.Send(&api.Response{Id: r.Id, Code: v.code, Message: v.message, Next: uint64(s.Applied())})
	case v.then == sayQuota:
		session.Send(&api.Response{Id: r.Id, Code: v.code, Message: v.message, Limit: api.Response_QUOTA})
	case v.then == sayRate:
		session.Send(&api.Response{Id: r.Id, Code: v.code, Message: v.message, Limit: api.Response_RATE})
	case v.then == sayStopped:
		session.Send(&api.Response{Id: r.Id, Code: v.code, Message: v.message, Limit: api.Response_STOPPED})
	case v.code != api.Code_OK:
		session.Fail(r, v.code, v.message)
	default:
		if s.set.waited.due {
			answer = s.set.waited.sample(s.set.host.Now, answer)
		}
		s.number(w, proposal, v.refusal, answer)
		session.Trace(r.Id).Numbered(s.Next() - 1)
		if s.room.Overdrawn() {
			s.makeRoom()
		}
	}
}

func (s *shard) newWrite(session *Session, r *api.Request, arrived time.Duration) *write {
	op := operation.Of(r)
	w := s.set.spare.take()
	w.session, w.request, w.op, w.priority, w.machine = session, r, op, op.Priority, s.machine(op.Machine)
	w.Write = machine.Write{Write: r.Write, Producer: session.Producer(r.Write.Producer), Tenant: session.Tenant(), Token: session.Token(), Offset: s.Next(), Arrived: arrived}
	if op.Restores && (w.Restoring || w.Command != nil) && session.RunsCluster() {
		w.Tenant = access.NoTenant
	}
	if len(w.IdempotencyKey) > 0 {
		w.key = keyOf(session.Token(), r.Write)
	}
	return w
}

// propose has a write's machine judge it.
func (s *shard) propose(w *write) (machine.Proposal, verdict) {
	proposal := machine.Refuse(api.Code_OVERTAKEN)
	if !s.isOvertaken(w) {
		proposal = w.op.Propose(w.machine, w.Write)
	}
	if proposal.Refusal == api.Code_OK && proposal.Kind == record.Event {
		panic(w.op.Name + " has proposed a record without a kind")
	}
	if proposal.Refusal != api.Code_OVERTAKEN {
		return proposal, refuse(proposal.Refusal)
	}
	s.set.host.Count(coverage.Overtaken)
	s.noteOvertaken(w)
	if w.MaxRevision == nil { // It has seen in place of that.
		return proposal, verdict{code: api.Code_RETRY, message: "the name has just been written", then: sayNext}
	}
	if w.Relayed && !w.ChangesTimer() { // A timer's caller must be able to tell this from a failed condition.
		return proposal, refuse(api.Code_CONFLICT)
	}
	return proposal, refuse(api.Code_OVERTAKEN)
}

// number appends a write's events, its machine's record, or a refusal in their place.
func (s *shard) number(w *write, proposal machine.Proposal, refusal byte, answer dedup.Reply) {
	first := record.Parts{Kind: proposal.Kind, Name: w.Name, Origin: w.attempt().Origin, Data: proposal.Data}
	if w.Fence != nil {
		first.Fields, refusal = s.takeFence(w, refusal)
	}
	if len(s.targets) > 0 && w.isAcknowledged(refusal) {
		s.touchTarget(w)
	}
	if refusal == 0 && first.Kind == record.Command {
		first.Fields = first.Fields.With(record.TagMachine, []byte(w.op.Machine.Name))
	}
	if refusal == 0 && first.Kind == record.Deleted {
		first.Fields = s.deletionFields(first.Fields, w)
	}
	if decidesKey(refusal) {
		first.Key = w.key
	}
	if refusal != 0 {
		first.Kind, first.Data = record.Refused, []byte{refusal}
	}
	if first.Kind != record.Event || first.Key != nil || first.Fields != nil {
		first.Origin.Tenant = w.Tenant // It may add to the shard's state.
	}
	if first.Kind == record.Event {
		s.appendEvents(first, w, answer)
	} else {
		e := record.Entry{Offset: s.Next(), Record: first.Encode()}
		s.Append([]record.Record{e.Record}, &answer)
		if e.Record.RemovesEvents() {
			s.removalsEnd = s.Next()
		}
		if h := s.heads[w.Name]; h != nil && first.Kind == record.Deleted {
			h.advance(e)
		}
		if e.Record.IsDeletion() {
			s.timers.Deleting(w.Name, e.Offset)
		} else if w.op.Machine == timers.Definition {
			s.wakeTimers()
		}
	}
}

// takeFence moves the fence of a write that takes effect. So does its repeat with a later token: its
// caller is told that the write is stored, and relies on earlier holders being shut out from then on.
func (s *shard) takeFence(w *write, refusal byte) (record.Fields, byte) {
	if !w.isAcknowledged(refusal) {
		return nil, refusal
	}
	switch code := s.fences.Check(w.Write); code {
	case api.Code_OK:
		return s.fences.Take(w.Write), refusal
	case api.Code_STATE_FULL:
		return nil, byte(code)
	}
	return nil, refusal
}

// appendEvents gives the first event all of next's parts, and the rest only its name. Each gets the time and the headers.
func (s *shard) appendEvents(next record.Parts, w *write, answer dedup.Reply) {
	var one [1]record.Record // Most writes have one event, which then needs no slice on the heap.
	records := one[:0]
	var room [16]byte // Nor do its fields, if they are only a time.
	fields := s.eventFields(append(room[:0], next.Fields...), w)
	parts := next
	parts.Fields = fields
	encoded := w.session.UseUp(w.request)
	for i, event := range w.Events {
		parts.Data, parts.More = event, i < len(w.Events)-1
		r := parts.EncodeOver(encoded) // Only the last event can be the request's end, and the others are copied by then.
		if r == nil {
			r = parts.EncodeIn(s.Slab())
		}
		records = append(records, r)
		parts = record.Parts{Kind: record.Event, Name: next.Name, Fields: fields[len(next.Fields):]}
	}
	if encoded != nil { // These may have been overwritten.
		w.Events, w.Headers, w.IdempotencyKey = nil, nil, nil
	}
	s.Append(records, &answer)
	s.noteEvents(next.Name, len(records))
}

// noteEvents follows the numbering of a stream's events.
func (s *shard) noteEvents(stream string, n int) {
	s.set.served.events += uint64(n)
	if h := s.heads[stream]; h != nil {
		h.next, h.deleted = s.Next(), false
	}
}

// answerer returns what answers a write once it has an outcome. That keeps
// none of the write's contents: they may be refused, and then nobody is charged for them.
func (s *shard) answerer(w *write) dedup.Reply {
	session, id, events, explain := w.session, w.request.Id, len(w.Events), s.explainer(w)
	if explain == nil && w.key == nil {
		return dedup.Reply{To: plainWrites{session}, Request: id, Shard: s.ID, Events: uint32(events)}
	}
	answer := func(o dedup.Outcome) {
		response := s.answer(id, o.AfterLosses(s.Info(), events))
		if explain != nil && response.Code != api.Code_OK {
			explain(response)
		}
		session.Send(response)
	}
	if w.key != nil {
		return dedup.Call(s.answerRepeats(session, w.key, w.Register, w.Arrived, answer))
	}
	return dedup.Call(answer)
}

// explainer returns what adds the present value to a write's refusal, or nil.
func (s *shard) explainer(w *write) func(*api.Response) {
	var explanations []machine.Explanation
	if m, ok := w.machine.(machine.Explainer); ok && w.FenceChange == nil {
		explanations = append(explanations, m.Explain(w.Write.Write))
	}
	if w.Fence != nil {
		explanations = append(explanations, s.fences.Explain(w.Write.Write))
	}
	if explanations == nil {
		return nil
	}
	session, name, all := w.session, w.Name, explanations
	return func(refusal *api.Response) {
		for _, explain := range all {
			explain(refusal, session.MayRead(name))
		}
	}
}

func (t *Tuning) stateFullReason() string {
	return fmt.Sprintf("a shard holds %d MiB of them, and a tenant gets half of what others leave:"+
		" deregister instances, or delete values and saved cursors", t.MaxStateBytes>>20)
}

func (s *shard) answer(id uint64, o dedup.Outcome) *api.Response {
	if o.Status == dedup.Committed {
		position := s.position(id, o)
		answer := position.Response()
		answer.Code = api.Code(o.Refusal)
		switch answer.Code {
		case api.Code_STATE_FULL:
			answer.Message = s.set.tuning.stateFullReason()
		case api.Code_KEYS_FULL:
			answer.Message = s.set.tuning.keysFullReason()
		}
		return answer
	}
	answer := &api.Response{Id: id, Next: uint64(s.Applied())}
	switch o.Status {
	case dedup.OutOfTurn:
		answer.Code = api.Code_RETRY
	case dedup.Forgotten:
		answer.Code = api.Code_FORGOTTEN
	case dedup.Interrupted:
		answer.Code = api.Code_INTERRUPTED
	case dedup.GivenUp:
		answer.Code, answer.Message = api.Code_LOST, "an earlier attempt at this write may be among them"
	}
	return answer
}

// eventFields appends the fields that each of a write's events gets.
func (s *shard) eventFields(fields record.Fields, w *write) record.Fields {
	unixMs := s.set.clock.UnixMsAt(w.Arrived)
	if w.TimeMs != nil {
		unixMs = min(unixMs, *w.TimeMs)
	}
	if unixMs > 0 {
		fields = fields.WithTime(s.NextTime(unixMs))
	}
	if w.IfNext != nil {
		fields = fields.With(record.TagConditional, nil)
	}
	if len(w.Headers) > 0 {
		fields = fields.With(record.TagHeaders, w.Headers)
	}
	return fields
}
