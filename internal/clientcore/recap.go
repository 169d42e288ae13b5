package clientcore

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
)

// Acknowledgements are lost with a link, or with a writer that has yet to commit them. So a member remembers what it has handled
// until a writer says that this is committed. Meanwhile it skips those events, and recaps them before another member may get the stream.

// recaps returns what the member remembers of a stream.
func (st *memberStream) recaps() (acks []*api.RunAck) {
	if st.handled > 0 {
		acks = append(acks, &api.RunAck{Kind: api.RunAck_RECAP, Shard: st.shard, Stream: st.name, Next: st.handled})
	}
	for _, offset := range st.replayed {
		acks = append(acks, &api.RunAck{Kind: api.RunAck_RECAP_PARKED, Shard: st.shard, Stream: st.name, Next: offset + 1})
	}
	if f := st.failure; f != nil {
		acks = append(acks, &api.RunAck{
			Kind: api.RunAck_RECAP_FAILED, Shard: st.shard, Stream: st.name, Next: f.offset, Count: f.before, Error: f.text, RetryAfterMs: f.afterMs,
		})
	}
	return acks
}

// hasHandled reports whether an event of the stream's run is a repeat.
func (st *memberStream) hasHandled(e *api.Entry) bool {
	kind := st.run.first.Kind
	return kind == api.Run_EVENTS && e.Offset < st.handled || kind == api.Run_PARKED && slices.Contains(st.replayed, e.Offset)
}

// recap tells the node what has been handled of the streams that pick accepts.
func (t *seat) recap(pick func(*memberStream) bool) {
	var names []string
	for name, st := range t.m.streams {
		if pick(st) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	var acks []*api.RunAck
	for _, name := range names {
		acks = append(acks, t.m.streams[name].recaps()...)
	}
	for some := range slices.Chunk(acks, maxUnsentAcks) {
		t.say(some...)
	}
}

// forgetIdleStreams drops those that have nothing to remember, and asks the writers about the others.
func (m *Member) forgetIdleStreams() {
	now := m.s.world.Now()
	maps.DeleteFunc(m.streams, func(_ string, st *memberStream) bool {
		if st.idle++; st.busy || len(st.queue) > 0 {
			st.idle = 0
		}
		return st.idle > idleSweeps && !st.awaitsCommit() && (st.failure == nil || now >= st.failure.delayEnds)
	})
	for _, t := range m.seats {
		t.askAbout(func(st *memberStream) bool {
			return st.idle == idleSweeps && st.confirms || st.idle > idleSweeps && st.awaitsCommit()
		})
	}
}

func (st *memberStream) awaitsCommit() bool {
	return st.confirms && (st.handled > st.committed || len(st.replayed) > 0)
}

func (m *Member) awaitsCommit() bool {
	for _, st := range m.streams {
		if st.awaitsCommit() {
			return true
		}
	}
	return false
}

// learnsOfCommits is false while some stream's writer is of a release that doesn't say what is committed.
func (m *Member) learnsOfCommits() bool {
	for _, st := range m.streams {
		if !st.confirms && st.handled > 0 {
			return false
		}
	}
	return true
}

// askAbout recaps those of the picked streams that the node writes, which then says what is committed.
func (t *seat) askAbout(pick func(*memberStream) bool) {
	// Until it has answered, the node may be of another history, in which the offsets are those of other events.
	if m := t.m; t.answered && t.writes && m.history == m.s.History() {
		t.recap(func(st *memberStream) bool { return pick(st) && slices.Index(m.s.shards[st.shard].replicas, t.at) == 0 })
	}
}

func (m *Member) noteCommitted(recaps []*api.RunAck) {
	for _, ack := range recaps {
		switch st := m.streams[ack.Stream]; {
		case st == nil:
		case ack.Kind == api.RunAck_RECAP:
			st.committed = max(st.committed, ack.Next)
		default:
			st.replayed = slices.DeleteFunc(st.replayed, func(offset uint64) bool { return offset+1 == ack.Next })
		}
	}
}
