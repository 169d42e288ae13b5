// Package scenario turns a seed into a story for the simulator: a cluster, its
// tuning, some busy clients and a stretch of faults. Then the faults stop, and
// the cluster must serve again, catch its watchers up and have three copies of
// everything.
//
// Each seed turns on only some kinds of fault and operation. Runs that differ
// from each other reach more corners than runs that all have a little of everything.
package scenario

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// An Outcome is how one seed ended.
type Outcome struct {
	Seed uint64
	// Err is a broken promise, a lack of progress or a panic.
	Err     error
	Reached map[string]int
	Digest  uint64
}

// Run plays a seed. trace may be nil, and changes nothing.
func Run(seed uint64, trace io.Writer) Outcome { return play(seed, trace, variant{}) }

// A variant takes away a choice that makes a scenario easier.
type variant struct {
	// With noProofs every crash leads to the restart check, and with noLingers L2 covers every lease in every fault.
	noProofs, noLingers bool
}

func play(seed uint64, trace io.Writer, v variant) (outcome Outcome) {
	outcome.Seed = seed
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			outcome.Err = errors.New(string(cause))
		default:
			outcome.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	config := chooseConfig(rand.New(rand.NewPCG(seed, 1)))
	config.Seed, config.Trace, config.NoProofs = seed, trace, v.noProofs
	config.Parallel = seed%2 == 1
	s := &story{Cluster: sim.New(panicker{}, config), config: config, variant: v}
	outcome.Reached = s.Reached
	s.tell()
	outcome.Digest = s.Digest()
	return outcome
}

type failure string

// panicker stands in for testing.T.
type panicker struct{}

