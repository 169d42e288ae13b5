package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/registry"
	"github.com/harborline/tideline/internal/shardlog"
	"github.com/harborline/tideline/internal/watch"
)

// longestParking is how long a request waits for its shard before the client is told to retry.
const longestParking = 500 * time.Millisecond

// A shard is the log's shard with what is built on it. It is the log's App.
type shard struct {
	*shardlog.Shard
	node  *Node
	table *registry.Table
	hub   *watch.Hub

	// leases and heads exist while this node serves as the writer of leasesEpoch.
	leases      *registry.Leases
	leasesEpoch record.Epoch
	heads       map[string]*head
	// handed is the latest timers from an earlier writer.
	handed peer.Timers

	// parked has the requests that wait for an epoch change to finish, oldest first.
	parked []parkedRequest
}

type parkedRequest struct {
	session *Session
	request *api.Request
	bytes   int
	since   time.Duration
}

func (n *Node) newShard(log *shardlog.Shard) shardlog.App {
	s := &shard{Shard: log, node: n, table: registry.NewTable()}
	s.hub = n.watches.NewHub(s)
	n.shards = append(n.shards, s)
	return s
}

// Apply implements shardlog.App.
func (s *shard) Apply(e record.Entry) {
	if kind := e.Record.Kind(); kind.IsChange() || kind == record.CursorSaved {
		if reg := s.table.Apply(e.Record); reg != nil && s.leases != nil {
			s.leases.Applied(e, reg, s.node.host.Now())
		}
	}
	s.hub.Publish(e)
}

// Checkpoint implements shardlog.App.
func (s *shard) Checkpoint() []byte { return s.table.Encode() }

// Restore implements shardlog.App.
func (s *shard) Restore(data []byte) error {
	table, err := registry.Decode(data)
	if err == nil {
		s.table = table
		s.hub.Jumped()
	}
	return err
}

// Changed implements shardlog.App.
func (s *shard) Changed() {
	if s.leases != nil && s.leasesEpoch != s.Epoch() {
		s.handOverLeases()
		s.heads = nil
	}
	if s.leases == nil && s.Serving() {
		s.takeUpLeases()
		s.heads = map[string]*head{}
	}
	if !s.IsReplica() {
		s.hub.EndAll(api.Code_MOVED)
	}
	for _, p := range s.unpark(len(s.parked)) {
		s.handle(p.session, p.request)
	}
}

// Snapshot implements watch.Log.
func (s *shard) Snapshot(f record.Filter) [][]byte { return s.table.Snapshot(f) }

// admit reports whether the shard can answer a request now, as its writer or as
// any replica. Otherwise it parks the request or turns it away.
func (s *shard) admit(session *Session, r *api.Request, asWriter bool) bool {
	able, named := s.Ready(), s.IsReplica()
	if asWriter {
		able, named = s.Serving(), s.IsWriter()
	}
	switch behind := record.Epoch(r.Epoch) > s.Epoch(); {
	case able && !behind:
		return true
	case !named && !behind:
		session.fail(r, api.Code_MOVED, "")
	case s.node.parkedBytes > s.node.config.Tuning.PendingBytes:
		session.fail(r, api.Code_BUSY, "")
	default:
		const overhead = 256
		p := parkedRequest{session, r, r.SizeVT() + overhead, s.node.host.Now()}
		s.parked = append(s.parked, p)
		s.node.parkedBytes += p.bytes
	}
	return false
}

func (s *shard) unpark(n int) []parkedRequest {
	first := s.parked[:n]
	s.parked = slices.Clone(s.parked[n:])
	for _, p := range first {
		s.node.parkedBytes -= p.bytes
	}
	return first
}

func (s *shard) expireParked(now time.Duration) {
	if len(s.parked) == 0 {
		return
	}
	n := 0
	for n < len(s.parked) && now-s.parked[n].since > longestParking {
		n++
	}
	for _, p := range s.unpark(n) {
		p.session.fail(p.request, api.Code_RETRY, "the shard is between epochs")
	}
}
