package dispatch

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
)

// Unless it is lent, a stream belongs to the member that scores highest for it (rendezvous hashing). So every writer
// picks the same one, a join takes streams only for the newcomer, and a leave moves only the leaver's.
//
// A leaver holds nothing, since its lease has ended. But a join takes a stream from a member that
// may be handling it. Within an epoch the dispatcher knows that, and recalls the stream. It doesn't
// know what earlier writers gave out, or are still giving out if they have missed their deposal. So:
//
//  1. A member gets nothing until the shard has committed a Roster that has it.
//  2. Until the shard has a Settled that has it, it gets a stream only once every member
//     who could have had that stream in an earlier epoch has answered a barrier. Or it recaps the stream,
//     which shows that an earlier writer has handed that over.
//  3. A member's end moves no stream, and a resumed member gets none, until the shard has committed a Roster with that.
//
// So a deposed writer, which commits nothing, gives each stream only to a member that its successors know about.

// barriersPerSweep paces the barriers that no stream waits for.
const barriersPerSweep = 32

// A member is one incarnation.
type member struct {
	name                    string
	incarnation, generation uint64
	// term is as under api.TermKey, and termAt a revision that has it.
	term, termAt uint64
	// listed is set while it is in the roster, and leaves once it has said that it has nothing in hand for good.
	listed, leaves bool
	// seat is nil while it has no subscription here.
	seat *Seat
}

// A roster is a group's members, in order of incarnation.
type roster struct {
	members []*member
	// seeds has a hash of each, side by side for a quick search.
	seeds []uint64
}

func (r *roster) set(members []*member) {
	for _, m := range r.members {
		m.listed = false
	}
	r.members, r.seeds = members, r.seeds[:0]
	for _, m := range members {
		m.listed, r.seeds = true, append(r.seeds, mix(m.incarnation))
	}
}

// count returns how many had registered by an offset of their shard.
func (r *roster) count(at uint64) int {
	n, _ := slices.BinarySearchFunc(r.members, at, func(m *member, at uint64) int {
		if m.incarnation <= at {
			return -1
		}
		return 1
	})
	return n
}

func (r *roster) find(incarnation uint64) *member {
	if n := r.count(incarnation); n > 0 && r.members[n-1].incarnation == incarnation {
		return r.members[n-1]
	}
	return nil
}

// best returns the owner of a stream among those who had registered by an offset, or nil.
func (r *roster) best(stream, at uint64) *member {
	best, highest := -1, uint64(0)
	for i, seed := range r.seeds[:r.count(at)] {
		if score := mix(stream ^ seed); score >= highest {
			best, highest = i, score
		}
	}
	if best < 0 {
		return nil
	}
	return r.members[best]
}

// outranks reports whether m has a better claim to a stream than other, which may be nil. There are no ties.
func (m *member) outranks(other *member, stream uint64) bool {
	return other == nil || mix(stream^mix(m.incarnation)) > mix(stream^mix(other.incarnation))
}

// mix is the finalizer of SplitMix64, which maps no two numbers to one. Writers that scored
// streams differently would give one to two members, so a change needs a cluster version.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// findOwner returns the member that the stream belongs to, or nil.
func (s *stream) findOwner() *member {
	if s.borrower != nil && s.borrower.listed {
		return s.borrower
	}
	r, admitted := &s.d.group.roster, s.d.admitted
	if s.owner == nil || !s.owner.listed {
		s.owner = r.best(s.hash, admitted)
	} else if s.ownerAt != admitted {
		for _, m := range r.members[r.count(s.ownerAt):r.count(admitted)] {
			if m.outranks(s.owner, s.hash) {
				s.owner = m
			}
		}
	}
	s.ownerAt = admitted
	return s.owner
}

// departures has the members whose ends the shard has yet to commit.
type departures struct {
	departed []*member
	// departedAt is a Roster that has all those ends. unknown says that departed may lack some.
	departedAt uint64
	unknown    bool
}

func (g *group) noteDeparture(m *member) {
	g.departedAt = g.rosterAt
	for _, d := range g.dispatchers {
		if m.incarnation <= d.progress().Roster {
			d.departed, d.departedAt = append(d.departed, m), g.rosterAt
			d.awaitRoster(d.departedAt)
		}
	}
}

