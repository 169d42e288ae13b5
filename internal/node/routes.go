package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/shardlog"
	"github.com/harborline/tideline/internal/shardmap"
)

// Telling every session at once costs as much as many thousand appends, on both
// sides, just when there is least to spare. So a session normally gets new routes
// with its progress marks, or when it asks the wrong node. They are pushed to all
// only when appends may be waiting on a writer that can't answer: at once by the
// node that took over, and a little later by the others, for the clients that
// aren't connected to that one.
const (
	pushGap    = 20 * time.Millisecond
	othersWait = 100 * time.Millisecond
)

type routes struct {
	// noted is the map that noteRoutes last saw.
	noted *shardmap.Map
	// updates has the message that brings a session from each older map to the
	// host's, or nil if it needs none.
	updates map[*shardmap.Map]*api.Response
	// all has every route of the host's map, once a session has asked.
	all *api.Routes
	// misled has the sessions that have just asked the wrong node. Their routes
	// follow the answers: a client that learns of a move first must give up on
	// the attempts in flight, and can't then say that they were refused.
	misled []*Session
	// moved is set if a writer has changed since the last push to all.
	moved bool
	// pushAt is when the next is due, or 0.
	pushAt, pushedAt time.Duration
}

// noteRoutes looks for changes in the map that clients can't wait to hear of.
func (n *Node) noteRoutes() {
	r, m := &n.routes, n.host.Map
	before := cmp.Or(r.noted, m)
	r.noted, r.all, r.updates = m, nil, map[*shardmap.Map]*api.Response{m: nil}
	for id, s := range m.Shards {
		was, is := before.Shards[id].Open(), s.Open()
		if was.Writer() == is.Writer() {
			continue
		}
		switch r.moved = true; {
		case shardlog.IsHandover(is) && is.Epoch == was.Epoch+1:
		case is.Writer() == n.host.Self():
			r.pushBy(r.pushedAt + pushGap)
		default:
			r.pushBy(n.host.Now() + othersWait)
		}
	}
}

func (r *routes) pushBy(at time.Duration) { r.pushAt = min(cmp.Or(r.pushAt, at), at) }

// pushRoutes brings the sessions up to date that are due for it.
func (n *Node) pushRoutes(now time.Duration) {
	r := &n.routes
	for _, s := range r.misled {
		s.updateRoutes()
	}
	r.misled = nil
	switch {
	case !r.moved:
	case n.leaving && n.Left():
		r.pushBy(now)
	case r.pushAt == 0 && slices.ContainsFunc(n.host.Map.Members, func(m shardmap.Member) bool { return !n.detector.Reachable(m.ID) }):
		r.pushBy(now + othersWait) // A writer that handed over in good health may have failed since.
	}
	if r.pushAt == 0 || now < r.pushAt {
		return
	}
	for _, s := range n.sessions {
		s.updateRoutes()
	}
	r.moved, r.pushAt, r.pushedAt = false, 0, now
}

// updateRoutes sends what has changed since the session was last told.
func (s *Session) updateRoutes() {
	old, m, updates := s.routed, s.node.host.Map, s.node.routes.updates
	if old == nil {
		return
	}
	update, ok := updates[old]
	if !ok {
		changed := routesOf(m, func(id int) bool { return old.Shards[id].Open().Epoch != m.Shards[id].Open().Epoch })
		if len(changed.Shards) > 0 || !slices.Equal(old.Members, m.Members) {
			update = &api.Response{Routes: changed}
		}
		updates[old] = update
	}
	if s.routed = m; update != nil {
		s.Send(update)
	}
}

// allRoutes returns what a new session needs.
func (n *Node) allRoutes() *api.Routes {
	if n.routes.all == nil {
		n.routes.all = routesOf(n.host.Map, func(int) bool { return true })
	}
	return n.routes.all
}

func routesOf(m *shardmap.Map, include func(shard int) bool) *api.Routes {
	routes := &api.Routes{Cluster: m.Cluster, Version: m.Version, ShardCount: uint32(len(m.Shards)), MaxEventBytes: uint32(m.Settings.MaxEventBytes)}
	index := map[shardmap.NodeID]uint32{}
	for i, member := range m.Members {
		routes.Nodes, index[member.ID] = append(routes.Nodes, member.Addr), uint32(i)
	}
	for id, s := range m.Shards {
		if !include(id) {
			continue
		}
		route := &api.Route{Shard: uint32(id), Epoch: uint64(s.Open().Epoch)}
		for _, r := range s.Open().Replicas {
			if i, ok := index[r.Node]; ok && m.Has(s.Open().Writer().Node) {
				route.Replicas = append(route.Replicas, i)
			}
		}
		routes.Shards = append(routes.Shards, route)
	}
	return routes
}
