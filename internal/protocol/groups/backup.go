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
	entry.Data = codec.Append(nil, c)
}

// ProgressIn returns what ExportTo put in an entry, with the offsets that it had then.
func ProgressIn(entry *api.BackupPart_State) (*Progress, error) {
	var c Change
	if codec.Decode(entry.Data, &c) != nil || c.Begin == nil || c.Drop {
		return nil, errors.New("its progress is malformed")
	}
	return (*Progress)(nil).apply(&c), nil
}

// Import implements machine.Durable. If the backup lacks events that the group had yet to handle, that is a gap.
func (l *Ledger) Import(w machine.Write, entry *api.BackupPart_State) machine.Proposal {
	var old Change
	if codec.Decode(entry.Data, &old) != nil || old.Begin == nil || len(entry.Places) != 1+2*(len(old.Backlogs)+len(old.Parked)) {
		return machine.Refuse(api.Code_CONFLICT)
	}
	places, missed := entry.Places, false
	take := func() record.Offset {
		p := places[0]
		places, missed = places[1:], missed || p.Overtaken
		return min(record.Offset(p.Next), w.Offset)
	}
	old.Begin.Tenant = w.Tenant
	c := &Change{Begin: old.Begin, Marks: Marks{Next: take(), Gaps: old.Marks.Gaps}}
	for _, b := range old.Backlogs {
		if b.From, b.End = take(), take(); b.From < b.End {
			c.Backlogs = append(c.Backlogs, b)
		}
	}
	for _, parked := range old.Parked {
		if from, end := take(), take(); from >= end || parked.Key.Stream == NoticeStream {
			missed = true
		} else {
			parked.Key.Offset = end - 1
			c.Parked = append(c.Parked, parked)
		}
	}
	if missed {
		c.Marks.Gaps++
		c.Parked = append(c.Parked, Notice(c.Marks.Next))
	}
	l.Driver.Replaced(w.Name)
	return l.propose(w.Name, c)
}

// Notice returns the notice of a gap, after which the group goes on at next.
func Notice(next record.Offset) Parked {
	return Parked{Key: ParkedKey{Stream: NoticeStream, Offset: next}, Retry: true}
}
