package dispatch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A Log is the shard that a Shard serves.
type Log interface {
	watch.Log
	Epoch() record.Epoch
	// RecordsIn counts the offsets of a range that were not skipped.
	RecordsIn(record.Range) uint64
	// HasFullDisk reports whether records use up a disk's reserve.
	HasFullDisk() bool
}

// A Shard has the dispatchers of one shard, while this node writes it. It implements groups.Driver.
type Shard struct {
	groups *Groups
	id     record.ShardID
	log    Log
	hub    *watch.Hub
	ledger *groups.Ledger
	// byGroup is nil until there is one.
	byGroup map[string]*dispatcher
}

// Drive has the node dispatch for a shard whenever it is the writer.
func (gs *Groups) Drive(id record.ShardID, log Log, hub *watch.Hub, ledger *groups.Ledger) {
	ledger.Driver = &Shard{groups: gs, id: id, log: log, hub: hub, ledger: ledger}
}

// Lead implements groups.Driver. A group is followed even without members, so that its lag is known and its deletion noticed.
func (s *Shard) Lead() {
	gs := s.groups
	gs.leading = append(gs.leading, s)
	for _, name := range s.ledger.Groups() {
		gs.group(name)
	}
	for _, g := range gs.all {
		s.reconcile(g)
	}
}

// Resign implements groups.Driver.
func (s *Shard) Resign() {
	gs := s.groups
	gs.leading = slices.DeleteFunc(gs.leading, func(other *Shard) bool { return other == s })
	s.each((*dispatcher).close)
	for _, g := range gs.all {
		delete(g.start.removed, s)
	}
}

// Sweep implements groups.Driver.
func (s *Shard) Sweep(now time.Duration) { s.each(func(d *dispatcher) { d.sweep(now) }) }

func (s *Shard) each(visit func(*dispatcher)) {
	for _, g := range s.groups.all {
		if d := s.byGroup[g.name]; d != nil {
			visit(d)
		}
	}
}

// Committed implements groups.Driver.
func (s *Shard) Committed(name string, c *groups.Change, offset record.Offset) {
	if d := s.byGroup[name]; d != nil {
		d.committed(c, offset)
	} else if c.Begin != nil {
		s.groups.begun = append(s.groups.begun, s.groups.group(name)) // Nothing may be appended while a record is applied.
	}
}

// Replaced implements groups.Driver.
func (s *Shard) Replaced(name string) {
	if g := s.groups.byName[name]; g != nil {
		delete(g.start.removed, s)
	}
	if d := s.byGroup[name]; d != nil {
		d.close()
	}
}

// Lag implements groups.Driver. Groups.Follow has bounded the names that it is given.
func (s *Shard) Lag(name string, ref *api.GroupRef) (*api.GroupLag, api.Code) {
	g := s.groups.group(name)
	if ref.FixesStart {
		g.fixStart(ref.Generation)
	}
	switch {
	case g.definitions.next < ref.Generation || !slices.Contains(s.groups.leading, s):
		return nil, api.Code_RETRY
	case g.definition.GetGeneration() != ref.Generation || g.definition.Streams != ref.Streams:
		return nil, api.Code_CONFLICT
	}
	if code := s.reconcile(g); code == api.Code_STATE_FULL {
		return &api.GroupLag{FullShards: 1, UnreadRecords: s.recordsFrom(s.start(g.definition))}, api.Code_OK
	}
	if d := s.byGroup[name]; d != nil {
		return d.lag(), api.Code_OK
	}
	return nil, api.Code_RETRY
}

// reconcile takes the next step towards having a dispatcher for the group's generation, or
// no progress for one that has been deleted. It is called again after a failure.
func (s *Shard) reconcile(g *group) (code api.Code) {
	generation := g.definition.GetGeneration()
	if d := s.byGroup[g.name]; d != nil && d.generation == generation {
		return api.Code_OK
	} else if d != nil {
		d.close()
	}
	p := s.ledger.Current(g.name)
	if p != nil {
		g.usedAt = s.groups.Now()
	}
	switch {
	case g.definition == nil, p == nil && generation == 0:
	case p != nil && !g.definitions.reaches(p.Generation): // An earlier writer knew more than this node does.
	case generation == 0:
		_, code = s.ledger.Append(g.name, &groups.Change{Drop: true})
	case p == nil || p.Generation != generation:
		_, code = s.ledger.Append(g.name, s.beginning(g.definition))
	case !s.ledger.AllCommitted(g.name) || !g.registry.reaches(p.Roster):
	case len(p.Backlogs) > 0 && s.groups.loaded >= streamsPerTurn:
		if !slices.Contains(s.groups.unloaded, g) {
			s.groups.unloaded = append(s.groups.unloaded, g)
		}
	default:
		s.groups.loaded += len(p.Backlogs)
		s.startDispatcher(g, p)
	}
	return code
}

func (s *Shard) start(g *api.GroupDefinition) record.Offset {
	if int(s.id) < len(g.Start) {
		return min(record.Offset(g.Start[s.id]), s.log.Applied())
	}
	return min(s.log.Start(record.Filter{Class: record.Streams, Name: g.Streams}), s.log.Applied())
}

func (s *Shard) beginning(g *api.GroupDefinition) *groups.Change {
	c := &groups.Change{
		Begin: &groups.Identity{Generation: g.Generation, Streams: g.Streams, Tenant: access.Tenant(g.Tenant)},
		Marks: groups.Marks{Next: s.start(g)},
	}
	if slices.Contains(g.Overtaken, uint32(s.id)) {
		c.Marks.Gaps, c.Parked = 1, []groups.Parked{groups.Notice(c.Marks.Next)}
	}
	return c
}

// recordsFrom counts the records that have been applied from an offset on.
func (s *Shard) recordsFrom(offset record.Offset) uint64 {
	return s.log.RecordsIn(record.Range{From: offset, To: s.log.Applied()})
}
