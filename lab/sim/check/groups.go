package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// consumption checks the promises of consumer groups, from what the members' handlers are given
// and finish, and from the progress that the shards commit:
//
//	G1  progress passes an event only if it was handled, was parked on request, or is gone and a notice of that is pending or was handled after it went
//	G2  no event is begun before the earlier ones of its stream are through
//	G3  no two members have one stream in hand, unless the registration of one has ended
//	G4  what a member finishes after its stream has gone to its successor is no progress
//	G5  an event that has been handled comes again only if the registration of its member has ended, and not by a clean leave
type consumption struct {
	*leases
	generations map[generationName]*generation
	// current is the generation that each shard's progress is of.
	current map[groupShard]*generation
}

type generationName struct {
	group      string
	generation uint64
}

type groupShard struct {
	group string
	shard record.ShardID
}

type generation struct {
	definition *api.GroupDefinition
	shards     []consumedShard
	fates      map[*entry]*fate
	inHand     map[string][]*Member
	// lastTaker is the member that last took events of each stream.
	lastTaker map[string]*Member
	members   []*Member
}

type consumedShard struct {
	// open has the events from the group's start up to scanned that progress has not passed.
	open    []*entry
	scanned record.Offset
	// backlogs and gaps are as committed. told says that a member has handled a notice since the last gap.
	backlogs map[string]groups.Backlog
	gaps     uint64
	told     bool
	// notices has the committed notices of gaps, and skipped the events that progress has passed on the strength of those.
	notices map[record.Offset]bool
	skipped []*entry
}

// A fate is what has become of an event. One that is handled is also counted, unless its member had been replaced.
// It is excused once a member has handled a notice that it took after the event had gone.
type fate struct {
	handled, counted, parked, excused bool
	failures                          uint32
	// beforeStart says that it was gone when the group was defined to start at the oldest retained event. It is then excused too.
	beforeStart bool
	// by is the last member that handled it.
	by *Member
	tries
}

func (g *generation) fate(e *entry) *fate {
	if g.fates[e] == nil {
		g.fates[e] = new(fate)
	}
	return g.fates[e]
}

func (c *consumption) committed(e *entry) {
	name := string(e.Record.Name())
	switch {
	case e.Record.IsCommandOf(groups.Definitions.Name):
		g := &generation{definition: new(api.GroupDefinition), shards: make([]consumedShard, c.Shards), fates: map[*entry]*fate{}, inHand: map[string][]*Member{}, lastTaker: map[string]*Member{}}
		if err := g.definition.UnmarshalVT(e.Record.Data()); err != nil {
			c.failf("G1", "%v holds no definition: %v", e, err)
		}
		if key := (generationName{name, g.definition.Generation}); c.generations[key] == nil {
			c.generations[key] = g
			c.excuseWhatIsGone(g)
		} else {
			c.generations[key].definition = g.definition
		}
	case e.Record.IsCommandOf(groups.Ledgers.Name):
		var change groups.Change
		if err := codec.Decode(e.Record.Data(), &change); err != nil {
			c.failf("G1", "%v holds no progress: %v", e, err)
		}
		if change.Begin != nil {
			c.begin(e, c.generations[generationName{name, change.Begin.Generation}], change.Marks.Next)
		}
		if !change.Drop {
			c.progressed(e, c.current[groupShard{name, e.shard}], &change)
		}
	}
}

// excuseWhatIsGone is for a generation that has just been defined.
func (c *consumption) excuseWhatIsGone(g *generation) {
	if len(g.definition.Start) > 0 {
		return
	}
	for shard := range record.ShardID(c.Shards) {
		for _, e := range c.from(shard, 0) {
			if e.Record.IsOfStream() && c.isGone(e) {
				g.fate(e).excused, g.fate(e).beforeStart = true, true
			}
		}
	}
}

func (c *consumption) begin(e *entry, g *generation, start record.Offset) {
	s, starts := &g.shards[e.shard], g.definition.Start
	if s.backlogs != nil {
		c.failf("G1", "%v begins a generation for the second time", e)
	}
	oldest, _ := c.shards[e.shard].floors.Under(g.definition.Streams)
	if len(starts) > 0 && uint64(start) != starts[e.shard] || len(starts) == 0 && start > oldest {
		c.failf("G1", "%v begins at %d, and not where %v says", e, start, g.definition)
	}
	c.current[groupShard{g.definition.Name, e.shard}], s.scanned, s.backlogs = g, start, map[string]groups.Backlog{}
	s.notices = map[record.Offset]bool{}
}

