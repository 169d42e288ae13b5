package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
)

// stampRecords says that some of the open epoch's records have reached a point.
func (s *Shard) stampRecords(p stamp.Point, from, to record.Offset) {
	s.log.Stamps.Records(p, s.ID, s.segment.Epoch, from, to)
	s.log.Latency.Stamp(p, s.ID, from, to)
}

func (s *Shard) stampStep(p stamp.Point) { s.log.Stamps.Step(p, s.ID, s.segment.Epoch) }
