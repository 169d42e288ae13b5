package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// serveWithin is how long after the last fault every shard must take a write.
const serveWithin = 10 * time.Second

// calmDown ends every fault, and the load.
func (s *story) calmDown() {
	s.Tracef("the faults stop")
	s.over, s.Weather = true, sim.Weather{}
	s.Heal()
	if s.Bucket != nil {
		s.calmBucket()
	}
	for _, n := range s.Nodes {
		n.Volume.Capacity = sim.AmpleCapacity // The operator gives a disk that is too small more room.
		n.ClockError = 0
		n.ResumeDisk()
		n.Resume()
		n.CatchUp()
	}
	for _, u := range s.users {
		u.Mend()
		for _, w := range u.allWatches() {
			w.Resume()
		}
	}
	for _, t := range s.teams {
		t.calmDown()
	}
	// Nodes that are still handing over come back too.
	restart := func() {
		for _, n := range s.Nodes {
			if n.Err == nil {
				s.start(n)
			}
		}
	}
	restart()
	s.Every(100*time.Millisecond, restart)
}

// vouch does what the cluster asks of an operator if a node that is gone for good
// can't be removed because others restarted meanwhile. That wait is the one
// exception to L4. No other disk can be an old copy, so all may be trusted.
func (s *story) vouch() {
	removed := func() bool {
		return !slices.ContainsFunc(s.retired, func(n *sim.Node) bool { return s.Map().Has(n.ID()) })
	}
	asks := func(n *sim.Node) bool {
		return n.Running() && len(n.Status().VouchableWait) > 0
	}
	if s.Try(3*time.Second, removed) {
		return
	}
	// A node that was still stopping comes back later, and needs the operator's word too.
	s.Every(500*time.Millisecond, func() {
		if !removed() && slices.ContainsFunc(s.Others(s.retired...), asks) {
			s.vouchForRunningNodes()
		}
	})
}

// requireProgress checks L4, and reads every shard back for P1.
func (s *story) requireProgress() {
	s.vouch()
	s.requireWrites()
	s.requireWatches()
	s.Await("the operator", func() error {
		if s.requests > 0 {
			return errors.New("a node is not drained or removed")
		}
		return nil
	})
	s.AwaitRepair()
	s.requireTimers()
	if s.config.MaxBytes == 0 {
		s.AwaitQuotas()
	}
	if s.Bucket != nil {
		s.requireArchiving()
	}
	s.users[0].Timeout = serveWithin
	for shard := range record.ShardID(s.config.Shards) {
		s.users[0].ReadAll(shard, &api.Filter{Kind: api.Filter_SHARD})
	}
	// The rest takes seconds that not every seed need spend.
	switch {
	case s.Chance(0.1):
		s.SettleAfterProbation()
		s.Run(10 * time.Second) // Silent leases must expire.
		s.requireNewTimers(60 * time.Millisecond)
	case s.Chance(0.3):
		s.endure()
	case s.Chance(0.1):
		s.catastrophe()
	case s.Bucket != nil && s.config.Seed%4 == 0:
		s.idleAndFinish()
	}
}

// endure strikes one node with a fault that never ends. Healing everything, as
// calmDown does, would hide a cluster that waits for a node that it doesn't need.
func (s *story) endure() {
	n := s.target()
	s.victim = n
	each := func(cut func(other *sim.Node)) func() {
		return func() {
			for _, other := range s.Others(n) {
				cut(other)
			}
		}
	}
	other := pick(s.Rand, s.Others(n)...)
	pick(s.Rand, n.Crash, n.Kill, n.Pause, n.Terminate, n.StallDisk,
		func() { s.Isolate(n) },
		func() { s.Cut(n, other) },
		func() { s.CutOneWay(n, other) },
		func() { s.CutOneWay(other, n) },
		each(func(other *sim.Node) { s.CutOneWay(n, other) }),
		each(func(other *sim.Node) { s.CutOneWay(other, n) }),
		func() { pick(s.Rand, s.users...).Cut(n) },
	)()
	for range 2 {
		s.Run(s.Between(0, 2*time.Second))
		s.requireWrites()
	}
	s.requireNewTimers(serveWithin)
	s.requireWatches()
}

// requireWrites wants every shard to acknowledge an append within serveWithin.
// Only two failures are excused, and another is sent: a disk that was full a moment
// ago, and a retry forgotten by a table of producers that the story has made tiny.
func (s *story) requireWrites() {
	acked := 0
	for shard := range record.ShardID(s.config.Shards) {
		u := pick(s.Rand, s.users...)
		var try func()
		try = func() {
			u.Timeout = serveWithin
			u.Append(s.NameIn(shard), u.Unique()).Then = func(op *sim.Op) {
				switch {
				case op.Err == nil:
					acked++
				case errors.Is(op.Err, clientcore.ErrFull),
					errors.Is(op.Err, clientcore.ErrOutcomeUnknown) && s.config.Tuning.DedupEntries != 0:
					s.After(50*time.Millisecond, try)
				default:
					s.Failf("L4: an append to shard %d failed after the last fault: %v\n%s", shard, op.Err, s.Describe())
				}
			}
		}
		try()
	}
	if !s.Try(serveWithin, func() bool { return acked == s.config.Shards }) {
		s.Failf("L4: a shard takes no write %v after the last fault\n%s", serveWithin, s.Describe())
	}
}

func (s *story) requireWatches() {
	for _, t := range s.teams {
		s.AwaitConsumed(t.group)
	}
	s.Await("watchers", func() error {
		for _, u := range s.users {
			for _, w := range u.allWatches() {
				if !w.Current() {
					return fmt.Errorf("%v is at %d of %v", u, w.Cursor(), w.Config)
				}
			}
		}
		return nil
	})
}
