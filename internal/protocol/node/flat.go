package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// This file takes appends and answers them without allocating. See package flat.

// HandleAppend is Handle, and then recycles the request if its events have been copied into
// records. On any other path, such as parking or a refusal, the node may have kept it.
func (s *Session) HandleAppend(a *flat.Append) {
	r, shards := &a.Request, s.node.shards
	if int64(r.Shard) >= int64(len(shards)) {
		s.Handle(r)
		return
	}
	shard := shards[r.Shard]
	shard.unnumbered = r
	if s.Handle(r); shard.unnumbered == nil {
		a.Recycle()
	}
	shard.unnumbered = nil
}

// SendFlat implements flat.Conn.
func (s *Session) SendFlat(a flat.Answer, bytes int) {
	conn, ok := s.conn.(flat.Conn)
	if !ok || s.closed {
		s.Send(a.Response())
		return
	}
	s.noteAnswer(api.Code_OK)
	a.SetHistory(s.node.host.From.History)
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
	p.session.SendFlat(n.watches.Slabs.Acks.New(s.position(r.Request, o)), flat.AckBytes)
}

// position says where a committed write is.
func (s *shard) position(id uint64, o dedup.Outcome) flat.Ack {
	segment := s.History.Segment(o.Epoch)
	return flat.Ack{
		ID: id, Offset: uint64(o.Offset), Epoch: uint64(o.Epoch), Next: uint64(s.Applied()),
		Writer: segment.WriterAddr, WriterBoot: uint64(segment.Writer().Boot),
	}
}
