package backup

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// GroupPrefixes has those of the streams that a backup's groups consume. A page says how far events are removed
// under each, so that a restore gives a group no gap for another's streams. A saved cursor doesn't name its streams.
type GroupPrefixes []string

// groupOf returns the name of the group that an entry is about, or "".
func groupOf(entry *api.BackupPart_State) string {
	if entry.Machine == groups.Definitions.Name || entry.Machine == groups.Ledgers.Name {
		return entry.Name
	}
	return ""
}

// prefixOf returns the streams of the group that an entry defines, if it does.
func prefixOf(entry *api.BackupPart_State) (string, bool) {
	d := new(api.GroupDefinition)
	ok := entry.GetMachine() == groups.Definitions.Name && d.UnmarshalVT(entry.Data) == nil
	return d.Streams, ok
}

// Add takes those of the groups that some parts define. Pages that came earlier say nothing of them.
func (p *GroupPrefixes) Add(parts []*api.BackupPart) {
	for _, part := range parts {
		if prefix, ok := prefixOf(part.GetState()); ok && !slices.Contains(*p, prefix) {
			*p = append(*p, prefix)
		}
	}
}

// noteRemovedUnder is NoteRemoved for any of the streams with a prefix.
func (p *GroupPrefixes) noteRemovedUnder(page *api.BackupPart_Page, streams string, next uint64) {
	p.NoteRemoved(page, streams, next)
	for _, prefix := range *p {
		if strings.HasPrefix(prefix, streams) {
			p.NoteRemoved(page, prefix, next)
		}
	}
}

// NoteRemoved says in a page that it lacks the event of a stream just below an offset.
func (p *GroupPrefixes) NoteRemoved(page *api.BackupPart_Page, stream string, next uint64) {
	for _, prefix := range *p {
		if !strings.HasPrefix(stream, prefix) {
			continue
		}
		if i := slices.IndexFunc(page.Floors, func(f *api.BackupPart_Floor) bool { return f.IsPrefix && f.Name == prefix }); i >= 0 {
			page.Floors[i].Offset = max(page.Floors[i].Offset, next)
		} else {
			page.Floors = slices.Insert(page.Floors, 0, &api.BackupPart_Floor{Name: prefix, IsPrefix: true, Offset: next})
		}
	}
}

type prefixInShard struct {
	prefix string
	shard  uint32
}

// wholeFrom returns the offset from which a shard lacks none of a group's events. For any other name, that is all its records.
func (c *Contents) wholeFrom(shard uint32, group string) uint64 {
	if prefix, known := c.prefixes[group]; known {
		return max(c.shards[shard].keptFrom, c.thinnedUnder[prefixInShard{prefix, shard}])
	}
	return max(c.shards[shard].keptFrom, c.shards[shard].thinnedBelow)
}

// An owed is some events of one stream that a group has yet to handle: a backlog, or a parked one.
// Other streams' removals say nothing of them, so a restore counts those that it finds.
type owed struct {
	progress         *api.BackupPart_State
	from, end, count uint64
}

// followOwed notes what a group's progress in a shard is owed from before the backup is whole.
func (r *restoring) followOwed(entry *api.BackupPart_State) {
	p, err := groups.ProgressIn(entry)
	if err != nil {
		return // Its import is refused.
	}
	s, wholeFrom := &r.shards[entry.Shard], r.contents.wholeFrom(entry.Shard, entry.Name)
	add := func(stream string, from, end record.Offset, count uint64) {
		if stream != groups.NoticeStream && uint64(from) < wholeFrom {
			s.owed[stream] = append(s.owed[stream], owed{entry, uint64(from), uint64(end), max(count, 1)})
			s.unfound[entry] += max(count, 1)
		}
	}
	for stream, b := range p.Backlogs {
		add(stream, b.From, b.End, b.Count)
	}
	for key := range p.Parked {
		add(key.Stream, key.Offset, key.Offset+1, 1)
	}
}

// findOwed takes an event that is being restored.
func (s *restoringShard) findOwed(e *api.Event) {
	for i := range s.owed[e.Stream] {
		if o := &s.owed[e.Stream][i]; o.from <= e.Offset && e.Offset < o.end && o.count > 0 {
			o.count--
			s.unfound[o.progress]--
		}
	}
}

// lacksOwed reports whether the backup may lack an event of a progress's backlogs, or a parked one. All events must have been sent.
func (r *restoring) lacksOwed(progress *api.BackupPart_State) bool {
	return r.shards[progress.Shard].unfound[progress] > 0
}
