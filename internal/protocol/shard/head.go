package shard

import (
	"errors"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/streams"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// maxHeads bounds the streams whose last offset a shard's replica keeps at hand.
	maxHeads = 4096
	// maxHeadLookupBytes bounds the writes that a node holds while it looks up their
	// streams' heads. Tokens share it. Each write counts for headLookupOverhead more
	// than its size, which also bounds the look-ups under way, to 512.
	maxHeadLookupBytes = 32 << 20
	headLookupOverhead = 64 << 10
)

// A head is the offset after a stream's last event or deletion. On the writer that event may not be committed. The writer
// looks it up on the disk at the stream's first conditional append, so streams that have none cost no memory.
// Followers learn it from that append's record, so a new writer has the heads of its active streams at once.
type head struct {
	next    record.Offset
	deleted bool
	// Until it is known, the look-up is under way or paused, and has yet to search below unsearched.
	known, paused bool
	unsearched    record.Offset
}

// advance takes an event or a deletion, unless the head is past it.
func (h *head) advance(e record.Entry) {
	if e.Record != nil && e.Offset >= h.next {
		h.next, h.deleted = e.Offset+1, e.Record.EndsStream()
	}
}

func (h head) is(next, base record.Offset) bool {
	if h.deleted || h.next <= base {
		return next == 0 // The stream counts as new.
	}
	return next == h.next
}

// refusal says why next is not the head. If the shard has forgotten both the event
// that the caller names and the stream's last, they may have been the same one.
func (h head) refusal(next, base record.Offset) api.Code {
	if h.next <= base && next <= base {
		return api.Code_TRIMMED
	}
	return api.Code_CONFLICT
}

// headToName returns a known head as a condition must name it. One whose event is unsure is at the end of the loss
// that follows, since a caller that names the event's offset may mean another, which a forgotten epoch acknowledged there.
func (s *shard) headToName(h head) head {
	if info := s.Info(); h.next > 0 && info.Unsure.Has(h.next-1) {
		h.next, h.deleted = info.LostOrUnsure().Reach(h.next-1), false
	}
	return h
}

// followHead moves the head of a stream as its event or deletion is applied.
func (s *shard) followHead(e record.Entry) {
	if h := s.heads[string(e.Record.Name())]; h != nil {
		h.advance(e)
		return
	}
	if s.IsWriter() && e.Epoch == s.Epoch() {
		return // It may have numbered later events of the stream already.
	}
	if _, conditional := e.Record.Fields().Get(record.TagConditional); conditional {
		s.addHead(string(e.Record.Name()), &head{next: e.Offset + 1, deleted: e.Record.EndsStream(), known: true})
	}
}

// forgetUnappliedHeads is for a writer whose epoch has ended. The close may have dropped their events.
func (s *shard) forgetUnappliedHeads(ended record.Epoch) {
	end := min(s.Applied(), s.Info().EndOf(ended)) // The state may have passed the skip in which they lie.
	maps.DeleteFunc(s.heads, func(_ string, h *head) bool { return !h.known || h.next > end })
}

// addHead makes room, if need be, by forgetting the half of the heads that were written longest ago.
func (s *shard) addHead(name string, added *head) {
	if s.heads == nil {
		s.heads = map[string]*head{}
	}
	if len(s.heads) >= maxHeads {
		offsets := make([]record.Offset, 0, len(s.heads))
		for _, h := range s.heads {
			offsets = append(offsets, h.next)
		}
		slices.Sort(offsets)
		// A head that is being looked up must stay. Its write would otherwise start
		// another look-up, and such writes could evict each other's heads for ever.
		maps.DeleteFunc(s.heads, func(_ string, h *head) bool { return h.paused || h.known && h.next <= offsets[len(offsets)/2] })
	}
	s.heads[name] = added
}

// checkHead refuses a conditional append unless it names its stream's head. If that is
// not at hand, the request is handled again when it is.
func (s *shard) checkHead(w *write) verdict {
	if w.IfNext == nil || len(w.Events) == 0 && w.op.Machine != streams.Definition && !w.ChangesTimer() {
		return admitted
	}
	if h := s.heads[w.Name]; h != nil && h.known && h.next > 0 && s.Info().Lost.Has(h.next-1) {
		delete(s.heads, w.Name) // Its event has been given up, so no read can name it.
	}
	switch h := s.heads[w.Name]; {
	case h == nil || h.paused:
		return s.awaitHead(w.session, w.request)
	case !h.known:
		return turnAway(api.Code_RETRY, "")
	}
	h, next := s.headToName(*s.heads[w.Name]), record.Offset(*w.IfNext)
	if !h.is(next, s.Info().Base()) {
		return refuse(h.refusal(next, s.Info().Base()))
	}
	if s.headIsUnconfirmed(h) {
		return turnAway(api.Code_LOST, unconfirmedHead)
	}
	return admitted
}

func (s *shard) awaitHead(session *Session, r *api.Request) verdict {
	started := s.lookUpHead(r.Write.Name, session, r.SizeVT(), func(err error) {
		if _, lost := errors.AsType[*history.LostError](err); lost {
			// Only an operator can end this, and the producer's later writes would wait until then.
			session.Fail(r, api.Code_LOST, "the stream's last event may be among them")
		} else if errors.Is(err, history.ErrArchive) {
			session.Fail(r, api.Code_ARCHIVE_DOWN, err.Error())
		} else if err != nil {
			session.Fail(r, api.Code_RETRY, err.Error())
		} else {
			s.handle(session, r)
		}
	})
	if !started {
		return turnAway(api.Code_BUSY, "the node is looking up too many streams for conditional appends")
	}
	return verdict{then: handleAgain}
}

// prefetchHead is for a write that came out of turn, as all do behind one that waits for its
// head. Its own will be at hand when it is sent again. Otherwise a pipeline that starts many
// streams would stall once for each, and hold up its producer's other writes for seconds.
func (s *shard) prefetchHead(session *Session, w *api.Write) {
	if w.IfNext != nil && s.heads[w.Name] == nil {
		s.lookUpHead(w.Name, session, 0, func(error) {})
	}
}

// lookUpHead starts a look-up that holds a write of so many bytes, unless the token has no room for it.
// A caller can leave and its session stay, as a gateway's does. So a long look-up pauses, and its write is
// told to retry. Whoever next wants that head goes on from there.
func (s *shard) lookUpHead(name string, session *Session, bytes int, done func(error)) (started bool) {
	lookups, tenant := &s.set.headLookups, session.Tenant()
	bytes += headLookupOverhead
	if !lookups.Take(tenant, bytes, maxHeadLookupBytes) {
		return false
	}
	h, now := s.headToLookUp(name), s.set.host.Now
	end := now() + timing.LongestScan
	wanted := func() bool { return session.IsOpen() && now() < end }
	s.History.Last(record.Filter{Class: record.Stream, Name: name}, h.unsearched, wanted, func(last record.Entry, err error) {
		lookups.Add(tenant, -bytes)
		switch {
		case s.heads[name] != h: // The epoch has ended.
		case errors.Is(err, history.ErrUnfinished):
			h.unsearched, h.paused = last.Offset, true
		case err != nil:
			delete(s.heads, name)
		default:
			h.advance(last)
			h.known = true
		}
		done(err)
	})
	return true
}

// headToLookUp returns a stream's paused head, or a new one.
func (s *shard) headToLookUp(name string) *head {
	if h := s.heads[name]; h != nil {
		h.paused = false
		return h
	}
	s.addHead(name, &head{unsearched: s.Next()})
	return s.heads[name]
}