// scan returns a group's shard, with all of its committed events.
func (c *consumption) scan(g *generation, shard record.ShardID) *consumedShard {
	s := &g.shards[shard]
	for _, e := range c.from(shard, s.scanned) {
		if e.Record.IsOfStream() && strings.HasPrefix(string(e.Record.Name()), g.definition.Streams) {
			s.open = append(s.open, e)
		}
	}
	s.scanned = c.next(shard)
	return s
}

func (c *consumption) isGone(e *entry) bool { return c.shards[e.shard].isPurgeable(e) }

func (c *consumption) progressed(at *entry, g *generation, change *groups.Change) {
	s := c.scan(g, at.shard)
	if change.Marks.Gaps > s.gaps {
		if s.gaps, s.told = change.Marks.Gaps, false; !c.shards[at.shard].hasRemoved() {
			c.failf("G1", "%v reports a gap, though nothing has been trimmed", at)
		}
	}
	for _, b := range change.Backlogs {
		s.backlogs[b.Stream] = b
	}
	for _, stream := range change.CaughtUp {
		delete(s.backlogs, stream)
	}
	g.savedFailures(s)
	c.parked(at, g, change)
	s.open = slices.DeleteFunc(s.open, func(e *entry) bool {
		if b := s.backlogs[string(e.Record.Name())]; e.Offset >= change.Marks.Next || b.From <= e.Offset && e.Offset < b.End {
			return false
		}
		if !g.fate(e).parked {
			c.passed(at, g, e)
		}
		return true
	})
	s.skipped = slices.DeleteFunc(s.skipped, func(e *entry) bool { return g.fate(e).excused })
	if len(s.skipped) > 0 && len(s.notices) == 0 {
		c.failf("G1", "%v has passed %v, which is gone, and no notice tells of that", at, s.skipped[0])
	}
}

func (c *consumption) parked(at *entry, g *generation, change *groups.Change) {
	for _, p := range change.Parked {
		if p.Key.Stream == groups.NoticeStream {
			g.shards[at.shard].notices[p.Key.Offset] = true
			continue
		}
		f, after := g.fate(c.at(at.shard, p.Key.Offset)), g.definition.ParkAfter
		if f.parked = true; after == 0 || f.failures+g.blames(p.Key.Stream) < after {
			c.failf("G1", "%v parks offset %d after %d failures, and the group asked for %d", at, p.Key.Offset, f.failures, after)
		}
	}
	for _, key := range change.Unparked {
		if key.Stream == groups.NoticeStream {
			delete(g.shards[at.shard].notices, key.Offset)
		} else if discarded := at.Record.Origin().Producer != 0; !discarded {
			c.passed(at, g, c.at(at.shard, key.Offset))
		}
	}
}

func (c *consumption) passed(at *entry, g *generation, e *entry) {
	switch f := g.fate(e); {
	case f.counted, f.beforeStart:
	case c.isGone(e) && g.shards[e.shard].gaps > 0:
		g.shards[e.shard].skipped = append(g.shards[e.shard].skipped, e)
	case f.handled:
		c.failf("G4", "%v passes %v on the word of a member that had been replaced", at, e)
	default:
		c.failf("G1", "%v passes %v, which no member has handled", at, e)
	}
}

// A Member follows one incarnation of a group's member.
type Member struct {
	*consumption
	group *generation
	lease *lease
	// noticed has, by shard, the events that were gone when it took the notice that it has in hand.
	noticed map[record.ShardID][]*fate
	left    bool

	incarnation uint64
	// wasSent has the streams of which a node has sent it events.
	wasSent    map[string]bool
	draining   bool
	upsetUntil time.Duration
}

// Left notes that the member has left without running out of time.
func (m *Member) Left() { m.left = !m.waived && m.lease.ended == nil }

// Member notes that a member has been registered.
func (c *Checker) Member(group string, ref *api.GroupRef) *Member {
	shard := record.ShardID(api.ShardOf(api.MembersOf(group), c.ledger.Shards))
	g := c.consumption.generations[generationName{group, ref.Generation}]
	m := &Member{
		consumption: c.consumption, group: g, lease: c.leases.all[incarnation{shard, ref.Incarnation}],
		noticed: map[record.ShardID][]*fate{}, incarnation: ref.Incarnation, wasSent: map[string]bool{},
	}
	if g != nil && m.lease != nil { // Either may be among records whose loss was accepted.
		g.members = append(g.members, m)
	}
	return m
}

