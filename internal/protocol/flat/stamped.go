package flat

import (
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
)

// Stamped returns the acknowledgement as an Answer, which is stamped as it is encoded if it is in the sample.
func (a *Ack) Stamped(sink stamp.Sink, shard record.ShardID) Answer {
	if sink == nil || !stamp.Sampled(record.Offset(a.Offset)) {
		return a
	}
	return &stampedAck{a, sink, shard}
}

type stampedAck struct {
	*Ack
	sink  stamp.Sink
	shard record.ShardID
}

// Encode implements Answer.
func (a *stampedAck) Encode(b []byte) []byte {
	a.sink(stamp.Stamp{Point: stamp.Answered, Shard: a.shard, Epoch: record.Epoch(a.Epoch), Offset: record.Offset(a.Offset)})
	return a.Ack.Encode(b)
}
