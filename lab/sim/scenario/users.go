package scenario

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// Names are few, so that clients contend for them.
var (
	streams  = []string{"orders", "parcels", "ships", "tides"}
	services = []string{"port/cranes", "port/gates", "billing"}
)

var allValues = &api.Filter{Kind: api.Filter_STATE_PREFIX, Machine: api.ValuesMachine}

const maxLeases, maxWatches, maxKeyed = 4, 3, 12

// A user is a client that does random things.
type user struct {
	*sim.Client
	s *story
	// steady users are cut off from one node at most, so their leases must survive.
	steady bool

	registrations []*sim.Op
	leases        []*sim.Lease
	watches       []*sim.Watch
	// byPrefix has a watch of each shard, which share one subscription.
	byPrefix   []*sim.Watch
	pipeline   *sim.Pipeline
	streamNext map[string]uint64
	shardNext  []uint64 // Offsets known to be committed.
	// revisions and incarnations are the last that it was told, by name. token is that of its last turn with the locks.
	revisions, incarnations map[string]uint64
	token                   uint64
}

func (s *story) newUser() *user {
	u := &user{
		Client: s.NewClient(), s: s, steady: len(s.users) == 0 || s.Chance(0.3),
		streamNext: map[string]uint64{}, shardNext: make([]uint64, s.config.Shards),
		revisions: map[string]uint64{}, incarnations: map[string]uint64{},
	}
	u.BehindProxy = s.Chance(0.3)
	if !u.steady && s.Chance(0.3) { // Its requests are forwarded through all the other faults.
		u.Cut(pick(s.Rand, s.Nodes...), pick(s.Rand, s.Nodes...))
	} else if u.steady && s.Chance(0.3) {
		u.Avoid(pick(s.Rand, s.Nodes...))
	}
	return u
}

// holdThroughGateways has a gRPC caller keep a lease for the rest of the story.
func (s *story) holdThroughGateways() {
	var gateways []*sim.Client
	for _, i := range s.Rand.Perm(len(s.Nodes)) {
		gateways = append(gateways, s.NewGatewayOf(s.Nodes[i]))
	}
	in := &api.Instance{Service: pick(s.Rand, services...), Instance: gateways[0].Unique(), TtlMs: pick[uint32](s.Rand, 1000, 2000, 4000)}
	gateways[0].Write(&api.Write{Name: in.Service, Register: in}).Then = func(op *sim.Op) {
		if op.Err == nil {
			s.After(0, func() { s.KeepThrough(gateways, op) })
		}
	}
}

func (u *user) work() {
	s := u.s
	act := s.menu([]choice{
		{8, u.appendOne},
		{2, u.appendMany},
		{2, u.appendIf},
		{3, u.writeWithKey},
		{4, u.appendByPipeline},
		{3, u.scan},
		{1, u.removeEvents},
		{1, u.listStreams},
		{3, u.register},
		{3, u.touchRegistration},
		{1, u.abandon},
		{4, u.lookUp},
		{2, u.useCursor},
		{2, u.writeUnderLock},
		{2, u.watch},
		{1, u.watchPrefix},
		{1, u.stallWatch},
	})
	longestGap := pick(s.Rand, 40*time.Millisecond, 150*time.Millisecond, 400*time.Millisecond)
	var next func()
	next = func() {
		u.Timeout = pick(s.Rand, 100*time.Millisecond, time.Second, 10*time.Second, 10*time.Second)
		act()
		s.later(s.Between(0, longestGap), next)
	}
	next()
}

func (u *user) events() []string {
	events := make([]string, pick(u.s.Rand, 1, 1, 1, 2, 5))
	for i := range events {
		events[i] = u.Unique()
	}
	return events
}

func (u *user) track(op *sim.Op, stream string, events int) {
	op.Then = func(op *sim.Op) {
		if op.Err == nil {
			u.streamNext[stream] = op.Response.Offset + uint64(events)
			u.shardNext[op.Shard] = u.streamNext[stream]
		}
	}
}

