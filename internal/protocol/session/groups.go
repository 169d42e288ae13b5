package session

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file joins package dispatch to the node's sessions.

// seat starts the subscription of a group's member.
func (s *Session) seat(r *api.Request, sub *subscription) {
	if seat := s.set.groups.Seat(s.tenant, s.watchConn(), r.Id, r.Subscribe); seat != nil {
		sub.started = seat
	} else {
		s.Fail(r, api.Code_BUSY, dispatch.TooManyUnknownGroups)
	}
}

func (s *Session) acknowledge(r *api.Request) {
	if sub := s.subscriptions.find(r.Id); sub != nil {
		if seat, ok := sub.started.(*dispatch.Seat); ok {
			seat.Acknowledge(r.Acks)
			seat.Credit(int(r.Credit))
		}
	}
}

// An ownSubscription is one that the node makes itself, in a session of its own without a token.
// It is forwarded like a client's. It is that session's Conn, and a dispatch.Subscription.
type ownSubscription struct {
	session *Session
	request *api.Request
	writer  shardmap.Replica
	answer  func(*api.Response)
}

// SubscribeItself is for dispatch.World.Subscribe.
func (set *Set) SubscribeItself(filter *api.Filter, credit int, answer func(*api.Response)) dispatch.Subscription {
	m := set.host.Map
	shard := api.ShardOf(filter.Name, len(m.Shards))
	open := m.Shards[shard].Open()
	o := &ownSubscription{writer: open.Writer(), answer: answer}
	o.request = &api.Request{
		Id: 1, Shard: shard, Epoch: uint64(open.Epoch), To: m.Addr(o.writer.Node),
		Subscribe: &api.Subscribe{Filter: filter, Credit: uint32(credit), CountsHeaders: true},
	}
	o.session = set.Open(o)
	o.session.routed, o.session.quiet = set.routes.now, true
	o.session.Handle(o.request)
	return o
}

func (o *ownSubscription) Credit(bytes int) {
	o.session.Handle(&api.Request{Id: o.request.Id, To: o.request.To, Credit: uint32(bytes)})
}

func (o *ownSubscription) Cancel() { o.session.Close() }

func (o *ownSubscription) Misplaced() bool {
	return o.session.set.host.Map.Shards[o.request.Shard].Open().Writer() != o.writer
}

func (o *ownSubscription) Send(r *api.Response) {
	if r.Id == o.request.Id {
		o.answer(r)
	}
}

func (o *ownSubscription) Backlogged() bool { return false }
func (o *ownSubscription) Congested() bool  { return false }
