package shard

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/record"
)

// offer tells a client whether another attempt at an append is worth its payload.
func (s *shard) offer(session *Session, r *api.Request) {
	o := r.Offer
	send := func() { session.Fail(r, api.Code_SEND, "") }
	answer := func(outcome dedup.Outcome) {
		if outcome.Status == dedup.Forgotten {
			send() // That depends on fields that only the write has.
		} else {
			session.Send(s.answer(r.Id, outcome.AfterLosses(s.Info(), int(o.Events))))
		}
	}
	origin := record.Origin{Producer: session.Producer(o.Producer), Sequence: o.Sequence}
	if !s.Dedup().Admit(dedup.Attempt{Origin: origin, Known: s.Applied()}, dedup.Call(answer)) {
		return
	}
	if v := s.roomFor(int(o.Cost), true); v != admitted {
		session.Fail(r, v.code, v.message)
		return
	}
	send()
}