func (u *user) appendOne() {
	stream, events := pick(u.s.Rand, streams...), u.events()
	u.track(u.Append(stream, events...), stream, len(events))
}

func (u *user) appendMany() {
	for range 2 + u.s.Rand.IntN(6) {
		u.appendOne()
	}
}

func (u *user) appendIf() {
	stream, events := pick(u.s.Rand, "ledger", streams[0]), u.events()
	u.track(u.AppendIf(stream, u.streamNext[stream], events...), stream, len(events))
	// Learn the stream's last event, or a rival's win would end all of ours.
	last := &api.Scan{Filter: sim.Stream(stream), Backward: true, Limit: 1}
	u.Scan(u.s.ShardOf(stream), last).Then = func(op *sim.Op) {
		if op.Err == nil && len(op.Response.Entries) > 0 {
			u.streamNext[stream] = op.Response.Entries[0].Offset + 1
		}
	}
}

// writeWithKey makes a new write with an idempotency key, or takes up a recent one. Often
// another user sends it too, as when a caller gives up on one gateway and tries the next.
func (u *user) writeWithKey() {
	s := u.s
	if len(s.keyed) == 0 || s.Chance(0.6) {
		s.keyed = append(s.keyed[max(0, len(s.keyed)+1-maxKeyed):], u.marked(u.newKeyedWrite()))
	}
	w := proto.CloneOf(pick(s.Rand, s.keyed[len(s.keyed)-1], pick(s.Rand, s.keyed...)))
	if w.Register == nil && s.Chance(0.1) {
		w.Events = append(w.Events, []byte(u.Unique())) // The same key with other contents.
	}
	if s.Chance(0.5) {
		w.KeyMark = nil // The client then dates it.
	}
	again := proto.CloneOf(w)
	if w.Register == nil && s.Chance(0.2) {
		w.Fence, again.Fence = u.fence(), pick(s.Rand, s.users...).fence()
	}
	u.Write(w)
	if s.Chance(0.6) {
		delay := s.spread(100*time.Microsecond, 2*time.Second)
		if lifetime := s.config.Tuning.KeyLifetime; lifetime > 0 && s.Chance(0.3) {
			delay = s.Between(lifetime*7/8, lifetime*9/8) // About when the key expires.
		}
		s.later(delay, func() { pick(s.Rand, s.users...).Write(again) })
	}
}

// marked gives a new write with a key the mark that all of its calls may have.
func (u *user) marked(w *api.Write) *api.Write {
	w.KeyMark = new(u.shardNext[u.s.ShardOf(w.Name)])
	return w
}

func (u *user) newKeyedWrite() *api.Write {
	s, w := u.s, &api.Write{IdempotencyKey: []byte(u.Unique())}
	if s.Chance(0.3) {
		w.Name, w.IfAbsent = pick(s.Rand, services...), s.Chance(0.5)
		w.Register = &api.Instance{Service: w.Name, Instance: "keyed", Endpoint: u.Unique(), TtlMs: 1000}
		return w
	}
	w.Name = pick(s.Rand, streams...)
	for _, event := range u.events() {
		w.Events = append(w.Events, []byte(event))
	}
	w.WaitForKey = w.IdempotencyKey[len(w.IdempotencyKey)-1]%2 == 0
	if s.Chance(0.3) {
		w.IfNext = new(u.streamNext[w.Name])
	}
	return w
}

