package shardmap

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An agreed takeover replaces a silent writer with the epoch store off the path of the shard's appends:
//
//  1. The two followers seal the epoch, and tell each other their tails. The longer one is the end.
//  2. Each accepts that end, and syncs both its acceptance and the records below the end.
//  3. The one that asked then begins the next epoch, with the same replicas, as a writer does after a handover.
//
// Nothing else may end such an epoch without a follower. A recovery that finds an acceptance closes the epoch
// as it says. One that finds none must know that a follower has accepted nothing, and never will. And a writer
// hands over only once a follower has waived its part.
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

// letsFollowersEnd reports whether a new epoch with these replicas may end by an agreed takeover.
func (m *Map) letsFollowersEnd(replicas []Replica) bool {
	return m.ClusterVersion() >= api.ClusterVersion4 && len(replicas) == Copies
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
		WriterAddr: m.Addr(t.Writer), Reason: WriterUnreachable, FollowersMayEnd: true,
	}}
}

// isAgreed reports whether followers have begun the epoch. No writer plans a change for that reason.
func (h Handover) isAgreed() bool { return h.Next.Reason == WriterUnreachable }

// closeAsAgreed opens the epoch that the followers may be in already, whatever the writer had planned.
func (m *Map) closeAsAgreed(c Close) {
	open := m.Shards[c.Shard].Open()
	if open.FollowersMayEnd && len(c.Replicas) > 0 && slices.Contains(open.Replicas[1:], c.Replicas[0]) {
		m.openPlanned(m.HandoverOf(Takeover{Shard: c.Shard, Epoch: c.Epoch, End: c.End, Writer: c.Replicas[0].Node}))
	}
}
