package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Telling every session at once costs as much as many thousand appends, on both
// sides, just when there is least to spare. So a session normally gets new routes
// with its progress marks, or when it asks the wrong node. They are pushed to all
// only when appends may be waiting on a writer that can't answer: at once by the
// node that took over, and a little later by the others, for the clients that
// aren't connected to that one. A client with many links hears of them on only a
// few, and its other sessions are quiet.

// maxUpdates bounds the messages that are kept, since clients choose the versions.
const maxUpdates = 256

type routes struct {
	// noted is the map that noteRoutes last saw.
	noted *shardmap.Map
	// shardsAt has the version of the map in which each shard's route was seen to
	// change last, and changedAt the one in which any did, or the members.
	shardsAt  []uint64
	changedAt uint64
	// updates has the message that brings a session from each older version to the host's.
	updates map[uint64]*api.Response
	// misled has the sessions that have just asked the wrong node. Their routes
	// follow the answers: a client that learns of a move first must give up on
	// the attempts in flight, and can't then say that they were refused.
	misled []*Session
	// moved is set if a writer has changed since the last push to all.
	moved bool
	// pushAt is when the next is due, or 0.
	pushAt, pushedAt time.Duration
	// eagerHave is the changedAt that the eager sessions have been told of.
	eagerHave uint64
}

// PushRoutesAtOnce has the session hear of every new route in the turn that brings it. That
// is for a client in the node's own process, which costs no packet and hears from no other node.
func (s *Session) PushRoutesAtOnce() { s.eager = true }

// noteRoutes looks for changes in the map that clients can't wait to hear of.
func (n *Node) noteRoutes() {
	r, m := &n.routes, n.host.Map
	if r.noted == nil || r.noted.History() != m.History() {
		r.shardsAt, r.changedAt = slices.Repeat([]uint64{m.Version}, len(m.Shards)), m.Version
	}
	before := cmp.Or(r.noted, m)
	if before.History() != m.History() {
		defer n.tellOfHistory()
	}
	r.noted, r.updates = m, map[uint64]*api.Response{}
	if !slices.Equal(before.Members, m.Members) {
		r.changedAt = m.Version
	}
	for id, s := range m.Shards {
		was, is := before.Shards[id].Open(), s.Open()
		if was.Epoch != is.Epoch {
			r.shardsAt[id], r.changedAt = m.Version, m.Version
		}
		if was.Writer() == is.Writer() {
			continue
		}
		switch r.moved = true; {
		case is.Reason.IsHandover() && is.Epoch == was.Epoch+1:
		case is.Writer() == n.host.Self():
			r.pushBy(r.pushedAt + timing.RoutePushGap)
		default:
			r.pushBy(n.host.Now() + timing.OthersPushAfter)
		}
	}
}

// tellOfHistory sends the routes of a new history to every client, even a quiet one. It must decide whether to follow.
func (n *Node) tellOfHistory() {
	for _, s := range n.sessions {
		if !s.forwarded {
			s.UpdateRoutes()
		}
	}
}

func (r *routes) pushBy(at time.Duration) { r.pushAt = min(cmp.Or(r.pushAt, at), at) }

// pushRoutes brings the sessions up to date that are due for it.
func (n *Node) pushRoutes(now time.Duration) {
	r := &n.routes
	for _, s := range r.misled {
		s.UpdateRoutes()
	}
	r.misled = nil
	if r.eagerHave < r.changedAt {
		r.eagerHave = r.changedAt
		for _, s := range n.sessions {
			if s.eager {
				s.UpdateRoutes()
			}
		}
	}
	switch {
	case !r.moved:
	case n.store.Retiring():
		r.pushBy(now)
	case r.pushAt == 0 && n.detector.View().Any(func(m *health.Member) bool { return !m.Reachable }):
		r.pushBy(now + timing.OthersPushAfter) // A writer that handed over in good health may have failed since.
	}
	if r.pushAt == 0 || now < r.pushAt {
		return
	}
	for _, s := range n.sessions {
		if !s.quiet {
			s.UpdateRoutes()
		}
	}
	r.moved, r.pushAt, r.pushedAt = false, 0, now
}

// UpdateRoutes sends what has changed since the session was last told.
func (s *Session) UpdateRoutes() {
	if r := &s.node.routes; s.routed != 0 && s.routed < r.changedAt {
		s.Send(r.since(s.routed))
		s.routed = r.noted.Version
	}
}

// since returns a message with the routes that have changed after a version.
func (r *routes) since(version uint64) *api.Response {
	update := r.updates[version]
	if update == nil {
		update = &api.Response{Routes: routesOf(r.noted, func(id int) bool { return r.shardsAt[id] > version })}
		if len(r.updates) < maxUpdates {
			r.updates[version] = update
		}
	}
	return update
}

func routesOf(m *shardmap.Map, include func(shard int) bool) *api.Routes {
	routes := &api.Routes{KnowsHeaders: true, Cluster: m.Cluster, Version: m.Version, ShardCount: uint32(len(m.Shards)), MaxEventBytes: uint32(m.Settings.MaxEventBytes)}
	for _, h := range m.Histories {
		routes.Histories = append(routes.Histories, &api.History{Id: h.ID, ForkedAt: h.ForkedAt})
	}
	index := map[shardmap.NodeID]uint32{}
	for i, member := range m.Members {
		routes.Nodes, index[member.ID] = append(routes.Nodes, member.Addr), uint32(i)
	}
	for id, s := range m.Shards {
		if !include(id) {
			continue
		}
		route := &api.Route{Shard: uint32(id), Epoch: uint64(s.Open().Epoch), Start: uint64(s.Open().Start)}
		for _, r := range s.Open().Replicas {
			if i, ok := index[r.Node]; ok && m.Has(s.Open().Writer().Node) {
				route.Replicas = append(route.Replicas, i)
			}
		}
		routes.Shards = append(routes.Shards, route)
	}
	return routes
}