func (panicker) Helper()                           {}
func (panicker) Fatalf(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// chooseConfig makes limits tiny as often as not, so that a short run meets them.
func chooseConfig(random *rand.Rand) sim.Config {
	config := sim.Config{
		Nodes:     pick(random, 3, 3, 4, 5),
		Shards:    pick(random, 1, 1, 2, 3, 4),
		Zones:     pick(random, 0, 0, 2, 3),
		Retention: pick(random, 200*time.Millisecond, time.Second, time.Hour),
		MaxBytes:  pick[uint64](random, 0, 0, 0, 0, 0, 3000),
		Drift:     pick(random, 0, 400, 400),
		Unfounded: true,
		Tuning: node.Tuning{
			Suspicion:            pick(random, 0, 0, 150*time.Millisecond),
			AwayAfter:            pick(random, 0, 2*time.Second),
			RaftEntries:          pick(random, 0, 2, 8),
			RepairBytesPerSecond: pick(random, 0, 20_000),
			DedupEntries:         pick(random, 0, 2, 16),
			CheckpointBytes:      pick(random, 0, 200, 2000),
			PendingBytes:         pick(random, 0, 0, 400),
			PageRecords:          pick(random, 0, 2, 8),
		},
	}
	// Only a large cluster has copysets, far nodes and quiet sessions. It is slow to play.
	if random.IntN(32) == 0 {
		config.Nodes, config.Shards = pick(random, 7, 8, 10, 12), pick(random, 2, 8, 16)
	}
	// A busy story fills the smaller of these within seconds.
	config.Capacity = pick[uint64](random, 0, 0, 0, 0, 16<<10, 64<<10)
	config.Tuning.MaxKeys = pick(random, 0, 0, 6)
	// An eighth of these is just under a whole number of sweeps. Otherwise keys would be
	// kept so much longer than promised that an early expiry could go unnoticed.
	config.Tuning.KeyLifetime = pick(random, 0, 760*time.Millisecond, 3960*time.Millisecond)
	config.Tuning.GroupWindow = pick(random, 0, 0, 6)
	config.Tuning.Remember = pick(random, 0, time.Second, 3*time.Second)
	config.PackRecords = pick(random, 0, 3, 8, 30)
	if random.IntN(5) == 0 && config.MaxBytes == 0 {
		config.ArchiveAfter, config.Local = pick(random, 50*time.Millisecond, 300*time.Millisecond), pick(random, 0, time.Millisecond, time.Millisecond, time.Second)
	}
	// Only epochs that don't skip have records at the same offsets, and an upgraded cluster keeps those.
	// An archive can't be checked after a recovery until the upgrade is finished.
	if random.IntN(4) == 0 && config.ArchiveAfter == 0 {
		config.Tuning.NewestVersion = api.ClusterVersionCertain
	}
	return config
}

type story struct {
	variant
	*sim.Cluster
	config sim.Config
	users  []*user
	teams  []*team
	// keyed has the latest writes with an idempotency key, which any user may repeat.
	keyed []*api.Write
	// lastToken is the latest fencing token that any user has.
	lastToken uint64
	// over is set once no more faults or operations may begin.
	over bool
	// longestFault is short in some stories, so that repair finishes and more disks can be lost.
	longestFault time.Duration
	// victim is the node with the fault that lasts. See endure.
	victim *sim.Node
	disks
}

func (s *story) tell() {
	shown := s.config
	shown.Trace = nil // Its address would differ from run to run.
	s.Tracef("%+v", shown)
	// One story in eight has only planned changes, through which leases must still expire on time.
	planned := s.Rand.IntN(8) == 0
	s.longestFault = pick(s.Rand, 500*time.Millisecond, 2*time.Second, 8*time.Second, 8*time.Second)
	s.found(planned)
	if s.upgrades() {
		s.upgrade(planned)
	}
	for range 2 + s.Rand.IntN(3) {
		s.users = append(s.users, s.newUser())
	}
	if s.Chance(0.25) {
		s.holdThroughGateways()
	}
	if s.Chance(0.02) {
		s.silenceCrowd()
	}
	for len(s.teams) < 2 && s.Chance(0.3) {
		s.teams = append(s.teams, s.newTeam())
	}
	for _, u := range s.users {
		u.work()
	}
	for _, t := range s.teams {
		t.work()
	}
	if s.hasTimers() {
		s.startTimers()
	}
	if s.config.MaxBytes == 0 && s.Chance(0.3) { // With namespaces, so small a limit would refuse all events.
		s.later(s.Between(0, 2*time.Second), s.changeNamespaces)
	}
	if planned {
		s.After(s.Between(0, time.Second), s.rollingRestart)
	} else {
		s.Weather = s.chooseWeather()
		s.scheduleFaults()
		if s.Bucket != nil {
			s.troubleBucket()
		}
	}
	s.Run(s.spread(2*time.Second, 16*time.Second))
	if s.Chance(0.05) {
		s.Run(30 * time.Second) // Long enough to lose several disks and voters, one after another.
	}
	s.calmDown()
	s.requireProgress()
}

// found starts the founders at different times, and often in bad weather.
func (s *story) found(calm bool) {
	rough := !calm && s.Chance(0.3)
	if rough {
		s.Weather = s.chooseWeather()
	}
	s.Init(s.Nodes...)
	for _, n := range s.Nodes {
		s.Run(s.spread(time.Millisecond, 100*time.Millisecond))
		n.Start()
		if s.Chance(0.05) {
			s.backUp(n)
		}
	}
	for rough && s.Chance(0.6) {
		s.Run(s.spread(time.Millisecond, 300*time.Millisecond))
		s.anyNode().Restart()
	}
	s.Weather = sim.Weather{}
	s.awaitStart("the founding")
}

// awaitStart waits for nodes that have started before any load. With many shards and restarts,
// the epoch store's log alone can fill the smallest disk. The operator then gives it more room.
func (s *story) awaitStart(what string) {
	noticed := s.Now() + 10*time.Second
	s.Await(what, func() error {
		for _, n := range s.Nodes {
			if n.RanOut > 0 && s.Now() > noticed {
				n.Volume.Capacity = sim.AmpleCapacity
			}
		}
		return s.Exposed()
	})
}

func (s *story) chooseWeather() sim.Weather {
	return sim.Weather{
		Lost:     pick(s.Rand, 0, 0, 0.005, 0.05, 0.2),
		Repeated: pick(s.Rand, 0, 0.01, 0.1),
		Late:     pick(s.Rand, 0, 0.01, 0.2),
		Lateness: pick(s.Rand, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second),
		Encoded:  pick(s.Rand, 0, 0.02, 0.1),
		Slow:     pick(s.Rand, 0, 0.02, 0.5),
		Slowness: pick(s.Rand, 10*time.Millisecond, 100*time.Millisecond),
		Torn:     s.Chance(0.7),
	}
}

// spread returns a duration from low to high that is as likely in each order of magnitude.
func (s *story) spread(low, high time.Duration) time.Duration {
	doublings := int(math.Ceil(math.Log2(float64(high) / float64(low))))
	low <<= s.Rand.IntN(doublings)
	return s.Between(low, min(2*low, high))
}

// later schedules f, unless the faults and the load have stopped by then.
func (s *story) later(d time.Duration, f func()) {
	s.After(d, func() {
		if !s.over {
			f()
		}
	})
}

// A choice is an action, and how often it is taken compared with the others.
type choice struct {
	weight int
	act    func()
}

// menu leaves out a random part of the choices, but never the first, and
// returns a function that takes one of the rest.
func (s *story) menu(choices []choice) func() {
	var acts []func()
	for i, c := range choices {
		if i == 0 || s.Chance(0.6) {
			for range c.weight {
				acts = append(acts, c.act)
			}
		}
	}
	return func() { pick(s.Rand, acts...)() }
}
