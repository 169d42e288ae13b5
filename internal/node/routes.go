package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/shardmap"
)

// A push goes to every session, so pushes are spaced: closely when a writer has
// changed, since appends are waiting for that, and otherwise widely.
const (
	urgentPushGap = 10 * time.Millisecond
	lazyPushGap   = 500 * time.Millisecond
)

type routePusher struct {
	// pushed is the map that every session has the routes of.
	pushed   *shardmap.Map
	pushedAt time.Duration
	// gap is the spacing that the unpushed changes call for, or 0 if there are none.
	gap time.Duration
}

// noteRoutes looks for changes in the map that clients should hear of.
func (n *Node) noteRoutes() {
	p, m := &n.routes, n.host.Map
	if p.pushed == nil {
		p.pushed = m
	}
	if p.gap == 0 && !slices.Equal(p.pushed.Members, m.Members) {
		p.gap = lazyPushGap
	}
	for id, s := range m.Shards {
		if was, is := p.pushed.Shards[id].Open(), s.Open(); was.Writer() != is.Writer() {
			p.gap = urgentPushGap
			return
		} else if was.Epoch != is.Epoch && p.gap == 0 {
			p.gap = lazyPushGap
		}
	}
}

func (n *Node) pushRoutes(now time.Duration) {
	p, m := &n.routes, n.host.Map
	if p.gap == 0 || now-p.pushedAt < p.gap {
		return
	}
	push := &api.Response{Routes: routesOf(m, func(id int) bool { return p.pushed.Shards[id].Open().Epoch != m.Shards[id].Open().Epoch })}
	for _, s := range n.sessions {
		if s.greeted {
			s.Send(push)
		}
	}
	*p = routePusher{pushed: m, pushedAt: now}
}

func (n *Node) allRoutes() *api.Routes {
	return routesOf(n.host.Map, func(int) bool { return true })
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
