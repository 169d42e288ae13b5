package node

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
)

// registryBacklog is how far past the limit on pending writes the registry may go.
const registryBacklog = 2

// write numbers a client's write, and answers when it is committed. A write
// whose condition fails, or that the shard's state has no room for, is numbered too,
// as a refusal: otherwise an earlier attempt, still on its way, could succeed after
// the client was told no.
func (s *shard) write(session *Session, r *api.Request, arrived time.Duration) {
	w := r.Write
	origin := record.Origin{Producer: session.producer(w.Producer), Sequence: w.Sequence, Floor: w.Floor}
	id, events := r.Id, len(w.Events)
	answer := func(o shardlog.Outcome) { session.Send(s.answer(id, s.AfterLosses(o, events))) }
	var key *record.Key
	if len(w.IdempotencyKey) > 0 {
		key = session.key(w)
		answer = s.answerRepeats(session, key, w.Register, arrived, answer)
	}
	attempt := shardlog.Attempt{Origin: origin, After: w.After, Known: record.Offset(w.Known)}
	if !s.Admit(attempt, answer) {
		s.prefetchHead(session, w)
		return
	}
	if !s.takesToken(session, r) {
		return
	}
	if s.WillEndOnAGuess() {
		// Numbered now, it would be unsure, and its outcome unknown for good.
		session.fail(r, api.Code_RETRY, "the shard is about to go on after a loss")
		return
	}
	if !s.DedupHasRoom(attempt) {
		session.fail(r, api.Code_RETRY, "the shard has too many writes whose answers have not been heard")
		return
	}
	tenant := session.tenant
	if key != nil {
		status := s.CheckKey(*key, tenant, events)
		if status == shardlog.KeyWithoutRoom && w.WaitForKey {
			session.fail(r, api.Code_AWAIT_KEY, "the shard has no room for more idempotency keys")
			return
		}
		if status != shardlog.KeyNew {
			s.refuseByKey(session, r, origin, status, answer)
			return
		}
		origin.Tenant = tenant // The key counts against this family's share.
	}
	if w.Register != nil && !w.IfAbsent && w.Seen != nil && s.givesWay(session, r, origin.Producer) {
		return
	}
	target, overwrites := targetOf(w)
	if overwrites && w.Seen != nil && s.waitsFor(target, session, r, origin.Producer) {
		return
	}
	if code := s.backpressure(w, tenant); code != api.Code_OK {
		s.turnAway(session, r, code)
		return
	}
	if code, reason := s.checkLimit(w, tenant); code != api.Code_OK {
		session.fail(r, code, reason)
		return
	}

	if s.node.waited.due {
		answer = s.node.waited.sample(s.node.host.Now, answer)
	}

	var change registry.Change
	switch {
	case w.Register != nil:
		change = s.leases.Register(w.Register, w.IfAbsent, origin.Producer, tenant, s.Next(), arrived)
	case w.Update != nil:
		change = s.leases.Update(w.Update, tenant, s.Next())
	case w.Deregister != nil:
		change = s.leases.Deregister(w.Deregister, s.Next())
	case w.Cursor != nil:
		if session.runsCluster() {
			tenant = access.NoTenant // A restore saves all the tenants' cursors, which is more than one share.
		}
		change = s.leases.SaveCursor(w.Name, w.Cursor, tenant, s.Next())
	case w.IfNext != nil && !s.headKnown(session, r):
		return
	case w.IfNext != nil && !s.headToName(w.Name).is(record.Offset(*w.IfNext), s.Horizon()):
		change.Refusal = s.headToName(w.Name).refusal(record.Offset(*w.IfNext), s.Horizon())
	default:
		s.appendEvents(w, origin, key, answer)
		return
	}
	if change.Refusal != api.Code_OK {
		change.Kind, change.Data = record.Refused, []byte{byte(change.Refusal)}
	} else if overwrites {
		s.leases.NoteOverwrite(target, origin.Producer, s.Next())
	}
	if change.Refusal == api.Code_STATE_FULL {
		key = nil // The key stays free, so that a repeat succeeds once there is room.
	}
	origin.Tenant = tenant
	s.Append([]record.Record{record.Parts{Kind: change.Kind, Name: w.Name, Origin: origin, Key: key, Data: change.Data}.Encode()}, answer)
}