// appendByPipeline is a gRPC caller, for which the users' sessions stand in for the nodes'.
// It often moves to another with appends in flight, and some are slow to read them.
func (u *user) appendByPipeline() {
	s := u.s
	move := func() {
		delay := s.spread(100*time.Microsecond, pick(s.Rand, 2*time.Millisecond, 2*time.Second))
		u.pipeline.MoveTo(pick(s.Rand, s.users...).Client, delay)
	}
	if u.pipeline == nil || s.Chance(0.05) {
		u.pipeline = s.NewPipeline()
		move()
	}
	for range 1 + s.Rand.IntN(6) {
		stream := pick(s.Rand, streams...)
		w := &api.Write{Name: stream}
		for _, event := range u.events() {
			w.Events = append(w.Events, []byte(event))
		}
		if s.Chance(0.1) {
			w.IfNext = new(u.streamNext[stream])
		}
		u.pipeline.Append(w)
	}
	if s.Chance(0.5) {
		s.later(s.spread(100*time.Microsecond, 500*time.Millisecond), move)
	}
}

func (u *user) staleness() time.Duration {
	return pick(u.s.Rand, 0, 0, 50*time.Millisecond, time.Second, time.Minute)
}

// offset returns a committed offset of a shard, or at times nil.
func (u *user) offset(shard record.ShardID) *uint64 {
	if u.s.Chance(0.4) {
		return nil
	}
	offset := pick(u.s.Rand, u.shardNext[shard], u.s.Rand.Uint64N(u.shardNext[shard]+1))
	if start := uint64(u.s.Map().Recorded().Shards[shard].Open().Start); offset > start && u.s.IsSkipped(shard, record.Offset(offset-1)) {
		offset = start // No reader has a cursor inside a skip, and one that the epoch store has yet to record may become a leap.
	}
	for offset > 0 {
		leap, inside := u.s.Map().Shards[shard].LeapOver(record.Offset(offset))
		if !inside {
			break
		}
		offset %= uint64(leap.Offsets.From) + 1 // Only a reader of lost records can have a cursor there.
	}
	return &offset
}

func (u *user) logFilter() (record.ShardID, *api.Filter) {
	if u.s.Chance(0.4) {
		return u.s.anyShard(), &api.Filter{Kind: api.Filter_SHARD}
	}
	stream := pick(u.s.Rand, streams...)
	return u.s.ShardOf(stream), sim.Stream(stream)
}

func (u *user) registryFilter() (record.ShardID, *api.Filter) {
	if u.s.Chance(0.3) {
		return u.s.anyShard(), &api.Filter{Kind: api.Filter_PREFIX, Name: "port/"}
	}
	service := pick(u.s.Rand, services...)
	return u.s.ShardOf(service), sim.Service(service)
}

func (u *user) scan() {
	shard, filter := u.logFilter()
	u.Scan(shard, &api.Scan{
		Filter: filter, From: u.offset(shard), Backward: u.s.Chance(0.3), Limit: pick[uint32](u.s.Rand, 1, 5, 20),
		MaxStalenessUs: uint64(u.staleness().Microseconds()),
	})
}

func (u *user) lookUp() {
	shard, filter := u.registryFilter()
	filter = pick(u.s.Rand, filter, filter, filter, allValues)
	lookup := &api.Lookup{Filter: filter, MaxStalenessUs: uint64(u.staleness().Microseconds()), IncludeUnheard: u.s.Chance(0.5), Subset: u.subsetOf(filter)}
	if filter.Kind == api.Filter_SERVICE && lookup.Subset == nil && u.s.Chance(0.3) {
		lookup.Since = u.offset(shard)
	}
	u.LookupWith(shard, lookup)
}

// subsetOf returns a subset of a service now and then, and otherwise nil.
func (u *user) subsetOf(filter *api.Filter) *api.Arc {
	if filter.Kind != api.Filter_SERVICE || !u.s.Chance(0.2) {
		return nil
	}
	return &api.Arc{Start: u.s.Rand.Uint64(), Size: pick[uint32](u.s.Rand, 1, 3)}
}

