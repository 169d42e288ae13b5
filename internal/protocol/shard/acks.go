package shard

import (
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// This file answers a write without allocating. See package flat.

// plainWrites answers those of a session's writes whose answer depends on nothing but their outcome.
type plainWrites struct{ session *Session }

// Answer implements dedup.Caller.
func (p plainWrites) Answer(r dedup.Reply, o dedup.Outcome) {
	set := p.session.Shards().(*Set)
	s := set.shards[r.Shard]
	if o = o.AfterLosses(s.Info(), int(r.Events)); o.Status != dedup.Committed || o.Refusal != 0 {
		p.session.Send(s.answer(r.Request, o))
		return
	}
	p.session.SendFlat(set.watches.Slabs.Acks.New(s.position(r.Request, o)).Stamped(set.host.Stamps, s.ID), flat.AckBytes)
}

// position says where a committed write is.
func (s *shard) position(id uint64, o dedup.Outcome) flat.Ack {
	segment := s.History.Segment(o.Epoch)
	return flat.Ack{
		ID: id, Offset: uint64(o.Offset), Epoch: uint64(o.Epoch), Next: uint64(s.Applied()),
		Writer: segment.WriterAddr, WriterBoot: uint64(segment.Writer().Boot),
	}
}
