package shardmap

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An agreed takeover replaces a silent writer with the epoch store off the path of the shard's appends:
//
//  1. While it serves, the writer grants its two followers that right, and names a node outside the epoch as the witness.
//  2. The followers seal the epoch, and tell each other their tails. The longer one is the end.
//  3. Each accepts that end, and syncs both its acceptance and the records below the end.
//  4. The one that asked also claims the epoch at the witness. It then begins the next, with the
//     same replicas, as a writer does after a handover.
//
// Every other way to end the epoch meets one of those three. A recovery that finds an acceptance closes the epoch as it
// says. One that finds none must know that a follower has accepted nothing and never will, or that the writer was first
// at the witness. And a writer hands over only once a follower has confirmed that the grant is revoked.
//
// All of this needs api.ClusterVersion4. lab/model/recovery checks it. journal/agreed-takeover.md has the options.

// A Takeover is what a follower accepts: the end of an epoch, and the follower that writes the next.
type Takeover struct {
	Shard  record.ShardID `cbor:"1,keyasint"`
	Epoch  record.Epoch   `cbor:"2,keyasint"`
	End    record.Offset  `cbor:"3,keyasint"`
	Writer NodeID         `cbor:"4,keyasint"`
}

func (t Takeover) String() string {
	return fmt.Sprintf("epoch %d of shard %d ends at %d, and node %x writes the next", t.Epoch, t.Shard, t.End, t.Writer)
}

// Fellow returns the other follower of a segment that has two, of which node is one.
func (s Segment) Fellow(node NodeID) Replica {
	if s.Replicas[1].Node == node {
		return s.Replicas[2]
	}
	return s.Replicas[1]
}

// HandoverOf returns the handover that a takeover of the shard's open epoch amounts to.
// Its replicas follow from that epoch's, so every node arrives at the same, whatever else its map has.
func (m *Map) HandoverOf(t Takeover) Handover {
	open := m.Shards[t.Shard].Open()
	writer, _ := open.On(t.Writer)
	skipped := m.skipAfter(open)
	return Handover{t.Shard, Segment{
		Epoch: open.Epoch + 1, Start: t.End + skipped, Skipped: skipped, Replicas: []Replica{writer, open.Fellow(t.Writer), open.Writer()},
		WriterAddr: m.Addr(t.Writer), Reason: WriterUnreachable,
	}}
}

// isAgreed reports whether followers have begun the epoch. No writer plans a change for that reason.
func (h Handover) isAgreed() bool { return h.Next.Reason == WriterUnreachable }

// closeAsAgreed opens the epoch that the followers may be in already, whatever the writer had planned.
func (m *Map) closeAsAgreed(c Close) {
	open := m.Shards[c.Shard].Open()
	if len(open.Replicas) == Copies && len(c.Replicas) > 0 && slices.Contains(open.Replicas[1:], c.Replicas[0]) {
		h := m.HandoverOf(Takeover{Shard: c.Shard, Epoch: c.Epoch, End: c.End, Writer: c.Replicas[0].Node})
		m.leapToPlanned(c, h.Next, true)
		m.openPlanned(h)
	}
}
