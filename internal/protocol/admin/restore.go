package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

const restoreProblem = "a restore has not ended, so data may be missing: keep clients away, and if it has stopped, wipe the cluster and start again"

// restore claims the cluster for a restore and raises its floor, or gives a shard a loss or unsure values, or notes that the restore has ended.
func (a *Admin) restore(s *session.Session, r *api.Request) {
	m, claim := a.host.Map, &shardmap.Restore{ID: r.Admin.Restore, Ended: r.Admin.RaiseFloorAbove == nil, Unconfirmed: r.Admin.RestoreUnconfirmed}
	claim.InDoubt = r.Admin.RestoreInDoubt
	switch {
	case !m.Admits(*claim):
		s.Fail(r, api.Code_CONFLICT, "another restore has claimed this cluster")
	case len(r.Admin.Losses) > 0:
		a.inheritLoss(s, r, r.Admin.Losses[0])
	case len(r.Admin.RestoreFloors) > 0:
		a.inheritFloors(s, r)
	case len(r.Admin.RestoreUnsure) > 0:
		a.inheritUnsure(s, r)
	case refusesAbove(s, r, r.Admin.GetRaiseFloorAbove(), 2*api.MaxAbove):
	case m.Restore == nil || claim.Ended && !m.Restore.Ended:
		a.propose(s, shardmap.Command{Restore: claim})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	case claim.Ended:
		s.Send(&api.Response{Id: r.Id})
	default:
		a.raiseFloor(s, r)
	}
}

func (a *Admin) inheritLoss(s *session.Session, r *api.Request, given *api.Loss) {
	m, loss := a.host.Map, shardmap.Loss{Shard: record.ShardID(given.GetShard()), Range: record.Range{To: record.Offset(given.GetTo())}}
	switch {
	case !m.HasShard(loss.Shard) || loss.Range.To == 0:
		s.Fail(r, api.Code_INVALID, "the loss must name a shard, and where it ends")
	case refusesAbove(s, r, given.To, 4*api.MaxAbove):
	case m.Shards[loss.Shard].Inherited.Has(loss.Range.To - 1):
		s.Send(&api.Response{Id: r.Id, Next: uint64(m.Shards[loss.Shard].Inherited.Reach(loss.Range.To - 1))}) // A leap may have taken it further.
	case m.Shards[loss.Shard].Open().Start >= loss.Range.To:
		s.Fail(r, api.Code_CONFLICT, "the shard has gone beyond the end of the loss")
	default:
		a.propose(s, shardmap.Command{Inherit: &loss})
		s.Fail(r, api.Code_RETRY, "the shard has yet to go on after the loss")
	}
}

func (a *Admin) inheritUnsure(s *session.Session, r *api.Request) {
	m := a.host.Map
	var left []shardmap.Loss
	for _, given := range r.Admin.RestoreUnsure {
		shard, puts := record.ShardID(given.GetShard()), record.Range{From: record.Offset(given.GetFrom()), To: record.Offset(given.GetTo())}
		if !m.HasShard(shard) || len(r.Admin.RestoreUnsure) > len(m.Shards) {
			s.Fail(r, api.Code_INVALID, "each range of unsure values must be of another shard")
			return
		}
		if m.Shards[shard].RestoredUnsure != puts {
			left = append(left, shardmap.Loss{Shard: shard, Range: puts})
		}
	}
	if len(left) == 0 {
		s.Send(&api.Response{Id: r.Id})
		return
	}
	a.propose(s, shardmap.Command{InheritUnsure: left})
	s.Fail(r, api.Code_RETRY, "the map does not have the unsure values yet")
}

func (a *Admin) inheritFloors(s *session.Session, r *api.Request) {
	m := a.host.Map
	table := m.Namespaces()
	var trims []shardmap.QuotaTrim
	for _, page := range r.Admin.RestoreFloors {
		id := record.ShardID(page.GetShard())
		for _, f := range page.GetNamespaceFloors() {
			at, exists := table.Find(f.GetName())
			if !m.IsBeingRestored() || !m.HasShard(id) || !exists {
				s.Fail(r, api.Code_INVALID, "a floor must name a shard and a namespace of a cluster that is being restored")
				return
			}
			for _, floor := range m.Floors(id) { // A removed namespace has a floor of its own for a while.
				if below := record.Offset(f.GetOffset()); table.Of(floor.Prefix) == at && floor.Offset < below {
					trims = append(trims, shardmap.QuotaTrim{Revision: m.TableRevision, Shard: id, Entry: floor.Prefix, Below: below})
				}
			}
		}
	}
	if len(trims) == 0 {
		s.Send(&api.Response{Id: r.Id})
		return
	}
	a.propose(s, shardmap.Command{Trims: trims})
	s.Fail(r, api.Code_RETRY, "the floors have yet to rise")
}
