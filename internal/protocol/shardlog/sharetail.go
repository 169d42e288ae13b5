package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// When a busy writer falls silent, one follower usually has a few records more than the other. Each therefore
// sends its uncommitted records with its seal or its answer. The other then need not be told to fetch them,
// which takes up to four more hops, two of them on the bulk lane. If they are lost, copy.go does that.

// sharedTailBytes bounds one shard's records, since they go on the control lane.
const sharedTailBytes = 64 << 10

// shareTail adds a follower's uncommitted records to an envelope for the other follower, once in each epoch.
func (s *Shard) shareTail(e *peer.Envelope, to shardmap.NodeID) {
	_, isReplica := s.segment.On(to)
	isFellow := isReplica && to != s.log.ID() && to != s.segment.Writer().Node
	if !s.isReplica || s.writer != nil || !isFellow || s.sharedTailOf == s.segment.Epoch || s.commit >= s.tail || !s.window.has(s.commit) {
		return
	}
	s.sharedTailOf = s.segment.Epoch
	if records, bytes := s.window.appendRecords(nil, s.commit, s.tail, sharedTailBytes); bytes < sharedTailBytes {
		e.Tails = append(e.Tails, record.Run{Shard: s.ID, Epoch: s.segment.Epoch, First: s.commit, Records: records})
	}
}

// onTail takes the other follower's records into the window. An unsealed replica stores them as if the writer
// had sent them. A sealed one only keeps them at hand, for the copy that a recovery may ask for.
func (s *Shard) onTail(run record.Run) {
	end := s.window.end()
	if !s.isReplica || s.writer != nil || run.Epoch != s.segment.Epoch || end < run.First || end >= run.End() {
		return
	}
	s.window.add(run.Epoch, run.Records[end-run.First:])
	if s.open() {
		s.log.dirty.add(s)
	}
}