// rosterAllows applies rule 3 to a stream's owner. If that holds the stream up, it has the Roster saved.
func (d *dispatcher) rosterAllows(s *stream, owner *member) bool {
	needed := owner.termAt
	if d.departedAt > d.admitted && s.borrower != owner {
		hadIt := func(m *member) bool { return m == s.borrower || m.outranks(owner, s.hash) }
		if d.unknown || slices.ContainsFunc(d.departed, hadIt) {
			needed = max(needed, d.departedAt)
		}
	}
	if needed > d.admitted {
		d.awaitRoster(needed)
	}
	return needed <= d.admitted
}

// barriers says which members may still hold events from a shard's earlier epochs.
type barriers struct {
	// inherited is the Roster that the epoch began with, or 0 once all of those have answered.
	inherited uint64
	// asked has the seat at which each was last asked, or nil if it has answered.
	asked map[*member]*Seat
	// handedOver has the streams that members have recapped who have yet to settle.
	handedOver map[handover]struct{}
}

type handover struct {
	stream string
	to     *member
}

// noteHandover takes a member's word that it has had a stream. While it is the owner, no living member can have had it since.
func (d *dispatcher) noteHandover(name string, to *member) {
	if to.incarnation <= d.settled || to.incarnation > d.inherited || len(d.handedOver) >= maxRecapped {
		return
	}
	if d.handedOver == nil {
		d.handedOver = map[handover]struct{}{}
	}
	d.handedOver[handover{strings.Clone(name), to}] = struct{}{}
	if s := d.streams[name]; s != nil {
		s.wake()
	}
}

// mayBegin applies rule 2 to a stream that has no run. An owner that only says that it holds the stream must
// wait too, since the former member alone may know which of the earlier events have been handled.
func (d *dispatcher) mayBegin(s *stream, owner *member) bool {
	if d.inherited == 0 || owner.incarnation <= d.settled || owner == s.borrower {
		return true
	}
	// A parked event has no place in the stream's order, so only the former member can say that it has handled one.
	if _, had := d.handedOver[handover{s.Stream, owner}]; had && len(s.replays) == 0 {
		return true
	}
	r, free := &d.group.roster, true
	former := r.best(s.hash, d.settled)
	for _, m := range r.members[r.count(d.settled):r.count(d.inherited)] {
		if m != owner && m.outranks(former, s.hash) && !d.hasCleared(m) {
			free = false
		}
	}
	return (former == nil || d.hasCleared(former)) && free
}

// hasCleared reports whether a member has answered this epoch's barrier, and sends it one if need be.
func (d *dispatcher) hasCleared(m *member) bool {
	seat, asked := d.asked[m]
	if asked && seat == nil {
		return true
	}
	if m.seat != nil && m.seat != seat {
		d.asked[m] = m.seat
		d.groups.Count(coverage.GroupBarrier)
		barrier := d.newRun(api.Run_BARRIER)
		barrier.TakesHolds = true
		m.seat.send(barrier, nil)
	}
	return false
}

// noteHold takes a member's word that it has a stream in hand from an earlier epoch. It can then answer
// the barrier at once, so that a long task holds up only its own stream.
func (d *dispatcher) noteHold(name string, m *member) {
	if d.asked[m] == nil || api.CheckName("stream", name) != nil || !strings.HasPrefix(name, d.group.definition.Streams) {
		return
	}
	if d.streams[name] == nil && !d.isDormant(name) && len(d.list) >= maxRecapped {
		m.seat.end(api.Code_RETRY, "the member holds too many streams") // Its answer to the barrier must not count.
		return
	}
	if s := d.stream(name); s.holder == nil {
		d.groups.Count(coverage.GroupHold)
		s.holder, s.beganAt = m, d.groups.flushedAt
		s.wake()
	}
}

func (d *dispatcher) cleared(m *member) {
	if d.asked[m] != nil {
		d.asked[m] = nil
		d.wakeAll()
	}
}

// settle notes that the newest members have been given their streams, once they have.
func (d *dispatcher) settle() {
	r := &d.group.roster
	if r.count(d.settled) == r.count(d.admitted) {
		return
	}
	before, all := len(d.asked), true
	for _, m := range r.members[:r.count(d.inherited)] {
		if all = d.hasCleared(m) && all; len(d.asked) == before+barriersPerSweep {
			return
		}
	}
	if !all {
		return
	}
	d.barriers = barriers{}
	if !d.holdsRecaps() && !slices.ContainsFunc(d.list, func(s *stream) bool { return s.holder != nil && s.holder != s.findOwner() }) {
		d.settled, d.unsaved = d.admitted, true
	}
}
