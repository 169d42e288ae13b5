package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/groups"
)

// A group is what a node knows of one, and what it does for it.
type group struct {
	groups *Groups
	name   string
	usedAt time.Duration
	// askedBy is the tenant of the last caller that named it.
	askedBy access.Tenant

	definitions, registry *follower
	// definition is nil until it is known, and has generation 0 if there is no such group.
	definition *api.GroupDefinition
	start      start
	// registered has the instances of the members' service, by name.
	registered map[string]*member
	roster     roster
	// rosterAt is an offset of the members' shard at which the roster was as it is now.
	rosterAt uint64
	// departedAt is one after which no member has ended, as far as the node has followed them.
	departedAt uint64
	balancing

	// seats has the members' subscriptions by incarnation. Some may be ahead of what the node knows.
	seats map[uint64]*Seat
	// dispatchers has one for each shard that the node writes, unless that has yet to start.
	dispatchers []*dispatcher
	// streams counts those of its dispatchers. idleStreams is the same while it has no member, and otherwise 0.
	streams, idleStreams int
	// busyStreams is the rest, for which tenant is charged.
	busyStreams int
	tenant      access.Tenant
}

func newGroup(gs *Groups, name string) *group {
	g := &group{groups: gs, name: name, registered: map[string]*member{}, seats: map[uint64]*Seat{}}
	g.definitions = gs.follow(&api.Filter{Kind: api.Filter_STATE, Machine: groups.Definitions.Name, Name: name}, g.define)
	g.registry = gs.follow(&api.Filter{Kind: api.Filter_SERVICE, Name: api.MembersOf(name)}, g.register)
	return g
}

// Definition returns a group's, if the node's copy is no older than a generation. If not, ask again.
func (gs *Groups) Definition(tenant access.Tenant, name string, generation uint64) (_ *api.GroupDefinition, known bool) {
	g := gs.groupFor(tenant, name)
	if g == nil || g.definition.GetGeneration() != generation && !g.definitions.reaches(generation) {
		return nil, false
	}
	return g.definition, true
}

func (g *group) close() {
	g.definitions.stop()
	g.registry.stop()
}

func (g *group) sweep(now time.Duration) {
	if len(g.seats)+len(g.dispatchers) > 0 {
		g.usedAt = now
	}
	g.sweepPromises(now)
	g.definitions.sweep(now)
	g.registry.sweep(now)
	g.startDispatchers()
}

func (g *group) startDispatchers() {
	for _, s := range g.groups.leading {
		s.reconcile(g)
	}
}

// define takes an answer about the definition.
func (g *group) define(r *api.Response) {
	versions := slices.Clone(r.Snapshot)
	for _, e := range r.Entries {
		versions = append(versions, e.Data)
	}
	if len(versions) == 0 {
		return
	}
	before := g.definition.GetGeneration()
	g.definition = new(api.GroupDefinition)
	mustDecode(g.definition, versions[len(versions)-1])
	if len(r.Entries) > 0 && g.definition.Generation > before { // It would begin before its caller has asked.
		g.fixStart(g.definition.Generation)
	}
	g.changed()
}

// register takes an answer about the members. One that is unheard keeps its streams until it expires.
func (g *group) register(r *api.Response) {
	if r.Restart != api.Restart_RESTART_NONE {
		g.departedAt = r.Next // A snapshot doesn't show who has come and gone.
		before := g.registered
		g.registered = map[string]*member{}
		for _, encoded := range r.Snapshot {
			var list api.Instances
			mustDecode(&list, encoded)
			for _, in := range list.Instances {
				g.enrol(in, before[in.Instance])
			}
		}
	} else if len(r.Entries) == 0 {
		return
	}
	for _, e := range r.Entries {
		in := new(api.Instance)
		if mustDecode(in, e.Data); e.Kind == api.Entry_REGISTERED || e.Kind == api.Entry_UPDATED {
			g.enrol(in, g.registered[in.Instance])
		} else {
			delete(g.registered, in.Instance)
		}
	}
	if g.rosterAt = r.Next; len(r.Entries) > 0 {
		g.rosterAt = r.Entries[len(r.Entries)-1].Offset + 1 // Every node that has this change has got so far.
	}
	g.changed()
}

func (g *group) enrol(in *api.Instance, known *member) {
	if known == nil || known.incarnation != in.Incarnation {
		known = &member{name: in.Instance, incarnation: in.Incarnation, generation: api.GenerationOf(in.Meta)}
	}
	if term := api.TermOf(in.Meta); term != known.term {
		known.term, known.termAt = term, api.RevisionOf(in)
	}
	g.registered[in.Instance] = known
}

// changed brings the roster, the seats and the dispatchers into line with what has been followed.
func (g *group) changed() {
	var members []*member
	for _, m := range g.registered {
		if generation := g.definition.GetGeneration(); generation != 0 && m.generation == generation {
			members = append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.incarnation, b.incarnation) })
	before := g.roster.members
	g.roster.set(members)
	for _, m := range before {
		if !m.listed {
			g.noteDeparture(m)
		}
	}
	g.track(0)
	for _, incarnation := range slices.Sorted(maps.Keys(g.seats)) {
		g.seats[incarnation].check()
	}
	g.startDispatchers()
	g.wakeAll()
}

func (g *group) wakeAll() {
	for _, d := range g.dispatchers {
		d.wakeAll()
	}
}

func mustDecode(m interface{ UnmarshalVT([]byte) error }, encoded []byte) {
	if err := m.UnmarshalVT(encoded); err != nil {
		panic(err) // A shard's writer encoded it.
	}
}
