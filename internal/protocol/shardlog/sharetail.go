package shardlog

import (
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// When a busy writer falls silent, one follower usually has a few records more than the other. Each therefore
// sends its uncommitted records with its seal or its answer. The other then need not be told to fetch them,
// which takes up to four more hops, two of them on the bulk lane. If they are lost, copy.go does that.

// The other follower has most of these records already, and on a narrow link they would delay the seals behind them.
// So in each sweep a node is sent only as much as its link is known to carry in a tick, or leastSharedBytes.
const leastSharedBytes = 2 << 10

// shareTail adds a follower's uncommitted records to an envelope for the other follower, once in each epoch.
func (s *Shard) shareTail(e *peer.Envelope, to shardmap.NodeID) {
	_, isReplica := s.segment.On(to)
	isFellow := isReplica && to != s.log.ID() && to != s.segment.Writer().Node
	if !s.isReplica || s.writer != nil || !isFellow || s.sharedTailOf == s.segment.Epoch || s.commit >= s.tail {
		return
	}
	s.sharedTailOf = s.segment.Epoch
	s.shareFrom(e, to, s.commit, 1)
}

// shareFrom adds the records from an offset up to the tail, and reports whether they were at hand and fitted in so many ticks.
func (s *Shard) shareFrom(e *peer.Envelope, to shardmap.NodeID, first record.Offset, ticks int) bool {
	if !s.window.has(first) {
		return false
	}
	lane := s.log.laneTo(to)
	room := ticks*max(lane.window.CarriedIn(timing.Tick), leastSharedBytes) - lane.sharedBytes
	records, bytes := s.window.appendRecords(nil, first, s.tail, room)
	if bytes >= room {
		return false
	}
	lane.sharedBytes += bytes
	e.Tails = append(e.Tails, record.Run{Shard: s.ID, Epoch: s.segment.Epoch, First: first, Records: records})
	return true
}

// onTail takes the other follower's records into the window. An unsealed replica stores them as if the writer
// had sent them. A sealed one only keeps them at hand, for the copy that a recovery may ask for.
func (s *Shard) onTail(from peer.Sender, run record.Run) {
	end, fromFellow := s.window.end(), slices.Contains(s.segment.Replicas, from.Replica())
	if !s.isReplica || s.writer != nil || !fromFellow || run.Epoch != s.segment.Epoch || end < run.First || end >= run.End() {
		return
	}
	s.window.add(run.Epoch, run.Records[end-run.First:])
	if s.open() {
		s.log.dirty.add(s)
	}
}

// storeSharedTail gives the disk a range that the other follower has shared, and reports whether it could.
func (s *Shard) storeSharedTail(at peer.At, r record.Range) bool {
	if !s.isReplica || s.writer != nil || at != s.at() || r.From < s.tail || !s.window.has(r.From) || s.window.end() < r.To {
		return false
	}
	records, _ := s.window.appendRecords(nil, r.From, r.To, math.MaxInt)
	s.log.Disk.Append(record.Run{Shard: s.ID, Epoch: at.Epoch, First: r.From, Records: records})
	return true
}
