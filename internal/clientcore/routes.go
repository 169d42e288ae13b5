package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/prefetch"
)

// A shard is the route to one shard, and the work that waits on it.
type shard struct {
	id       uint32
	epoch    uint64
	version  uint64  // of the routes that last changed it
	replicas []*node // the writer first; empty while there is none
	// successor is the follower that is expected to take over, or nil. See hedge.go.
	successor   *node
	known       uint64              // the highest committed offset heard of; see api.Write.Known
	writes      *writeQueue         // nil until it is needed: it would be over half of the shard
	patient     *writeQueue         // nil until it is needed; see keys.go
	guests      roster[*writeQueue] // the queues of Producers
	tasks       roster[task]
	watchesMove bool // its watches have yet to follow its route
	listed      bool // it is in Session.active
	// surveyAt is when a mark next needs a ping of it. See producer.go.
	surveyAt time.Duration
	// These are for stall.go. stalledAt is when it first stalled after an answer.
	stalledAt  time.Duration
	answeredAt time.Duration
	stalled    bool
}

func (sh *shard) writer() *node {
	if len(sh.replicas) == 0 {
		return nil
	}
	return sh.replicas[0]
}

// ordinaryQueue returns sh.writes, which it makes if need be.
func (s *Session) ordinaryQueue(sh *shard) *writeQueue {
	if sh.writes == nil {
		sh.writes = new(writeQueue)
		sh.writes.init(s, sh)
	}
	return sh.writes
}

// Shards returns the number of shards, or 0 until a node has said.
func (s *Session) Shards() int { return len(s.shards) }

// ShardOf returns the shard of a stream, service or saved cursor.
func (s *Session) ShardOf(name string) uint32 { return api.ShardOf(name, len(s.shards)) }

// Cluster returns the cluster's id.
func (s *Session) Cluster() uint64 { return s.cluster }

// KnowsHeaders is false while the nodes are of a release that would drop a write's headers.
func (s *Session) KnowsHeaders() bool { return s.knowsHeaders }

// MaxEventBytes returns the cluster's limit on one event.
func (s *Session) MaxEventBytes() int { return s.maxEventBytes }

// Nodes returns the addresses of the members, or the seeds until those are known.
func (s *Session) Nodes() []string {
	if len(s.members) == 0 {
		return addresses(s.seeds)
	}
	return addresses(s.members)
}

// NodesVersion returns the version of the map that Nodes lists the members of.
func (s *Session) NodesVersion() uint64 { return s.version }

// Seeds returns the addresses that the session was given.
func (s *Session) Seeds() []string { return addresses(s.seeds) }

// Route returns a shard's epoch and replicas, the writer first.
func (s *Session) Route(shard uint32) (epoch uint64, replicas []string) {
	sh := &s.shards[shard]
	return sh.epoch, addresses(sh.replicas)
}

func addresses(nodes []*node) []string {
	addrs := make([]string, len(nodes))
	for i, n := range nodes {
		addrs[i] = n.addr
	}
	return addrs
}

var errBadRoutes = errors.New("malformed routes")

// checkRoutes validates routes, so that mergeRoutes can trust their numbers.
func (s *Session) checkRoutes(r *api.Routes) error {
	switch {
	case r == nil || r.ShardCount == 0 || r.ShardCount > api.MaxShards:
		return errBadRoutes
	case s.cluster != 0 && r.Cluster != s.cluster:
		return fmt.Errorf("it belongs to cluster %016x, not %016x", r.Cluster, s.cluster)
	case s.shards != nil && historyOf(r.Histories) != s.History():
		return s.otherHistory(historyOf(r.Histories))
	case s.shards != nil && int(r.ShardCount) != len(s.shards):
		return errBadRoutes
	}
	unlisted := func(i uint32) bool { return int(i) >= len(r.Nodes) }
	for _, route := range r.Shards {
		if route.Shard >= r.ShardCount || slices.ContainsFunc(route.Replicas, unlisted) || route.Successor >= uint32(max(len(route.Replicas), 1)) {
			return errBadRoutes
		}
	}
	return nil
}

