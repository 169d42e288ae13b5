// Package placement decides which nodes serve each shard. It is arithmetic only, on a
// snapshot of what one node knows, and any choice made here is safe: it can only cost time.
//
// Moving a writer is cheap, and dropping a copy is not. So there are three rules:
//
//   - A change that appends wait for is never delayed.
//   - Health moves writers. A follower that stops taking records keeps its place until it
//     seems dead, or else for a while, and for as long as nobody can replace it. No probation costs a copy or a zone.
//   - Every other move is damped.
//
// The files:
//
//	review.go     when an epoch should end, and which node ends it
//	replicas.go   who is in the next one
//	witness.go    who arbitrates between a writer and the followers that would take over
//	backoff.go    how long a shard waits before it moves back
//	balance.go    which of a shard's homes should write it, by measured load
package placement

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A Cluster is one node's view of the members, and the time on its clock.
type Cluster struct {
	*health.View
	Now time.Duration
}

// A Shard is one node's view of a shard.
type Shard struct {
	ID record.ShardID
	*shardmap.Shard
	Backoff Backoff
	// Age is how long this node has known of the open epoch.
	Age time.Duration
	// Sealed is set if this node has sealed the open epoch.
	Sealed bool
	// Followers is what the open epoch's writer knows of each, in the segment's order. On
	// other nodes it is zero.
	Followers [shardmap.Copies - 1]Follower
	// Writing is set if this node is that writer, and unsealed.
	Writing bool
}

// A Follower is what a writer knows of one.
type Follower struct {
	// Ready is set if it could take over without catching up.
	Ready bool
	// Stalled is set if it has acknowledged nothing for long, though it was sent records.
	Stalled bool
	// LeftBehind is set if it lacks records that the writer no longer has in memory.
	LeftBehind bool
	// Idle is set if it is not taking records, for any reason, and IdleFor is for how long lately.
	Idle    bool
	IdleFor time.Duration
}

// follower returns what this node knows of a member as a follower in the open epoch.
func (s Shard) follower(m *health.Member) Follower {
	if i := slices.Index(s.Open().Replicas, m.Replica()); i > 0 {
		return s.Followers[i-1]
	}
	return Follower{}
}

// has reports whether a member is a replica of the open epoch, under its present boot.
func (s Shard) has(m *health.Member) bool { return slices.Contains(s.Open().Replicas, m.Replica()) }

// restarted reports whether a replica's node is known to run under another boot now.
func (c *Cluster) restarted(r shardmap.Replica) bool {
	boot := c.Member(r.Node).Boot
	return boot != 0 && boot != r.Boot
}

// mayWrite reports whether a member can work, and is not relieved.
func mayWrite(m *health.Member) bool { return m.Usable && !m.Relieved }

// prefer orders true before false.
func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