// Took checks events that the member's handler is given.
func (m *Member) Took(kind api.Run_Kind, shard record.ShardID, shown []*api.Entry) {
	if m.waived {
		return
	}
	if kind == api.Run_GAP {
		m.noticed[shard] = m.goneFrom(shard)
		return
	}
	g, stream := m.group, shown[0].Name
	if m.lease.ended != nil && m.lease.ended.Record.Kind() == record.Expired {
		m.failf("G3", "%v was given %q after it had expired", m.lease, stream)
	}
	for _, other := range g.inHand[stream] {
		if other.lease.ended == nil {
			m.failf("G3", "%v was given %q, which %v has in hand", m.lease, stream, other.lease)
		}
	}
	g.inHand[stream], g.lastTaker[stream] = append(g.inHand[stream], m), m
	var batch []*entry
	for i, got := range shown {
		e := m.at(shard, record.Offset(got.Offset))
		if !e.same(got) || got.Name != stream || !strings.HasPrefix(stream, g.definition.Streams) || i > 0 && got.Offset <= shown[i-1].Offset || kind == api.Run_PARKED && !g.fate(e).parked {
			m.failf("G2", "%v was given %v as %v, where the log has %v", m.lease, got, kind, e)
		}
		if by := g.fate(e).by; by != nil && (by.lease.ended == nil || by.left) {
			m.failf("G5", "%v was given %v, which %v has handled", m.lease, e, by.lease)
		}
		batch = append(batch, e)
	}
	for _, e := range m.scan(g, shard).open {
		if e.Offset >= batch[len(batch)-1].Offset {
			break
		}
		switch {
		case string(e.Record.Name()) != stream || g.fate(e).handled || slices.Contains(batch, e):
		case !m.isGone(e):
			m.failf("G2", "%v was given %v before %v was through", m.lease, batch[len(batch)-1], e)
		case len(g.shards[shard].notices) == 0 && !g.fate(e).excused:
			m.failf("G1", "%v was given %v before a notice that %v is gone was committed", m.lease, batch[len(batch)-1], e)
		}
	}
}

func (m *Member) goneFrom(shard record.ShardID) (gone []*fate) {
	for _, e := range m.scan(m.group, shard).open {
		m.group.fate(e)
	}
	for e, f := range m.group.fates {
		if e.shard == shard && m.isGone(e) {
			gone = append(gone, f)
		}
	}
	return gone
}

// Finished notes that the handler has handled the first n of those events, and whether the next has failed.
func (m *Member) Finished(kind api.Run_Kind, shard record.ShardID, shown []*api.Entry, n int, failed bool) {
	if m.waived {
		return
	}
	g, stream := m.group, shown[0].Name
	if kind == api.Run_GAP {
		g.shards[shard].told = g.shards[shard].told || n > 0
		for _, f := range m.noticed[shard] {
			f.excused = f.excused || n > 0
		}
		return
	}
	g.inHand[stream] = slices.DeleteFunc(g.inHand[stream], func(other *Member) bool { return other == m })
	for i, got := range shown {
		if f := g.fate(m.at(shard, record.Offset(got.Offset))); i < n {
			f.handled, f.by, f.counted = true, m, f.counted || g.lastTaker[stream] == m
		} else if i == n && failed {
			f.failures++
		}
	}
}

// Unconsumed says what a group has yet to do, or returns "".
func (c *Checker) Unconsumed(group string, generation uint64) string {
	g := c.consumption.generations[generationName{group, generation}]
	for shard := range record.ShardID(c.ledger.Shards) {
		if s := c.consumption.scanIfBegun(g, shard); s == nil {
			return fmt.Sprintf("begin in shard %d", shard)
		} else if len(s.open) > 0 {
			return fmt.Sprint("get past ", s.open[0])
		} else if s.gaps > 0 && !s.told {
			return fmt.Sprintf("be told of a gap in shard %d", shard)
		}
	}
	return ""
}

func (c *consumption) scanIfBegun(g *generation, shard record.ShardID) *consumedShard {
	if g.shards[shard].backlogs == nil {
		return nil
	}
	return c.scan(g, shard)
}
