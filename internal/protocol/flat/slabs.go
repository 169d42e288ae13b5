package flat

import "github.com/harborline/tideline/internal/reuse"

// Slabs is where one node's answers are cut from. The zero Slabs is ready.
type Slabs struct {
	Acks       reuse.Slab[Ack]
	Deliveries reuse.Slab[Delivery]
	Entries    reuse.Slab[Entry]
	Lists      reuse.Slab[*Entry]
}

// ReleaseRecords lets go of the slabs that point to records, which an idle node would otherwise keep.
func (s *Slabs) ReleaseRecords() {
	s.Deliveries.Release()
	s.Entries.Release()
	s.Lists.Release()
}
