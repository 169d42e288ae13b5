package scenario

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) scheduleFaults() {
	onTarget := func(fault func(*sim.Node)) func() { return func() { fault(s.target()) } }
	// Some stories dwell on what the restart check and repair are for.
	churn := pick(s.Rand, 1, 1, 6)
	strike := s.menu([]choice{
		{3, onTarget(s.crash)},
		{3, onTarget(s.pause)},
		{2, onTarget(s.throttle)},
		{3, onTarget(s.isolate)},
		{3, onTarget(s.cutLink)},
		{2, onTarget(s.holdLane)},
		{2, onTarget(s.hinderDisk)},
		{2, onTarget(s.terminate)},
		{3 * churn, onTarget(s.harmDisk)},
		{churn, s.blackout},
		{1, s.split},
		{2, s.unplug},
		{1, onTarget(s.overload)},
		{2, onTarget(s.maroon)},
		{6, s.ambush},
		{3 * churn, s.corner},
		{churn, s.stopBesideAbsent},
		{churn, s.outliveFarewell},
		{2, s.vouchTruthfully},
		{2 * churn, s.changeMembers},
		{3, s.troubleClient},
	})
	longestGap := pick(s.Rand, time.Second, 2*time.Second, 4*time.Second)
	var next func()
	next = func() {
		// Faults come in clusters, so that one strikes while another is being handled.
		gap := s.Between(0, longestGap)
		if s.Chance(0.4) {
			gap = s.spread(time.Millisecond, 500*time.Millisecond)
		}
		s.later(gap, func() {
			strike()
			next()
		})
	}
	next()
	s.Every(300*time.Millisecond, s.tendDisks)
}

func (s *story) anyShard() record.ShardID { return record.ShardID(s.Rand.IntN(s.config.Shards)) }

func (s *story) anyNode() *sim.Node { return pick(s.Rand, s.Others(s.retired...)...) }

// target picks a node, and favours those whose loss hurts.
func (s *story) target() *sim.Node {
	n := s.anyNode()
	switch s.Rand.IntN(5) {
	case 0, 1:
		n = s.Writer(s.anyShard())
	case 2:
		n = s.Leader()
	}
	if n == nil || slices.Contains(s.retired, n) {
		return s.anyNode()
	}
	return n
}

// forAWhile calls undo after a time that may or may not be long enough to notice.
func (s *story) forAWhile(undo func()) {
	if s.Chance(0.3) {
		s.later(s.spread(2*time.Millisecond, 250*time.Millisecond), undo)
	} else {
		s.later(s.spread(250*time.Millisecond, s.longestFault), undo)
	}
}

func (s *story) start(n *sim.Node) {
	if !slices.Contains(s.retired, n) && n != s.victim {
		n.Start()
	}
}

func (s *story) crash(n *sim.Node) {
	pick(s.Rand, n.Crash, n.Crash, n.Crash, n.Kill, n.Kill, n.Kill, n.Kill, n.FailSync)()
	if !s.harmed && s.Chance(0.25) {
		s.moveAway(n)
	}
	s.forAWhile(func() { s.start(n) })
}

func (s *story) blackout() {
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range s.Nodes {
		s.later(s.spread(10*time.Millisecond, 2*time.Second), func() { s.start(n) })
	}
}

func (s *story) terminate(n *sim.Node) {
	n.Terminate()
	s.whenDown(n, func() { s.forAWhile(func() { s.start(n) }) })
}

func (s *story) whenDown(n *sim.Node, then func()) {
	if !n.Running() {
		then()
		return
	}
	s.later(20*time.Millisecond, func() { s.whenDown(n, then) })
}

// rollingRestart stops and starts one node after another, as a deploy does.
func (s *story) rollingRestart() {
	if s.Exposed() != nil {
		s.later(100*time.Millisecond, s.rollingRestart)
		return
	}
	n := s.target()
	n.Terminate()
	s.whenDown(n, func() {
		s.later(s.spread(10*time.Millisecond, 500*time.Millisecond), func() {
			n.Start()
			s.later(s.Between(0, time.Second), s.rollingRestart)
		})
	})
}

func (s *story) pause(n *sim.Node) {
	n.Pause()
	s.forAWhile(n.Resume)
}

// throttle lets a node run for only part of each period, as a CPU quota does.
func (s *story) throttle(n *sim.Node) {
	period := s.spread(20*time.Millisecond, 200*time.Millisecond)
	stopped := s.Between(period/2, period*19/20)
	var lifted bool
	var stop func()
	stop = func() {
		if !lifted {
			n.Pause()
			s.later(stopped, n.Resume)
			s.later(period, stop)
		}
	}
	stop()
	s.forAWhile(func() { lifted = true })
}

// overload leaves out clusters with a short AwayAfter, since one that lasts longer may cost leases.
func (s *story) overload(n *sim.Node) {
	if s.config.Tuning.AwayAfter != 0 {
		return
	}
	n.Overload()
	s.forAWhile(n.CatchUp)
}

// cut cuts each of side from each of rest, both ways or only one.
func (s *story) cut(side, rest []*sim.Node) {
	cut := pick(s.Rand, s.Cut, s.Cut, s.CutOneWay, func(a, b *sim.Node) { s.CutOneWay(b, a) })
	each := func(f func(a, b *sim.Node)) {
		for _, a := range side {
			for _, b := range rest {
				f(a, b)
			}
		}
	}
	each(cut)
	s.forAWhile(func() { each(s.Mend) })
}

func (s *story) isolate(n *sim.Node) { s.cut([]*sim.Node{n}, s.Others(n)) }

func (s *story) cutLink(n *sim.Node) {
	s.cut([]*sim.Node{n}, []*sim.Node{pick(s.Rand, s.Others(n)...)})
}

