package session

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file keeps track of which routes each session lacks. push.go decides when it gets them.

// maxUpdates bounds the messages that are kept, since clients choose the versions.
const maxUpdates = 256

// A stamp dates a change of the routes. It is the map's version, and then a count, because
// a node may enter an epoch before the version that records it.
type stamp uint64

func stampOf(version uint64) stamp { return stamp(version << 16) }

type routes struct {
	// noted is the map that MapChanged last saw, and now is its stamp.
	noted *shardmap.Map
	now   stamp
	// shardsAt says when each shard's route was seen to change last, and changedAt when any did, or the members.
	shardsAt  []stamp
	changedAt stamp
	// writersAt and movedAt are the same for changes of writer.
	writersAt []stamp
	movedAt   stamp
	// tookOverAt is when this node last became a shard's writer.
	tookOverAt stamp
	// updates has the messages that have been made from the noted map.
	updates map[update]*flat.Shared
	// made has each shard's route in that map, or nil until a message needs it. Messages share them.
	made []*api.Route
}

// An update names a message with the routes that have changed after a stamp.
type update struct {
	after       stamp
	onlyWriters bool
}

// MapChanged dates the changes in the map, and plans a push for those that clients can't wait to hear of.
func (set *Set) MapChanged() {
	r, m := &set.routes, set.host.Map
	r.now = max(r.now+1, stampOf(m.Version))
	if r.noted == nil || r.noted.History() != m.History() {
		r.shardsAt, r.writersAt, r.changedAt = slices.Repeat([]stamp{r.now}, len(m.Shards)), make([]stamp, len(m.Shards)), r.now
	}
	before := cmp.Or(r.noted, m)
	if before.History() != m.History() {
		// Even a quiet session must decide whether to follow.
		defer set.updateSessions(func(s *Session) bool { return !s.forwarded })
	}
	r.noted, r.updates = m, map[update]*flat.Shared{}
	if !slices.Equal(before.Members, m.Members) {
		r.changedAt, r.made = r.now, nil
	}
	if len(r.made) != len(m.Shards) || before.History() != m.History() {
		r.made = make([]*api.Route, len(m.Shards))
	}
	var failed []shardmap.Replica
	for i, s := range m.Shards {
		if s == before.Shards[i] {
			continue
		}
		r.made[i] = nil
		id, was, is := record.ShardID(i), before.Shards[i].Open(), s.Open()
		if was.Epoch != is.Epoch || before.Successor(id) != m.Successor(id) {
			r.shardsAt[id], r.changedAt = r.now, r.now
		}
		if was.Writer() == is.Writer() {
			continue
		}
		r.writersAt[id], r.movedAt = r.now, r.now
		if is.Writer() == set.host.Self() {
			r.tookOverAt = r.now
		}
		if planned := is.Reason.IsHandover() && is.Epoch == was.Epoch+1; !planned && !slices.Contains(failed, was.Writer()) {
			failed = append(failed, was.Writer())
		}
	}
	switch {
	case failed == nil:
	case slices.ContainsFunc(m.Shards, func(s *shardmap.Shard) bool { return slices.Contains(failed, s.Open().Writer()) }):
		set.planPush(set.host.Now() + timing.GatherRoutes) // The rest of the failover is probably in the next map.
	default:
		set.planPush(set.host.Now())
	}
}

// UpdateRoutes sends what has changed since the session was last told.
func (s *Session) UpdateRoutes() {
	if r := &s.set.routes; s.routed != 0 && s.routed < r.changedAt {
		s.sendShared(r.message(update{after: s.routed}))
		s.routed = r.now
	}
}

// updateWriters is UpdateRoutes for only the shards whose writer has changed. It reports whether there were any.
func (s *Session) updateWriters() bool {
	r, told := &s.set.routes, max(s.routed, s.toldOfWriters)
	if s.routed == 0 || told >= r.movedAt {
		return false
	}
	s.sendShared(r.message(update{after: told, onlyWriters: true}))
	s.toldOfWriters = r.now
	return true
}

// LacksRoute is for a request that has come to the wrong node. If its epoch is old, the session's
// next update has the shard, whatever version the client claims: it may have that from a push.
func (s *Session) LacksRoute(r *api.Request) {
	if routes := &s.set.routes; routes.shardsAt[r.Shard] <= s.claimed && record.Epoch(r.Epoch) < routes.noted.Shards[r.Shard].Open().Epoch {
		s.claimed = max(routes.shardsAt[r.Shard]-1, 1)
		s.routed = min(s.routed, s.claimed)
	}
}

func (r *routes) message(u update) *flat.Shared {
	message := r.updates[u]
	if message == nil {
		changedAt := r.shardsAt
		if u.onlyWriters {
			changedAt = r.writersAt
		}
		routes := routesOf(r.noted)
		for id, at := range changedAt {
			if at > u.after {
				routes.Shards = append(routes.Shards, r.of(record.ShardID(id)))
			}
		}
		message = flat.Share(&api.Response{Routes: routes})
		if len(r.updates) < maxUpdates {
			r.updates[u] = message
		}
	}
	return message
}

// routesOf returns all but the shards' routes.
func routesOf(m *shardmap.Map) *api.Routes {
	routes := &api.Routes{KnowsHeaders: true, Cluster: m.Cluster, Version: m.Version, ShardCount: uint32(len(m.Shards)), MaxEventBytes: uint32(m.Settings.MaxEventBytes)}
	routes.KnowsStandbys = m.ClusterVersion() >= api.ClusterVersion4
	for _, h := range m.Histories {
		routes.Histories = append(routes.Histories, &api.History{Id: h.ID, ForkedAt: h.ForkedAt, Moved: h.LastTerm != 0})
	}
	for _, member := range m.Members {
		routes.Nodes = append(routes.Nodes, member.Addr)
	}
	return routes
}

func (r *routes) of(id record.ShardID) *api.Route {
	if r.made[id] != nil {
		return r.made[id]
	}
	m := r.noted
	open, successor := m.Shards[id].Open(), m.Successor(id)
	route := &api.Route{Shard: uint32(id), Epoch: uint64(open.Epoch), Start: uint64(open.Start)}
	for _, replica := range open.Replicas {
		i := slices.IndexFunc(m.Members, func(member shardmap.Member) bool { return member.ID == replica.Node })
		if i >= 0 && m.Has(open.Writer().Node) {
			if replica.Node == successor {
				route.Successor = uint32(len(route.Replicas))
			}
			route.Replicas = append(route.Replicas, uint32(i))
		}
	}
	r.made[id] = route
	return route
}
