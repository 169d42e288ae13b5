package groups

import (
	"errors"
	"iter"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Export implements machine.Durable.
func (l *Ledger) Export(after string) iter.Seq[*api.BackupPart_State] {
	return machine.ExportMap(l.committed, after, func(p *Progress, entry *api.BackupPart_State) { p.Whole().ExportTo(entry, l.shard) })
}

// ExportTo puts a group's whole progress in an entry. The places are Next, and then both ends of each backlog and each parked event.
func (c *Change) ExportTo(entry *api.BackupPart_State, shard record.ShardID) {
	offsets := []record.Offset{c.Marks.Next}
	for _, b := range c.Backlogs {
		offsets = append(offsets, b.From, b.End)
	}
	for _, parked := range c.Parked {
		offsets = append(offsets, parked.Key.Offset, parked.Key.Offset+1)
	}
	for _, offset := range offsets {
		entry.Places = append(entry.Places, &api.BackupPart_Place{Shard: uint32(shard), Next: uint64(offset)})
	}
	exported := *c
	exported.Loans, exported.Delays = nil, nil
	entry.Data = codec.Append(nil, exported)
}

// Split returns an entry as some that each fit a record, and are imported in order.
func Split(entry *api.BackupPart_State) (entries []*api.BackupPart_State) {
	const backlogsEach = 4096
	var rest Change
	if codec.Decode(entry.Data, &rest) != nil || len(entry.Places) != 1+2*(len(rest.Backlogs)+len(rest.Parked)) {
		return []*api.BackupPart_State{entry} // Import refuses it.
	}
	next, places := entry.Places[0], entry.Places[1:]
	for len(entries) == 0 || len(places) > 0 {
		c := Change{Begin: rest.Begin, Marks: rest.Marks, Backlogs: rest.Backlogs[:min(len(rest.Backlogs), backlogsEach)]}
		if len(c.Backlogs) == len(rest.Backlogs) {
			c.Parked = rest.Parked[:min(len(rest.Parked), api.MaxParked)]
		}
		n := 2 * (len(c.Backlogs) + len(c.Parked))
		entries = append(entries, &api.BackupPart_State{
			Machine: entry.Machine, Shard: entry.Shard, Name: entry.Name, Data: codec.Append(nil, c), Places: append([]*api.BackupPart_Place{next}, places[:n]...),
		})
		rest = Change{Backlogs: rest.Backlogs[len(c.Backlogs):], Parked: rest.Parked[len(c.Parked):]}
		next, places = &api.BackupPart_Place{Shard: next.Shard, Next: next.Next}, places[n:]
	}
	return entries
}

// ProgressIn returns what ExportTo put in an entry, with the offsets that it had then.
func ProgressIn(entry *api.BackupPart_State) (*Progress, error) {
	var c Change
	if codec.Decode(entry.Data, &c) != nil || c.Begin == nil || c.Drop {
		return nil, errors.New("its progress is malformed")
	}
	return (*Progress)(nil).apply(&c), nil
}

// KeepFailuresAt drops from an entry the failures of events that are not at those offsets.
// The stream's next event would otherwise inherit them, and be parked too soon.
func KeepFailuresAt(entry *api.BackupPart_State, offsets map[record.Offset]bool) {
	var c Change
	if codec.Decode(entry.Data, &c) != nil {
		return // Import refuses it.
	}
	for i, b := range c.Backlogs {
		if !offsets[b.From] {
			c.Backlogs[i].Failures = 0
		}
	}
	entry.Data = codec.Append(nil, c)
}

// Import implements machine.Durable. If the backup lacks events that the group had yet to handle, that is a gap.
// An entry without a beginning adds to the one before it, since a group's progress may not fit one record.
func (l *Ledger) Import(w machine.Write, entry *api.BackupPart_State) machine.Proposal {
	var old Change
	current := l.Current(w.Name)
	if codec.Decode(entry.Data, &old) != nil || old.Begin == nil && current == nil || len(entry.Places) != 1+2*(len(old.Backlogs)+len(old.Parked)) {
		return machine.Refuse(api.Code_CONFLICT)
	}
	places, missed := entry.Places, false
	take := func() record.Offset {
		p := places[0]
		places, missed = places[1:], missed || p.Overtaken
		return min(record.Offset(p.Next), w.Offset)
	}
	c := &Change{Begin: old.Begin, Marks: Marks{Next: take(), Gaps: old.Marks.Gaps}}
	if c.Begin != nil {
		c.Begin.Tenant = w.Tenant
	} else {
		c.Marks = current.Marks
	}
	for _, b := range old.Backlogs {
		if b.From, b.End = take(), take(); b.From < b.End {
			c.Backlogs = append(c.Backlogs, b)
		}
	}
	untold := false
	for _, parked := range old.Parked {
		if parked.Key.Stream == NoticeStream { // Its gap has been counted.
			places, untold = places[2:], true
		} else if from, end := take(), take(); from >= end {
			missed = true
		} else {
			parked.Key.Offset = end - 1
			c.Parked = append(c.Parked, parked)
		}
	}
	if missed {
		c.Marks.Gaps++
	}
	if missed || untold {
		c.Parked = append(c.Parked, Notice(c.Marks.Next))
	}
	l.Driver.Replaced(w.Name)
	return l.propose(w.Name, c, l.room.Limit())
}

// Notice returns the notice of a gap, after which the group goes on at next.
func Notice(next record.Offset) Parked {
	return Parked{Key: ParkedKey{Stream: NoticeStream, Offset: next}, Retry: true}
}