// givesWay reports whether it has turned a registration away for another of the same name.
func (s *shard) givesWay(session *Session, r *api.Request, producer uint64) bool {
	switch w := r.Write; {
	case s.leases.Claimed(w.Register, producer):
		session.fail(r, api.Code_RETRY, "another registration of the name goes first")
	case s.leases.Overtook(w.Register, producer, *w.Seen, s.node.host.Now()):
		// That may be this caller's own retry. If it still wants this call, its client sends it again.
		session.Send(&api.Response{Id: r.Id, Code: api.Code_RETRY, Next: uint64(s.Applied()), Message: "the name has just been registered"})
	default:
		return false
	}
	return true
}

func targetOf(w *api.Write) (t registry.Target, overwrites bool) {
	switch {
	case w.Update != nil:
		return registry.InstanceTarget(w.Update.Service, w.Update.Instance), true
	case w.Cursor != nil:
		return registry.CursorTarget(w.Name), true
	}
	return t, false
}

// waitsFor is givesWay for an update or a saved cursor.
func (s *shard) waitsFor(t registry.Target, session *Session, r *api.Request, producer uint64) bool {
	claimed, overtaken := s.leases.MustWait(t, producer, *r.Write.Seen, s.node.host.Now())
	if claimed {
		session.fail(r, api.Code_RETRY, "another write to the name goes first")
	} else if overtaken {
		session.Send(&api.Response{Id: r.Id, Code: api.Code_RETRY, Next: uint64(s.Applied()), Message: "the name may just have been written"})
	}
	return claimed || overtaken
}

func (s *shard) appendEvents(w *api.Write, origin record.Origin, key *record.Key, answer func(shardlog.Outcome)) {
	var one [1]record.Record // Most writes have one event, which then needs no slice on the heap.
	records := one[:0]
	for i, event := range w.Events {
		records = append(records, record.Parts{Kind: record.Event, Name: w.Name, Origin: origin, Key: key, More: i < len(w.Events)-1, Data: event}.Encode())
		origin, key = record.Origin{}, nil
	}
	s.Append(records, answer)
	s.node.served.events += uint64(len(records))
	if h := s.heads[w.Name]; h != nil {
		h.next = s.Next()
	}
}

var pushBackReasons = map[api.Code]string{
	api.Code_RETRY: "the shard needs other replicas before it can take the write",
	api.Code_BUSY:  "the node has too many uncommitted writes",
	api.Code_FULL:  "a disk of this shard is nearly full: free some space, shorten what is retained with --max-bytes, or add a node",
}

// turnAway answers with a code from backpressure.
func (s *shard) turnAway(session *Session, r *api.Request, code api.Code) {
	s.node.host.Count(coverage.PushedBack)
	session.fail(r, code, pushBackReasons[code])
}

var stateFullReason = fmt.Sprintf("a shard holds %d MiB of them, and a token no more than it leaves free:"+
	" deregister instances, or delete cursors by saving an empty one", api.MaxShardStateBytes>>20)

// backpressure refuses events first, so that the registry goes on under overload.
func (s *shard) backpressure(w *api.Write, tenant access.Tenant) api.Code {
	events := len(w.Events) > 0
	if backlog := s.Backlog(w.SizeVT()); backlog >= registryBacklog || (events && backlog >= 1) {
		if !s.HasFollower() {
			return api.Code_RETRY // BUSY would make the client hold back its writes to the node's other shards.
		}
		return api.Code_BUSY
	}
	if events && s.awaitsRoomierReplicas() {
		return api.Code_RETRY
	}
	if !s.takeDiskRoom(w, tenant) {
		return api.Code_FULL
	}
	return api.Code_OK
}

func (s *shard) answer(id uint64, o shardlog.Outcome) *api.Response {
	answer := &api.Response{Id: id, Next: uint64(s.Applied())}
	switch o.Status {
	case shardlog.Committed:
		segment := s.History.Segment(o.Epoch)
		answer.Code, answer.Offset, answer.Epoch = api.Code(o.Refusal), uint64(o.Offset), uint64(o.Epoch)
		answer.Writer, answer.WriterBoot = segment.WriterAddr, uint64(segment.Writer().Boot)
		switch answer.Code {
		case api.Code_STATE_FULL:
			answer.Message = stateFullReason
		case api.Code_KEYS_FULL:
			answer.Message = keysFullReason
		}
	case shardlog.OutOfTurn:
		answer.Code = api.Code_RETRY
	case shardlog.Forgotten:
		answer.Code = api.Code_FORGOTTEN
	case shardlog.Interrupted:
		answer.Code = api.Code_INTERRUPTED
	case shardlog.GivenUp:
		answer.Code, answer.Message = api.Code_LOST, "an earlier attempt at this write may be among them"
	}
	return answer
}