// mergeRoutes keeps whatever is newer in r, and moves work to where it now belongs.
func (s *Session) mergeRoutes(r *api.Routes) {
	s.knowsHeaders = s.knowsHeaders || r.KnowsHeaders
	s.knowsStandbys = s.knowsStandbys || r.KnowsStandbys
	if s.shards == nil {
		s.cluster, s.histories, s.maxEventBytes = r.Cluster, r.Histories, int(r.MaxEventBytes)
		s.shards = make([]shard, r.ShardCount)
		for i := range s.shards {
			s.shards[i].id = uint32(i)
		}
	}
	nodes := make([]*node, len(r.Nodes))
	for i, addr := range r.Nodes {
		nodes[i] = s.node(addr)
	}
	if len(nodes) > 0 && (s.members == nil || r.Version > s.version) {
		s.members, s.version = nodes, r.Version
	}
	for _, route := range r.Shards {
		prefetch.Value(&s.shards[route.Shard])
	}
	now := s.world.Now()
	for _, route := range r.Shards {
		sh := &s.shards[route.Shard]
		if route.Epoch < sh.epoch || (route.Epoch == sh.epoch && r.Version <= sh.version) {
			continue
		}
		replicas := s.replicaSets.of(route.Replicas, nodes)
		if sh.successor = nil; route.Successor != 0 {
			sh.successor = replicas[route.Successor]
		}
		sh.version, sh.known = r.Version, max(sh.known, route.Start)
		if route.Epoch != sh.epoch || !slices.Equal(replicas, sh.replicas) {
			s.reroute(sh, route.Epoch, replicas, now)
		}
	}
	if slices.ContainsFunc(s.nodes, (*node).isWatchedInVain) {
		s.moveWatchesSoon(now)
	}
	for _, m := range s.groupMembers.items {
		m.findNodes()
	}
	s.leaveRelievedTwin()
	s.keepSpares()
}

// replicaSets lets shards that have the same replicas share one list, so that new routes seldom allocate.
// A list takes the place of any other with the same hash.
type replicaSets [128][]*node

func (sets *replicaSets) of(indexes []uint32, nodes []*node) []*node {
	var hash uint32
	for _, index := range indexes {
		hash = 5*hash + index
	}
	set := &sets[hash%uint32(len(sets))]
	if !slices.EqualFunc(*set, indexes, func(n *node, index uint32) bool { return n == nodes[index] }) {
		*set = make([]*node, len(indexes))
		for i, index := range indexes {
			(*set)[i] = nodes[index]
		}
	}
	return *set
}

// reroute is the client's half of a failover. The shard's writes and calls go to the
// new writer now, with no timeout and no back-off. Its watches follow.
func (s *Session) reroute(sh *shard, epoch uint64, replicas []*node, now time.Duration) {
	before, known := sh.writer(), sh.replicas
	sh.epoch, sh.replicas = epoch, replicas
	writer := sh.writer()
	if writer != before {
		s.noteNewWriter(before, writer, now)
	}
	if writer == nil {
		return
	}
	if before != nil && (writer != before || !writer.link.joined()) { // It may have restarted.
		s.revive(writer)
	}
	// A node that is back becomes a follower some time before it writes again.
	// Dialling it now spares the handover a herd of new connections.
	for _, n := range replicas[1:] {
		if n.wanted && !slices.Contains(known, n) {
			s.revive(n)
			s.dial(n)
		}
	}
	if s.needsForwarder(writer) && writer.via == nil {
		writer.scoutsWidely = false
		writer.seekDetourNow()
	}
	sh.eachQueue((*writeQueue).redirect)
	for _, t := range sh.tasks.items {
		u, _ := t.(*Subscription)
		switch _, isWatch := t.(swept); {
		case !isWatch || before == nil:
			t.redirect()
		case u == nil || !u.followStandby():
			sh.watchesMove = true
			s.moveWatchesSoon(now)
		}
	}
}

