package backup

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// With more shards, a group's backlogs and parked events go to the shards of their streams. So its
// progress is made anew: it is after the last that it has handled in each shard, with a backlog for every stream that is behind that.

// A regrouping is one group's progress on its way to other shards.
type regrouping struct {
	definition  *api.BackupPart_State
	identity    groups.Identity
	notBeforeMs int64
	// hasStart is false if it starts at the oldest event.
	hasStart bool
	old      []*groups.Progress
	shards   []regroupedShard
	// entries has the progress that is in old, as the backup has it.
	entries []*api.BackupPart_State
	// overtaken is set if the backup lacks events of the group's, and untold if no member has heard of a gap that it has counted.
	overtaken, untold bool
}

type regroupedShard struct {
	backlogs map[string]*newBacklog
	parked   []newParked
	// unhandled points after the first of the events that have all been due since, if there are any. later has their backlogs.
	unhandled *uint64
	later     map[string]*newBacklog
}

// The pointers of a newBacklog and a newParked are to the offsets after their events.
type newBacklog struct {
	groups.Backlog
	first, last *uint64
}

type newParked struct {
	groups.Parked
	event *uint64
}

// followGroups reads each group's progress in the old shards.
func (r *restoring) followGroups() error {
	byName := map[string]*regrouping{}
	for _, entry := range r.contents.States {
		var err error
		switch g := byName[entry.Name]; {
		case entry.Machine == groups.Definitions.Name:
			g, err = r.newRegrouping(entry)
			byName[entry.Name], r.regroupings = g, append(r.regroupings, g)
		case entry.Machine == groups.Ledgers.Name && g != nil:
			var p *groups.Progress
			if p, err = groups.ProgressIn(entry); err == nil && p.Generation == g.identity.Generation {
				g.old[entry.Shard], g.entries = p, append(g.entries, entry)
			}
		}
		if err != nil {
			return fmt.Errorf("%w: group %q: %v", ErrDamaged, entry.Name, err)
		}
	}
	for _, g := range r.regroupings {
		for shard, p := range g.old {
			if hasBegun := p.Generation != 0 || g.hasStart; hasBegun && uint64(p.Next) < r.contents.wholeFrom(uint32(shard), g.definition.Name) {
				g.overtaken = true
			}
			for key := range p.Parked {
				g.untold = g.untold || key.Stream == groups.NoticeStream
			}
		}
	}
	return nil
}

func (r *restoring) newRegrouping(entry *api.BackupPart_State) (*regrouping, error) {
	d := new(api.GroupDefinition)
	err := d.UnmarshalVT(entry.Data)
	g := &regrouping{
		identity:    groups.Identity{Generation: d.Generation, Streams: d.Streams},
		notBeforeMs: d.NotBeforeMs,
		hasStart:    len(entry.Places) > 0,
		shards:      make([]regroupedShard, r.cluster.Shards),
	}
	for _, shard := range r.contents.shards {
		g.old = append(g.old, &groups.Progress{Marks: groups.Marks{Next: record.Offset(shard.horizon)}})
	}
	for _, start := range entry.Places {
		p := g.old[start.Shard]
		if p.Next = record.Offset(start.Next); slices.Contains(d.Overtaken, start.Shard) {
			notice := groups.Notice(p.Next)
			p.Gaps, p.Parked = 1, map[groups.ParkedKey]groups.Parked{notice.Key: notice}
		}
	}
	d.Overtaken = nil
	g.definition = &api.BackupPart_State{Machine: entry.Machine, Name: entry.Name, Shard: r.cluster.ShardOf(entry.Name)}
	g.definition.Data, _ = d.MarshalVT() // It can't fail.
	return g, err
}

func (g *regrouping) sending(old uint32, e *api.Event, shard uint32, next *uint64) {
	if !strings.HasPrefix(e.Stream, g.identity.Streams) {
		return
	}
	p, s, offset := g.old[old], &g.shards[shard], record.Offset(e.Offset)
	backlog := p.Backlogs[e.Stream]
	parked, isParked := p.Parked[groups.ParkedKey{Stream: e.Stream, Offset: offset}]
	early := (&api.Entry{TimeMs: e.TimeMs}).IsBefore(g.notBeforeMs)
	due := !isParked && (offset >= p.Next && !early || backlog.From <= offset && offset < backlog.End)
	switch b := s.later[e.Stream]; {
	case isParked:
		s.parked = append(s.parked, newParked{parked, next})
		s.passLater()
	case !due:
		s.passLater()
	case b != nil:
		b.last, b.Count = next, b.Count+1
	default:
		if s.later == nil {
			s.later, s.unhandled = map[string]*newBacklog{}, next
		}
		s.later[e.Stream] = &newBacklog{groups.Backlog{Stream: e.Stream, Count: 1, TimeMs: e.TimeMs}, next, next}
		if offset == backlog.From && backlog.Failures > 0 {
			s.later[e.Stream].Failures = backlog.Failures
			s.passLater() // Only a backlog keeps the count.
		}
	}
}

// passLater moves the progress past the events so far, which leaves those that are due in backlogs.
func (s *regroupedShard) passLater() {
	if s.backlogs == nil {
		s.backlogs = map[string]*newBacklog{}
	}
	for stream, later := range s.later {
		if b := s.backlogs[stream]; b != nil {
			b.last, b.Count = later.last, b.Count+later.Count
		} else {
			s.backlogs[stream] = later
		}
	}
	s.later, s.unhandled = nil, nil
}

// progress returns the group's entry for each new shard. All events must have been acknowledged.
func (g *regrouping) progress(ends []*uint64) (entries []*api.BackupPart_State) {
	for shard, s := range g.shards {
		c := &groups.Change{Begin: &g.identity, Marks: groups.Marks{Next: record.Offset(*ends[shard])}}
		if shard < len(g.old) { // Only their sum is shown, so one heir has them all.
			c.Marks.Gaps = g.old[shard].Gaps
		}
		if s.unhandled != nil {
			c.Marks.Next = record.Offset(*s.unhandled - 1)
		}
		for _, stream := range slices.Sorted(maps.Keys(s.backlogs)) {
			b := s.backlogs[stream]
			b.From, b.End = record.Offset(*b.first-1), record.Offset(*b.last)
			c.Backlogs = append(c.Backlogs, b.Backlog)
		}
		for _, p := range s.parked {
			p.Key.Offset = record.Offset(*p.event - 1)
			c.Parked = append(c.Parked, p.Parked)
		}
		if g.untold {
			c.Parked = append(c.Parked, groups.Notice(c.Marks.Next))
		}
		entry := &api.BackupPart_State{Machine: groups.Ledgers.Name, Name: g.definition.Name, Shard: uint32(shard)}
		c.ExportTo(entry, record.ShardID(shard))
		entry.Places[0].Overtaken = g.overtaken
		entries = append(entries, entry)
	}
	return entries
}

// movedStates returns the entries to import, a machine's together.
func (r *restoring) movedStates() (entries []*api.BackupPart_State) {
	for _, g := range r.regroupings {
		entries = append(entries, g.definition)
	}
	for _, g := range r.regroupings {
		g.overtaken = g.overtaken || slices.ContainsFunc(g.entries, r.lacksOwed)
		entries = append(entries, g.progress(r.ends)...)
	}
	for _, old := range r.contents.States {
		if !r.reshards() || groupOf(old) == "" {
			entries = append(entries, r.moveState(old))
		}
	}
	return entries
}
