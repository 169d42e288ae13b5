package flat

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
)

// Size implements Answer.
func (a *Ack) Size() int {
	var room [128]byte
	return len(a.Encode(room[:0]))
}

// Size implements Answer.
func (d *Delivery) Size() int {
	var room [64]byte
	bare := *d
	bare.Entries = nil
	size := len(bare.Encode(room[:0]))
	for _, e := range d.Entries {
		if e.size == 0 {
			var described api.Entry
			e.size = 1 + protowire.SizeBytes(Describe(&described, e.Entry, borrowString(e.Record.Name())).SizeVT())
		}
		size += e.size
	}
	return size
}