func (u *user) register() {
	s := u.s
	in := &api.Instance{
		Service: pick(s.Rand, services...), Endpoint: u.Unique(), TtlMs: pick[uint32](s.Rand, 1000, 2000, 4000),
		Instance: fmt.Sprint(pick(s.Rand, "shared", u.String()), "-", s.Rand.IntN(3)),
		LingerMs: pick(s.Rand, nil, nil, nil, new(uint32(0)), new(uint32(500)), new(uint32(4000))),
	}
	if s.noLingers {
		in.LingerMs = nil
	}
	w, name := &api.Write{Name: in.Service, Register: in, IfAbsent: s.Chance(0.5)}, in.Service+" "+in.Instance
	if !w.IfAbsent && s.Chance(0.3) {
		w.Replaces = new(u.incarnations[name])
	}
	u.Write(w).Then = func(op *sim.Op) {
		u.incarnations[name] = op.Response.GetIncarnation()
		if op.Err != nil {
			return
		}
		u.incarnations[name] = op.Renewal().Incarnation
		u.registrations = append(u.registrations, op)
		u.leases = slices.DeleteFunc(u.leases, func(l *sim.Lease) bool { return l.Status.State == clientcore.Ended })
		if len(u.leases) < maxLeases && s.Chance(0.7) {
			u.leases = append(u.leases, u.Keep(op))
		}
	}
}

// touchRegistration acts on a recent incarnation, which may well have ended.
func (u *user) touchRegistration() {
	if recent := u.registrations[max(0, len(u.registrations)-6):]; len(recent) > 0 {
		pick(u.s.Rand, u.Renew, u.Renew, u.Renew, u.update, u.update, u.Deregister)(pick(u.s.Rand, recent...))
	}
}

func (u *user) abandon() {
	if len(u.leases) > 0 {
		u.leases[0].Abandon()
		u.leases = u.leases[1:]
	}
}

func (u *user) watch() {
	s := u.s
	shard, filter := pick(s.Rand, u.logFilter, u.registryFilter)()
	config := clientcore.WatchConfig{Shard: uint32(shard), Filter: filter, From: u.offset(shard), Subset: u.subsetOf(filter)}
	if len(u.watches) == maxWatches {
		if s.Chance(0.7) {
			return
		}
		old := u.watches[0]
		old.Cancel()
		u.watches = u.watches[1:]
		if old.Started && s.Chance(0.5) {
			config = old.Config
			config.From = new(old.Cursor())
		}
	}
	config.Window, config.Follower = pick(s.Rand, 100, 1<<20), s.Chance(0.5)
	u.watches = append(u.watches, u.Subscribe(config))
}

func (u *user) watchPrefix() {
	s := u.s
	if u.byPrefix != nil {
		if s.Chance(0.8) {
			return
		}
		u.byPrefix[0].Cancel()
	}
	filter := pick(s.Rand, &api.Filter{Kind: api.Filter_PREFIX, Name: "port/"}, &api.Filter{Kind: api.Filter_STREAMS}, &api.Filter{Kind: api.Filter_STREAMS, Name: "p"}, allValues)
	u.byPrefix = u.SubscribePrefix(clientcore.PrefixConfig{Filter: filter, Window: pick(s.Rand, 100, 1<<20), Follower: s.Chance(0.3)}, u.offset)
}

func (u *user) allWatches() []*sim.Watch { return slices.Concat(u.watches, u.byPrefix) }

func (u *user) stallWatch() {
	if all := u.allWatches(); len(all) > 0 {
		w := pick(u.s.Rand, all...)
		w.Stall()
		u.s.forAWhile(w.Resume)
	}
}

// silenceCrowd has many clients register and then lose the network together,
// which is when a node holds expiry.
func (s *story) silenceCrowd() {
	var crowd []*sim.Client
	for range 12 {
		client := s.NewClient()
		client.Keep(client.Register(services[0], client.String(), time.Second).Must())
		crowd = append(crowd, client)
	}
	s.later(s.Between(0, 3*time.Second), func() {
		for _, client := range crowd {
			client.Cut(s.Nodes...)
			s.later(s.Between(time.Second, 6*time.Second), client.Mend)
		}
	})
}
