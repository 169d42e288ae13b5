package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// swapHomes proposes an operator's exchange of two shards' homes.
func (a *Admin) swapHomes(s *session.Session, r *api.Request) {
	m := a.host.Map
	var swap shardmap.Swap
	if len(r.Admin.SwapHomes) != len(swap.Shards) {
		s.Fail(r, api.Code_INVALID, "a swap takes two shards")
		return
	}
	for i, shard := range r.Admin.SwapHomes {
		swap.Shards[i] = record.ShardID(shard.Shard)
		for _, addr := range shard.Homes {
			member, _ := m.MemberAt(addr)
			swap.Homes[i] = append(swap.Homes[i], member.ID)
		}
	}
	switch refusal := m.RefusesSwap(swap); {
	case m.Swapped(swap):
		s.Send(&api.Response{Id: r.Id})
	case refusal != "":
		s.Fail(r, api.Code_CONFLICT, refusal)
	default:
		a.propose(s, shardmap.Command{Swap: &swap})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	}
}
