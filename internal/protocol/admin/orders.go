package admin

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// obey has the epoch store take an operator's order one step further, and says how far it has got.
func (a *Admin) obey(s *session.Session, r *api.Request, given *api.Order, carryOut func(epochstore.Order) error) {
	if s.HasToken() {
		s.Fail(r, api.Code_DENIED, needsCertificate)
		return
	}
	if given.Id == 0 {
		s.Fail(r, api.Code_INVALID, "the order has no id")
		return
	}
	order := epochstore.Order{ID: given.Id}
	for _, p := range given.Nodes {
		order.Parties = append(order.Parties, epochstore.Party{Addr: p.GetAddress(), Boot: shardmap.Boot(p.GetBoot())})
	}
	switch err := carryOut(order); {
	case errors.Is(err, epochstore.ErrPending):
		s.Fail(r, api.Code_RETRY, err.Error())
	case err != nil:
		s.Fail(r, api.Code_CONFLICT, err.Error())
	default:
		s.Send(&api.Response{Id: r.Id})
	}
}

func (a *Admin) recover(s *session.Session, r *api.Request) {
	given := r.Admin.Recover
	if refusesAbove(s, r, given.Above, api.MaxAbove) {
		return
	}
	if r.Admin.KeepTokens {
		s.Fail(r, api.Code_INVALID, "a recovery keeps no token, since only the lost disks may know that one was revoked: leave out --keep-tokens")
		return
	}
	recovery := shardmap.Recovery{UnixSeconds: r.Admin.UnixSeconds, Above: given.Above, LocksOutwaited: r.Admin.LocksOutwaited}
	a.obey(s, r, given, func(o epochstore.Order) error { return a.store.Recover(o, given.Lost, recovery) })
}

// raiseFloor succeeds once every shard has gone on above the floor, and answers with that.
func (a *Admin) raiseFloor(s *session.Session, r *api.Request) {
	above := r.Admin.GetRaiseFloorAbove()
	switch floor := shardmap.FloorAbove(r.Admin.UnixSeconds, above); {
	case refusesAbove(s, r, above, 2*api.MaxAbove): // A cluster that began at MaxAbove must be restored above its own offsets.
	case a.host.Map.IsAbove(floor):
		s.Send(&api.Response{Id: r.Id, Next: uint64(floor)})
	default:
		raise := shardmap.Command{Floor: floor}
		if a.host.Map.ClusterVersion() >= api.ClusterVersion4 {
			raise.LeadAt = r.Admin.UnixSeconds
		}
		a.propose(s, raise)
		s.Fail(r, api.Code_RETRY, "some shards have yet to go on above the floor")
	}
}

func refusesAbove(s *session.Session, r *api.Request, above, limit uint64) bool {
	if above > limit {
		s.Fail(r, api.Code_INVALID, fmt.Sprintf("offsets can't go on above %d: the limit is %d", above, limit))
	}
	return above > limit
}

// needsCertificate refuses an order that would take effect without the epoch store.
const needsCertificate = "this order takes effect without a quorum, so no node can tell that a token is still good: give a node's certificate with --certs"