// noteNewWriter shuns a node that has lost all its shards, and so has probably failed. It stays in the routes
// as a follower for a while, so nothing else would take watches off it, or keep crowded ones away.
func (s *Session) noteNewWriter(before, writer *node, now time.Duration) {
	if writer != nil {
		writer.shards++
	}
	if before == nil {
		return
	}
	s.vigil.rushEnds = now + failoverRush
	if before.shards--; before.shards == 0 {
		before.shunnedUntil = now + shunFor
	}
}

func (n *node) isShunned() bool { return n.shunnedUntil != 0 && n.s.world.Now() < n.shunnedUntil }

// isWatchedInVain reports whether some watch may have chosen a follower that is shunned.
func (n *node) isWatchedInVain() bool {
	return n.isShunned() && n.link != nil && n.link.subscriptions > 0 && n.wasFollowed
}

func (s *Session) moveWatchesSoon(now time.Duration) {
	if !s.watchesMove.armed {
		s.timers.set(&s.watchesMove, now+s.jitter(min(5*s.usualWait/2, watchesFollow)))
	}
}

// noteWait takes the time that a write's attempt took.
func (s *Session) noteWait(took time.Duration) {
	const memory = 16
	s.usualWait += (min(took, watchesFollow) - s.usualWait) / memory
}

// moveWatches has the watches follow the routes that have changed since it last ran. It runs one or two usual
// waits after the change, so that in a loaded cluster the appends which were held up get the CPUs first.
func (s *Session) moveWatches() {
	all := slices.ContainsFunc(s.nodes, (*node).isWatchedInVain)
	for _, sh := range s.activeShards() {
		if all || sh.watchesMove {
			sh.redirectWatches()
		}
	}
}

func (sh *shard) redirectWatches() {
	sh.watchesMove = false
	for _, t := range sh.tasks.items {
		if _, isWatch := t.(swept); isWatch {
			t.redirect()
		}
	}
}

func (s *Session) isWriter(n *node) bool { return n.shards > 0 }

// A choice says which of a shard's replicas some work may use.
type choice uint8

const (
	writerOnly choice = iota
	anyReplica
	// preferFollower uses the writer only while no other replica can be reached.
	preferFollower
)

// choose returns a replica that suits c, and a link to it that is nil if the work must
// wait for one. Different rotations prefer different replicas.
func (s *Session) choose(sh *shard, c choice, rotation int) (*node, *link) {
	if len(sh.replicas) == 0 {
		return nil, nil
	}
	var candidates []*node
	switch c {
	case anyReplica:
		candidates = sh.replicas
	case preferFollower:
		candidates = sh.replicas[1:]
	}
	for i := range candidates {
		n := candidates[(rotation+i)%len(candidates)]
		if n.isShunned() {
			continue
		}
		if l := s.reach(n); l.healthy() {
			n.wasFollowed = true
			return n, l
		}
		if c == preferFollower && n.link != nil && n.link.state == dialling && n.failures == 0 {
			return n, nil // It is being dialled for the first time.
		}
	}
	return sh.writer(), s.reach(sh.writer())
}

// waitsFor reports whether work on this shard, whose attempt is a, could use a way to n.
func (sh *shard) waitsFor(n *node, a *attempt, c choice) bool {
	switch {
	case a.link.healthy():
		return false
	case c == writerOnly:
		return n == sh.writer()
	}
	return slices.Contains(sh.replicas, n)
}

// misplaced reports whether an attempt in flight should go elsewhere.
func (sh *shard) misplaced(a *attempt, c choice) bool {
	switch {
	case a.link == nil || len(sh.replicas) == 0:
		return false
	case a.stuck():
		return true
	case c == writerOnly:
		return a.node != sh.writer()
	default:
		return !slices.Contains(sh.replicas, a.node) || ((a.link.state == suspect || a.node.isShunned()) && len(sh.replicas) > 1)
	}
}
