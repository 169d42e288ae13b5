package flat

import (
	"bytes"
	"testing"

	"github.com/harborline/tideline/internal/protocol/stamp"
)

func TestOnlyASampledAckIsStampedOrAllocatesAndItsBytesAreTheSame(t *testing.T) {
	var got []stamp.Stamp
	sink := stamp.Sink(func(s stamp.Stamp) { got = append(got, s) })
	ack, room := &Ack{ID: 1, Epoch: 2, Offset: stamp.Every + 1}, make([]byte, 0, AckBytes)
	var answer Answer
	allocations := testing.AllocsPerRun(10, func() {
		answer = ack.Stamped(sink, 3)
		answer.Encode(room)
	})
	if allocations > 0 || len(got) > 0 {
		t.Errorf("an ack outside the sample made %v allocations, and the stamps %v", allocations, got)
	}

	ack.Offset = stamp.Every
	encoded := ack.Stamped(sink, 3).Encode(nil)
	want := stamp.Stamp{Point: stamp.Answered, Shard: 3, Epoch: 2, Offset: stamp.Every}
	if !bytes.Equal(encoded, ack.Encode(nil)) || len(got) != 1 || got[0] != want {
		t.Errorf("got %x and %v", encoded, got)
	}
}
