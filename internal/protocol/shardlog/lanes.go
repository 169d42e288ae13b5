package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// All the shards that a node writes share one connection to each follower. Whatever is sent beyond
// what that can carry only waits in a socket, ahead of acknowledgements and seals. So each
// connection has a window, and shards take turns when it is full.

// A lane is this node's way to one follower.
type lane struct {
	node   shardmap.NodeID
	window flow.Window
	// waiting has the followers with records that the window had no room for, the next first.
	waiting []waitingFollower
	// sharedBytes counts the tails that have been sent since the last sweep. See sharetail.go.
	sharedBytes int
	// acked is set by each acknowledgement, and cleared by a tick, which sets ackedLastTick from it.
	acked, ackedLastTick bool
}

type waitingFollower struct {
	shard *Shard
	// writer tells whether the epoch has ended since.
	writer   *writer
	follower *follower
}

func (l *Log) laneTo(node shardmap.NodeID) *lane {
	for _, lane := range l.lanes {
		if lane.node == node {
			return lane
		}
	}
	l.lanes = append(l.lanes, &lane{node: node})
	return l.lanes[len(l.lanes)-1]
}

// probeLane returns the lane for probes and their answers to a node. While records flow briskly they ride with those, which
// halves the packets between nodes. Otherwise they must not wait behind records, or be lost with them.
func (l *Log) probeLane(node shardmap.NodeID) peer.Lane {
	for _, lane := range l.lanes {
		if lane.node == node && lane.ackedLastTick && lane.window.InFlight <= lane.window.CarriedIn(timing.ProbeRides) {
			return peer.Replication
		}
	}
	return peer.Control
}

// sendInTurn sends a follower its next records, now or when the window has room for them.
func (s *Shard) sendInTurn(f *follower) {
	switch {
	case f.waiting:
	case len(f.lane.waiting) == 0 && f.lane.window.Room() > 0:
		s.sendRecords(f)
	default:
		f.waiting = true
		f.lane.waiting = append(f.lane.waiting, waitingFollower{s, s.writer, f})
	}
}

// sendWaiting fills the windows that have room again.
func (l *Log) sendWaiting() {
	for _, lane := range l.lanes {
		for len(lane.waiting) > 0 && lane.window.Room() > 0 {
			next := lane.waiting[0]
			lane.waiting[0], lane.waiting = waitingFollower{}, lane.waiting[1:]
			if next.follower.waiting = false; next.shard.writer == next.writer && next.shard.open() {
				next.shard.sendRecords(next.follower)
			}
		}
	}
}

// bytesOf returns about how much of what is in flight lies in a range. It is exact for all of it.
func (f *follower) bytesOf(r record.Range) int {
	if r.To-r.From >= f.sent-f.synced {
		return f.inFlight
	}
	return f.inFlight * int(r.To-r.From) / int(f.sent-f.synced)
}

// noteSynced takes an acknowledgement of more than the follower had synced.
func (f *follower) noteSynced(synced record.Offset) {
	bytes := f.bytesOf(record.Range{From: f.synced, To: synced})
	f.lane.window.Acked(bytes)
	f.lane.acked = true
	f.inFlight -= bytes
	// After a rewind, the first copy of what is being sent again may be acknowledged.
	f.synced, f.sent, f.stalledSweeps = synced, max(f.sent, synced), 0
}

// rewind goes back to records that were lost on the way.
func (f *follower) rewind(to record.Offset) {
	f.writeOff(f.bytesOf(record.Range{From: to, To: f.sent}))
	f.sent, f.rewound = to, true
}

// writeOff gives the window back bytes that may never be acknowledged.
func (f *follower) writeOff(bytes int) {
	f.lane.window.InFlight -= bytes
	f.inFlight -= bytes
}

func (l *Log) tickLanes(step time.Duration) {
	kept := l.lanes[:0]
	for _, lane := range l.lanes {
		if m := l.detector.View().Member(lane.node); !m.IsFormer() {
			lane.window.Tick(step, m.Syncing)
			lane.acked, lane.ackedLastTick = false, lane.acked
			kept = append(kept, lane)
		}
	}
	l.lanes = kept
}
