package scenario

import (
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// A team is a consumer group, whose members come, go and fail at random.
type team struct {
	s       *story
	group   *api.GroupDefinition
	workers []worker
}

type worker struct {
	*sim.Consumer
	machine *sim.Client
}

func (s *story) newTeam() *team {
	t := &team{s: s, group: &api.GroupDefinition{
		Name: s.users[0].Unique(), Streams: pick(s.Rand, "", "jobs/", "jobs/"), ParkAfter: pick[uint32](s.Rand, 0, 1, 2),
	}}
	create := func() *sim.Op { return s.users[0].TryToDefineGroup(api.OpCreateGroup, t.group) }
	op := create()
	for errors.Is(op.Err, clientcore.ErrOutcomeUnknown) && s.config.Tuning.DedupEntries != 0 { // So small a table can forget any write.
		t.group.Name = s.users[0].Unique()
		op = create()
	}
	op.Must()
	failures, slowest := pick(s.Rand, 0, 0.02, 0.3), pick(s.Rand, 2*time.Millisecond, 200*time.Millisecond, 2*time.Second)
	for range 2 + s.Rand.IntN(3) {
		machine := s.NewClient()
		k := machine.NewConsumer(t.group)
		k.TTL, k.Window = pick(s.Rand, time.Second, 4*time.Second), pick(s.Rand, 200, 1<<20)
		k.Concurrency, k.MaxBatch = pick(s.Rand, 1, 8), pick(s.Rand, 1, 4)
		k.Budget, k.Mute = pick(s.Rand, 100, 1<<20), s.Chance(0.15)
		k.RetryAfter = pick(s.Rand, 0, 0, 300*time.Millisecond)
		k.Handle = func(b *clientcore.Batch) (time.Duration, int) {
			if s.over {
				return 100 * time.Microsecond, len(b.Entries)
			}
			succeeded := len(b.Entries)
			if s.Chance(failures) {
				succeeded = s.Rand.IntN(succeeded)
			}
			return s.spread(slowest/16, slowest), succeeded
		}
		t.workers = append(t.workers, worker{k, machine})
	}
	return t
}

func (t *team) work() {
	s := t.s
	t.workers[0].Start()
	streams, longestGap := pick(s.Rand, 2, 12), pick(s.Rand, 200*time.Millisecond, 2*time.Second)
	s.repeatedly(100*time.Millisecond, func() {
		u := pick(s.Rand, s.users...)
		u.Append(fmt.Sprint("jobs/", s.Rand.IntN(streams)), u.events()...)
	})
	anyone := func() worker { return pick(s.Rand, t.workers...) }
	s.repeatedly(longestGap, s.menu([]choice{
		{6, func() { anyone().Start() }},
		{2, func() { anyone().Leave() }},
		{1, func() { anyone().Kill() }},
		{2, func() {
			if s.Map().ClusterVersion() >= api.ClusterVersion4 {
				anyone().Resume()
			}
		}},
		{1, func() { s.forAWhile(anyone().machine.Freeze()) }},
		{1, func() { anyone().machine.Disconnect() }},
		{2, func() {
			machine := anyone().machine
			machine.Cut(pick(s.Rand, s.Nodes, []*sim.Node{s.anyNode()})...)
			s.forAWhile(machine.Mend)
		}},
		{2, func() {
			s.users[0].Unpark(pick(s.Rand, api.OpRetryParked, api.OpRetryParked, api.OpDiscardParked), t.group, s.anyShard())
		}},
	}))
}

// repeatedly acts at random times, until the faults and the load stop.
func (s *story) repeatedly(longestGap time.Duration, act func()) {
	s.later(s.Between(0, longestGap), func() {
		act()
		s.repeatedly(longestGap, act)
	})
}

func (t *team) calmDown() {
	for _, w := range t.workers {
		w.machine.Thaw()
		w.machine.Mend()
	}
	t.workers[0].Start()
}
