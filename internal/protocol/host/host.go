// Package host holds what every part of one node's protocol shares: who the
// node is, and its only ways to the clock, the disk and the other nodes.
package host

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
)

// A Host is used only in the node's turns.
type Host struct {
	peer.Outbox
	// Map is the newest map that the node knows, or nil until it is a member.
	Map *shardmap.Map
	// Vouched is set once an operator has said that this boot's disk is not an old copy.
	Vouched bool
	// TimeOfDay goes by most members' clocks.
	TimeOfDay func() time.Time
	// LatestUnixMs goes by the member's clock that is furthest ahead.
	LatestUnixMs func() int64

	// Bulk is what every flow of old records or large state waits for.
	Bulk flow.Budget

	Now   func() time.Duration
	Rand  *rand.Rand
	Disk  disk.Disk
	Log   *slog.Logger
	Count func(coverage.Branch)
	// Stamps is nil unless somebody times the stages of appends and failovers.
	Stamps stamp.Sink
	// Latency times a sample of the requests and deliveries, for the metrics and the log.
	Latency *latency.Meter
	// Parallel is as in node.World.
	Parallel func(items, records int, work func(int, *prefetch.Queue))
	// Background is as in node.World.
	Background func(work, done func())
	// Applied, if set, is told of each Raft entry that is applied to the map.
	Applied func(index, term uint64, data []byte)
}

// ID returns this node's id.
func (h *Host) ID() shardmap.NodeID { return h.From.Node }

// Self returns the name that a segment would have for this node.
func (h *Host) Self() shardmap.Replica { return h.From.Replica() }

// UnixSeconds returns the time of day. It is never 0.
func (h *Host) UnixSeconds() int64 { return max(1, h.TimeOfDay().Unix()) }

// DiskDamaged reports whether the disk is known to have lost something, and is not yet mended.
func (h *Host) DiskDamaged() bool { return h.Disk.Damage() != 0 }

// DiskTrusted reports whether what the disk lacks may be taken as never written. An
// operator can't know of damage beforehand, so damage overrules the operator's word.
func (h *Host) DiskTrusted() bool { return h.Vouched && !h.DiskDamaged() }

// ToNode returns the envelope to put messages for a member in, this node included.
func (h *Host) ToNode(id shardmap.NodeID, lane peer.Lane) *peer.Envelope {
	return h.To(h.Map.Addr(id), lane)
}

// Padded lengthens d by as much as two nodes' clocks may differ in rate, a
// thousandth. Waiting that long on one clock covers d on any other.
func Padded(d time.Duration) time.Duration { return d + d/1000 + 1 }

// StartAdvice tells an operator what to do about nodes that are absent.
const StartAdvice = "start any that is down. One whose disk is gone may start with an empty one, but a second empty disk can lose data"
