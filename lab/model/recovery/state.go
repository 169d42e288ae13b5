package recovery

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// No config may exceed these, which set the size of a state.
const (
	maxNodes   = 5
	maxEpochs  = 4
	maxOffsets = 3
)

type (
	nodeID uint8
	// Epochs count from 1.
	epoch  uint8
	offset uint8
)

func (n nodeID) String() string { return string(rune('a' + n)) }

// A state is the whole system at one moment.
type state struct {
	nodes [maxNodes]node

	// open is the map's open epoch, and start has each epoch's first offset. The
	// epoch after a config's last has no replicas, and only fixes the last one's end.
	open  epoch
	start [maxEpochs + 2]offset
	// planned is set once the map has named the replicas of the epoch after the open one. handedOver
	// is set once that epoch has begun, until the map has the close.
	planned, handedOver bool
	// takenOver is set with handedOver if it was the followers that began that epoch.
	takenOver bool
	// grant is the open epoch's latest, which is 0 or 1, and verdicts has that of each one's witness.
	grant    uint8
	verdicts [2]verdict
	// forgotten is where the map's segments begin. Only an index gives an epoch to an offset below it.
	forgotten offset

	// written has every record that a writer has numbered and sent. Each may yet
	// reach a follower, or arrive as the answer to a fetch.
	written records
	// promised has, for each offset, the epoch of the record that a client may have
	// been told of, by an acknowledgement or a delivery. It is 0 if there is none.
	promised [maxOffsets]epoch

	// badDisks counts those so far, and spoiledIn is the last epoch that had replicas when
	// the last went bad or was removed, until it is repaired.
	badDisks  uint8
	spoiledIn epoch

	// broken is set by a step that is itself a violation.
	broken violation
}

// A node holds all that concerns one member, the map's entries and its messages
// included. So nodes can be renamed by reordering them.
type node struct {
	// replies has every answer that the node has given to a seal of the open epoch.
	replies   answers
	agreement agreement
	// disk has the synced records, and queued those that a restart would lose.
	disk, queued records
	// index has the positions that the node's checkpoint gives to its offsets.
	index records
	// bad is set from a disk's fault until its repair, and any of its records may then
	// be gone. suspect means that this is known, so that nobody can vouch for it.
	bad, suspect bool
	// removed means that the map has struck the node off, and its disk no longer counts.
	removed  bool
	replicas [maxEpochs]replica
}

// in returns the node's part in an epoch.
func (n *node) in(e epoch) *replica { return &n.replicas[e-1] }

// A replica is one node's part in one epoch.
type replica struct {
	role role
	// restarted means that the epoch names an earlier boot.
	restarted, sealed bool
	// tail is the first offset that this boot has not taken.
	tail offset
	// acked is the most that a follower has acknowledged, in any boot.
	acked offset
}

type role uint8

const (
	outsider role = iota
	follower
	writer
)

// A position stands for the record that is there. That is sound because a step
// which writes to a position twice is a violation.
type position struct {
	epoch  epoch
	offset offset
}

func (p position) String() string { return fmt.Sprintf("record %d of epoch %d", p.offset, p.epoch) }

// records is a set of positions, with maxOffsets bits for each epoch.
type records uint16

func only(p position) records { return 1 << (int(p.epoch-1)*maxOffsets + int(p.offset)) }

// span returns an epoch's positions from one offset up to another.
func span(e epoch, from, to offset) (set records) {
	for o := from; o < to; o++ {
		set |= only(position{e, o})
	}
	return set
}

func (set records) has(p position) bool { return set&only(p) != 0 }

func (set records) count() int { return bits.OnesCount16(uint16(set)) }

func (set records) of(e epoch) records { return set & span(e, 0, maxOffsets) }

// at returns the positions that have an offset, in any epoch.
func (set records) at(o offset) (found records) {
	for e := epoch(1); e <= maxEpochs; e++ {
		found |= set & only(position{e, o})
	}
	return found
}

// first returns the oldest position of a set that is not empty.
func (set records) first() position {
	i := bits.TrailingZeros16(uint16(set))
	return position{epoch(i/maxOffsets + 1), offset(i % maxOffsets)}
}

func (set records) all() iter.Seq[position] {
	return func(yield func(position) bool) {
		for set != 0 && yield(set.first()) {
			set &^= only(set.first())
		}
	}
}

// locate returns the epoch that the map, or a handover, gives an offset.
func (s *state) locate(o offset) epoch {
	e := s.latest()
	for s.start[e] > o {
		e--
	}
	return e
}

// canonical sorts the nodes, since no rule tells one from another by its name.
func canonical(s state) state {
	slices.SortFunc(s.nodes[:], func(a, b node) int {
		for e := range a.replicas {
			if a.replicas[e] != b.replicas[e] {
				return cmp.Compare(a.replicas[e].rank(), b.replicas[e].rank())
			}
		}
		return cmp.Or(cmp.Compare(a.disk, b.disk), cmp.Compare(a.queued, b.queued), slices.Compare(a.replies[:], b.replies[:]),
			cmp.Compare(a.agreement.rank(), b.agreement.rank()),
			cmp.Compare(a.index, b.index), cmp.Compare(bit(a.bad), bit(b.bad)), cmp.Compare(bit(a.removed), bit(b.removed)))
	})
	return s
}

func (r replica) rank() int {
	return int(r.role)<<10 | int(r.tail)<<6 | int(r.acked)<<2 | bit(r.restarted)<<1 | bit(r.sealed)
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
