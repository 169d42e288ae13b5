package session

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// This file takes appends and answers them without allocating. See package flat.

// appending is the memory that one append after another uses.
type appending struct {
	decoder flat.Decoder
	// request is the one that is being handled, until its events are in the log, and encoded is what it points into.
	request *api.Request
	encoded []byte
}

// HandleAppend is Handle for an append that a flat.Decoder has copied. The node takes over its bytes.
func (s *Session) HandleAppend(a flat.Append) {
	current := &s.set.appending
	current.request = current.decoder.Decode(a.Encoded)
	current.encoded = current.decoder.UpToEvents(a.Encoded)
	if s.Handle(current.request); current.request != nil {
		current.decoder.Keep() // On any other path, such as parking, the node may have kept it.
	}
	current.request, current.encoded = nil, nil
}

// UseUp notes that nothing will look at a request once its events are records. It returns any bytes that those may overwrite.
func (s *Session) UseUp(r *api.Request) []byte {
	a := &s.set.appending
	if a.request != r {
		return nil
	}
	a.request = nil
	return a.encoded
}

func (s *Session) sendShared(a *flat.Shared) { s.SendFlat(a, a.Size()) }

// SendFlat implements flat.Conn.
func (s *Session) SendFlat(a flat.Answer, bytes int) {
	conn, ok := s.conn.(flat.Conn)
	if !ok || s.closed {
		s.Send(a.Response())
		return
	}
	s.noteAnswer(api.Code_OK)
	if !s.traces.IsEmpty() {
		s.Trace(a.RequestID()).End(api.Code_OK)
	}
	a.SetHistory(s.set.host.From.History)
	if s.exchanges.IsSpaced() {
		s.exchanges.Sending(a.RequestID(), bytes)
	}
	conn.SendFlat(a, bytes)
}
