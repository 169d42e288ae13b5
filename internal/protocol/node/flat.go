package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// This file takes appends and answers them without allocating. See package flat.

// appending is the memory that one write after another uses.
type appending struct {
	decoder flat.Decoder
	// request is the one that is being handled, until its events are in the log, and encoded is what it points into.
	request *api.Request
	encoded []byte
	// spare is a zero write, or nil. Admission calls its checks through a table, so a local one would be allocated.
	spare *write
}

func (a *appending) newWrite() (w *write) {
	if w, a.spare = a.spare, nil; w == nil {
		w = new(write)
	}
	return w
}

func (a *appending) release(w *write) { *w, a.spare = write{}, w }

// HandleAppend is Handle for an append that a flat.Decoder has copied. The node takes over its bytes.
func (s *Session) HandleAppend(a flat.Append) {
	current := &s.node.appending
	current.request, current.encoded = current.decoder.Decode(a.Encoded), a.Encoded
	if s.Handle(current.request); current.request != nil {
		current.decoder.Keep() // On any other path, such as parking, the node may have kept it.
	}
	current.request, current.encoded = nil, nil
}

// useUp notes that nothing will look at a request once its events are records. It returns any bytes that those may overwrite.
func (a *appending) useUp(r *api.Request) []byte {
	if a.request != r {
		return nil
	}
	a.request = nil
	return a.encoded
}

// SendFlat implements flat.Conn.
func (s *Session) SendFlat(a flat.Answer, bytes int) {
	conn, ok := s.conn.(flat.Conn)
	if !ok || s.closed {
		s.Send(a.Response())
		return
	}
	s.noteAnswer(api.Code_OK)
	a.SetHistory(s.node.host.From.History, s.node.lastLeap())
	conn.SendFlat(a, bytes)
}

// plainWrites answers those of a session's writes whose answer depends on nothing but their outcome.
type plainWrites struct{ session *Session }

// Answer implements dedup.Caller.
func (p plainWrites) Answer(r dedup.Reply, o dedup.Outcome) {
	n := p.session.node
	s := n.shards[r.Shard]
	if o = o.AfterLosses(s.Info(), int(r.Events)); o.Status != dedup.Committed || o.Refusal != 0 {
		p.session.Send(s.answer(r.Request, o))
		return
	}
	p.session.SendFlat(n.watches.Slabs.Acks.New(s.position(r.Request, o)).Stamped(n.host.Stamps, s.ID), flat.AckBytes)
}

// position says where a committed write is.
func (s *shard) position(id uint64, o dedup.Outcome) flat.Ack {
	segment := s.History.Segment(o.Epoch)
	return flat.Ack{
		ID: id, Offset: uint64(o.Offset), Epoch: uint64(o.Epoch), Next: uint64(s.Applied()),
		Writer: segment.WriterAddr, WriterBoot: uint64(segment.Writer().Boot),
	}
}
