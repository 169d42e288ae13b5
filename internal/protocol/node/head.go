package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// maxHeads bounds the streams whose last offset a shard's writer keeps at hand.
const maxHeads = 4096

// A head is the offset after a stream's last event, committed or not. The writer
// looks it up in the log at the stream's first conditional append, so streams
// that have none cost no memory.
type head struct {
	next record.Offset
	// known is false while the look-up is under way.
	known bool
}

func (h *head) is(next, horizon record.Offset) bool {
	if h.next <= horizon {
		return next == 0 // The stream has no retained event.
	}
	return next == h.next
}

// headKnown reports whether the head of a write's stream is at hand. Otherwise
// it handles the request again when it is, or turns it away.
func (s *shard) headKnown(session *Session, r *api.Request) bool {
	name := r.Write.Name
	if h := s.heads[name]; h != nil {
		if !h.known {
			session.fail(r, api.Code_RETRY, "")
		}
		return h.known
	}
	if len(s.heads) >= maxHeads {
		s.heads = map[string]*head{}
	}
	h, heads := new(head), s.heads
	heads[name] = h
	s.Newest(record.Filter{Class: record.Stream, Name: name}, s.Next(), func(next record.Offset, err error) {
		if err != nil {
			delete(heads, name)
			session.fail(r, api.Code_RETRY, err.Error())
			return
		}
		h.next, h.known = max(h.next, next), true
		s.handle(session, r)
	})
	return false
}
