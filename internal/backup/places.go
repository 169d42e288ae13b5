package backup

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// Cursors and states refer to places in the old log, which a restore moves along with the events. New offsets
// are pointers, because they are handed out as events are sent, and filled in as those are acknowledged.
//
// With another number of shards, an old shard's events go to many new ones, and so a place becomes one in each.

// A restoringShard follows one old shard's events.
type restoringShard struct {
	// ahead has the old offsets that the events sent so far have not reached, in order.
	ahead []uint64
	moved map[uint64][]*gap
	// gaps has, for each new shard that the events can go to, the one after the last that went there.
	gaps []*gap
	// losses has the ends of those that they have not passed, in order.
	losses []uint64
	// heads follow the last that they have passed.
	heads *headBatch
}

// A gap lies in a new shard, between two consecutive events from one old shard.
// Each field points to the offset after such an event. until is nil if none follows.
type gap struct{ from, until *uint64 }

// reach moves the places at or before an old offset.
func (s *restoringShard) reach(offset uint64) {
	var gaps []*gap
	for ; len(s.ahead) > 0 && s.ahead[0] <= offset; s.ahead = s.ahead[1:] {
		if gaps == nil {
			gaps = slices.Clone(s.gaps)
		}
		s.moved[s.ahead[0]] = gaps
	}
}

func (r *restoring) reshards() bool { return len(r.shards) != len(r.ends) }

// target returns the index of a new shard among an old one's gaps.
func (r *restoring) target(shard uint32) uint32 {
	if r.reshards() {
		return shard
	}
	return 0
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
		s.moved = map[uint64][]*gap{}
		for shard, start := range r.ends {
			if r.reshards() || shard == i {
				s.gaps = append(s.gaps, &gap{from: start})
			}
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
	r.pass(s, shard, next)
	for _, g := range r.regroupings {
		g.sending(old, e, shard, next)
	}
	return next
}

// pass notes that a new shard ends at next, after an event or a loss of an old one.
func (r *restoring) pass(s *restoringShard, shard uint32, next *uint64) {
	last := &s.gaps[r.target(shard)]
	(*last).until = next
	*last, r.ends[shard] = &gap{from: next}, next
}

// gapsAt returns where an old place is now, and whether the backup may lack an event after it.
// All events must have been acknowledged.
func (r *restoring) gapsAt(p *api.BackupPart_Place, group string) (gaps []*gap, overtaken bool) {
	s := &r.shards[p.Shard]
	s.reach(math.MaxUint64)
	return s.moved[p.Next], p.Next < r.contents.wholeFrom(p.Shard, group)
}

// A movedCursor has an offset for each shard from first on.
type movedCursor struct {
	first uint32
	nexts []uint64
	// repeats is set if events that it had passed now lie after it.
	overtaken, repeats bool
}

// moveCursor is exact for the cursor of a stream. Nothing says which stream that is, so with other shards it gets an offset for each.
// A cursor of all shards goes to the first event that it had not passed, which others that it had passed may follow.
func (r *restoring) moveCursor(old *api.BackupPart_SavedCursor) movedCursor {
	moved := movedCursor{first: old.Shard, overtaken: old.Overtaken}
	passed, unpassed := make([]uint64, len(r.ends)), slices.Repeat([]uint64{math.MaxUint64}, len(r.ends))
	for _, p := range placesOf(old) {
		gaps, lacks := r.gapsAt(p, "")
		moved.nexts, moved.overtaken = append(moved.nexts, *gaps[0].from), moved.overtaken || lacks
		for shard, g := range gaps {
			if passed[shard] = max(passed[shard], *g.from); g.until != nil {
				unpassed[shard] = min(unpassed[shard], *g.until-1)
			}
		}
	}
	if r.reshards() {
		moved.first, moved.nexts = 0, nil
		for shard, loss := range r.lastLoss {
			if loss != nil && unpassed[shard] < *loss {
				moved.overtaken = true
			} else if loss != nil { // It has passed its own shards' losses, and need not meet another's.
				passed[shard] = max(passed[shard], *loss)
			}
			moved.nexts, moved.repeats = append(moved.nexts, min(passed[shard], unpassed[shard])), moved.repeats || passed[shard] > unpassed[shard]
		}
	}
	return moved
}

// moveState takes an entry to the shard of its name, if there are other shards. Its places must then be among that name's events.
func (r *restoring) moveState(old *api.BackupPart_State) *api.BackupPart_State {
	entry := proto.CloneOf(old)
	if r.reshards() {
		entry.Shard = r.cluster.ShardOf(entry.Name)
	}
	for _, p := range entry.Places {
		gaps, overtaken := r.gapsAt(p, groupOf(entry))
		if p.Next, p.Overtaken = *gaps[r.target(entry.Shard)].from, overtaken; r.reshards() {
			p.Shard = entry.Shard
		}
	}
	return entry
}
