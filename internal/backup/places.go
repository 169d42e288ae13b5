package backup

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Cursors and states refer to places in the old log, which a restore moves along with the events. New offsets
// are pointers, because they are handed out as events are sent, and filled in as those are acknowledged.
//
// The new cluster has as many shards as the old, or a multiple. A name's shard is its hash modulo that number, so each new
// shard is the heir of one old one, and has some of its events in their order. A place becomes an exact one in each heir.

// A restoringShard follows one old shard's events.
type restoringShard struct {
	// ahead has the old offsets that the events sent so far have not reached, in order.
	ahead []uint64
	moved map[uint64][]*uint64
	// occupied has the old offsets among those at which the backup has an event.
	occupied map[record.Offset]bool
	// ends has, for each heir, the offset after the last event that went there.
	ends []*uint64
	// losses has the ends of those that they have not passed, in order.
	losses []uint64
	// heads follow the last that they have passed.
	heads *headBatch
	// owed is by stream, and unfound has the sum of its counts for each group's progress.
	owed    map[string][]owed
	unfound map[*api.BackupPart_State]uint64
}

// reach moves the places at or before an old offset.
func (s *restoringShard) reach(offset uint64) {
	var ends []*uint64
	for ; len(s.ahead) > 0 && s.ahead[0] <= offset; s.ahead = s.ahead[1:] {
		if ends == nil {
			ends = slices.Clone(s.ends)
		}
		s.moved[s.ahead[0]] = ends
	}
}

func (r *restoring) reshards() bool { return r.cluster.Shards != int(r.contents.Shards) }

// heirsOf returns the new shards that the streams of an old one go to.
func (r *restoring) heirsOf(old uint32) (heirs []uint32) {
	for shard := old; shard < uint32(r.cluster.Shards); shard += r.contents.Shards {
		heirs = append(heirs, shard)
	}
	return heirs
}

func (r *restoring) followPlaces() {
	r.shards, r.lastLoss = make([]restoringShard, r.contents.Shards), make([]*uint64, r.cluster.Shards)
	r.raisedTo = slices.Clone(r.starts)
	for i := range r.starts {
		r.ends = append(r.ends, &r.starts[i])
	}
	var places []*api.BackupPart_Place
	for _, cursor := range r.contents.Cursors {
		places = append(places, placesOf(cursor)...)
	}
	for _, state := range r.contents.States {
		places = append(places, state.Places...)
	}
	for _, p := range places {
		r.shards[p.Shard].ahead = append(r.shards[p.Shard].ahead, p.Next)
	}
	for i := range r.shards {
		s := &r.shards[i]
		slices.Sort(s.ahead)
		s.losses = slices.DeleteFunc(slices.Sorted(slices.Values(r.contents.shards[i].losses)), func(end uint64) bool { return end <= r.contents.shards[i].horizon })
		s.moved = map[uint64][]*uint64{}
		s.occupied = map[record.Offset]bool{}
		for _, heir := range r.heirsOf(uint32(i)) {
			s.ends = append(s.ends, r.ends[heir])
		}
		s.owed, s.unfound = map[string][]owed{}, map[*api.BackupPart_State]uint64{}
	}
	for _, state := range r.contents.States {
		if state.Machine == groups.Ledgers.Name {
			r.followOwed(state)
		}
	}
}

func placesOf(cursor *api.BackupPart_SavedCursor) (places []*api.BackupPart_Place) {
	if cursor.Nexts == nil {
		return []*api.BackupPart_Place{{Shard: cursor.Shard, Next: cursor.GetNext()}}
	}
	for shard, next := range cursor.Nexts {
		places = append(places, &api.BackupPart_Place{Shard: uint32(shard), Next: next})
	}
	return places
}

// sending notes an event of an old shard, and returns where to put the offset after its new copy.
func (r *restoring) sending(old uint32, e *api.Event) (next *uint64) {
	s, shard, next := &r.shards[old], r.cluster.ShardOf(e.Stream), new(uint64)
	s.reach(e.Offset)
	if s.moved[e.Offset] != nil {
		s.occupied[record.Offset(e.Offset)] = true
	}
	s.findOwed(e)
	r.pass(s, shard, next)
	for _, g := range r.regroupings {
		g.sending(old, e, shard, next)
	}
	return next
}

// pass notes that a new shard ends at next, after an event or a loss of an old one.
func (r *restoring) pass(s *restoringShard, shard uint32, next *uint64) {
	s.ends[shard/r.contents.Shards] = next
	r.ends[shard] = next
}

// offsetIn returns where an old place is in a new shard. All events must have been acknowledged.
// In a shard that is no heir of the place's, it is after any loss, since that is of other streams.
func (r *restoring) offsetIn(shard uint32, p *api.BackupPart_Place) uint64 {
	if shard%r.contents.Shards != p.Shard {
		return *cmp.Or(r.lastLoss[shard], &r.starts[shard])
	}
	s := &r.shards[p.Shard]
	s.reach(math.MaxUint64)
	return *s.moved[p.Next][shard/r.contents.Shards]
}

// isOvertaken reports whether the backup may lack an event after an old place.
func (r *restoring) isOvertaken(p *api.BackupPart_Place, group string) bool {
	return p.Next < r.contents.wholeFrom(p.Shard, group)
}

// A movedCursor has an offset for each shard from first on.
type movedCursor struct {
	first     uint32
	nexts     []uint64
	overtaken bool
}

// moveCursor is exact. Nothing says which stream a cursor is of, so among more shards it gets an offset in each.
func (r *restoring) moveCursor(old *api.BackupPart_SavedCursor) movedCursor {
	places := placesOf(old)
	moved := movedCursor{overtaken: old.Overtaken}
	for _, p := range places {
		moved.overtaken = moved.overtaken || r.isOvertaken(p, "")
	}
	if old.Nexts == nil && !r.reshards() {
		moved.first = old.Shard
		moved.nexts = []uint64{r.offsetIn(old.Shard, places[0])}
		return moved
	}
	for shard := range uint32(r.cluster.Shards) {
		p := places[0]
		if old.Nexts != nil {
			p = places[shard%r.contents.Shards]
		}
		moved.nexts = append(moved.nexts, r.offsetIn(shard, p))
	}
	return moved
}

// moveState takes an entry to the shard of its name, if there are more shards. Its places must then be among that name's events.
func (r *restoring) moveState(old *api.BackupPart_State) *api.BackupPart_State {
	entry := proto.CloneOf(old)
	if entry.Machine == groups.Ledgers.Name {
		groups.KeepFailuresAt(entry, r.shards[entry.Shard].occupied)
	}
	if r.reshards() {
		entry.Shard = r.cluster.ShardOf(entry.Name)
	}
	for i, p := range entry.Places {
		shard := p.Shard
		if r.reshards() {
			shard = entry.Shard
		}
		if p.Overtaken = r.isOvertaken(p, groupOf(entry)); entry.Machine == groups.Ledgers.Name {
			p.Overtaken = i == 0 && (p.Overtaken || r.lacksOwed(old)) // The first is its Next.
		}
		p.Next = r.offsetIn(shard, p)
		p.Shard = shard
	}
	return entry
}