func (s *story) split() {
	side := slices.DeleteFunc(s.Others(), func(*sim.Node) bool { return s.Chance(0.5) })
	s.cut(side, s.Others(side...))
}

// unplug takes away a writer with one of its followers, which leaves it a quorum and
// no holders. The two must stay outnumbered, or they would be the cluster, and the
// holders the ones who are gone.
func (s *story) unplug() {
	replicas := s.Replicas(s.anyShard())
	outnumbered := len(s.Map().Members) >= 4 && len(s.retired) == 0 && s.requests == 0 && s.config.Tuning.AwayAfter == 0
	if !outnumbered || len(replicas) < 2 || slices.ContainsFunc(s.Nodes, s.Unplugged) {
		return
	}
	s.Unplug(replicas[0], pick(s.Rand, replicas[1:]...))
	s.forAWhile(func() { s.Unplug() })
}

// maroon isolates a node together with a client, so that neither hears of a new epoch.
func (s *story) maroon(n *sim.Node) {
	s.isolate(n)
	if u := pick(s.Rand, s.users...); !u.steady {
		u.Cut(s.Others(n)...)
		s.forAWhile(u.Mend)
	}
}

// holdLane stalls some of a node's connections, which then deliver all that they held.
func (s *story) holdLane(n *sim.Node) {
	lane, other := peer.Lane(s.Rand.IntN(int(peer.Lanes))), pick(s.Rand, s.Others(n)...)
	everyLane, everyone, outward := s.Chance(0.4), s.Chance(0.5), s.Chance(0.5)
	rule := s.Hold(func(m sim.Message) bool {
		near, far := m.From, m.To
		if !outward {
			near, far = far, near
		}
		return near == n && (everyone || far == other) && (everyLane || m.Lane == lane)
	})
	s.forAWhile(rule.Release)
}

func (s *story) hinderDisk(n *sim.Node) {
	pick(s.Rand, n.StallDisk, n.StallDisk, func() { s.takeRoom(n) }, func() { n.SlowDisk(s.spread(5*time.Millisecond, time.Second)) })()
	s.forAWhile(n.ResumeDisk)
}

// takeRoom has another program leave a disk with nothing, with part of its reserve, or
// with just so much that the node's own writes and repair soon use it up.
func (s *story) takeRoom(n *sim.Node) {
	reserve := n.Volume.Reserve()
	n.TakeRoom(pick(s.Rand, 0, s.Rand.Uint64N(500), reserve/2, reserve+s.Rand.Uint64N(2000), reserve*3/2+s.Rand.Uint64N(2000)))
}

// steps are moments in the protocol that last a millisecond, which a fault at a
// random time would almost never hit.
var steps = []func(sim.Message) bool{
	func(m sim.Message) bool { return len(m.Replicates) > 0 && len(m.Replicates[0].Run.Records) > 0 },
	func(m sim.Message) bool { return len(m.Acks) > 0 },
	func(m sim.Message) bool { return len(m.ReadIndexAcks) > 0 },
	func(m sim.Message) bool { return len(m.Seals) > 0 },
	func(m sim.Message) bool { return len(m.Sealed) > 0 },
	func(m sim.Message) bool { return len(m.Copies)+len(m.Copied) > 0 },
	func(m sim.Message) bool { return len(m.Proposals)+len(m.Timers) > 0 },
	func(m sim.Message) bool { return len(m.Fetched) > 0 },
	func(m sim.Message) bool { return slices.ContainsFunc(m.Proposals, changesMember) },
	func(m sim.Message) bool { return m.RaftStatus != nil || m.Join != nil },
}

func changesMember(p peer.Proposal) bool { return p.Command.Member != nil }

// ambush waits for a step of the protocol, and then strikes one of the two nodes
// in it. The message may be delayed, which leaves room for a rival.
func (s *story) ambush() {
	step, delay := pick(s.Rand, steps...), s.Chance(0.5)
	var rule *sim.Rule
	rule = s.Drop(func(m sim.Message) bool {
		if !step(m) {
			return false
		}
		rule.Discard()
		fault := pick(s.Rand, s.crash, s.crash, s.pause, s.isolate, s.holdLane, s.hinderDisk, s.harmDisk)
		s.later(s.Between(0, 2*time.Millisecond), func() { fault(pick(s.Rand, m.From, m.To)) })
		if delay {
			s.forAWhile(func() { s.Deliver(m) })
		}
		return delay
	})
}

// corner lets two of three replicas or voters get ahead of the third, and then
// strikes both, so that the one that knows least is the one that is left whole.
func (s *story) corner() {
	three := s.Replicas(s.anyShard())
	if s.Chance(0.3) {
		three = s.Voters()
	}
	if len(three) < 3 {
		return
	}
	s.Rand.Shuffle(len(three), func(i, j int) { three[i], three[j] = three[j], three[i] })
	ahead, second, behind := three[0], three[1], three[2]
	s.backUp(second)
	lagOnly := s.Chance(0.5)
	rule := s.Drop(func(m sim.Message) bool { return m.To == behind && (!lagOnly || m.Lane != peer.Control) })
	s.later(s.spread(20*time.Millisecond, time.Second), func() {
		rule.Release()
		pick(s.Rand, s.crash, s.pause, s.isolate)(ahead)
		pick(s.Rand, s.crash, s.harmDisk, s.harmDisk)(second)
	})
}

func (s *story) troubleClient() {
	u := pick(s.Rand, s.users...)
	switch {
	case u.steady || s.Chance(0.3):
		u.Disconnect()
	case s.Chance(0.5):
		u.Cut(s.target())
		s.forAWhile(u.Mend)
	default:
		u.Cut(s.Nodes...)
		s.forAWhile(u.Mend)
	}
}
