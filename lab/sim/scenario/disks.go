package scenario

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// disks keeps the faults that destroy data within the promise: one disk at a
// time is lost, rolled back or damaged, and the next only once status lists no
// problem, or the disks show that the cluster has repaired that. Any other fault may come on top.
type disks struct {
	harmed  bool
	backups map[*sim.Node][]*memdisk.Image
	// leftBehind has the disk of the machine that a node last crashed on and moved from. Its note still matches it.
	leftBehind map[*sim.Node]*memdisk.Image
	// retired machines are gone for good.
	retired []*sim.Node
	// requests counts what the operator has asked for and not yet seen done.
	requests int
	// vouched is set once the operator has run `tideline vouch`.
	vouched bool
}

func (s *story) backUp(n *sim.Node) {
	if s.backups == nil {
		s.backups = map[*sim.Node][]*memdisk.Image{}
	}
	s.backups[n] = append(s.backups[n], n.Disk.Clone())
}

// tendDisks takes backups to roll back to, and notices when repair is done.
func (s *story) tendDisks() {
	if s.over {
		return
	}
	if s.Chance(0.3) {
		s.backUp(s.anyNode())
	}
	s.CheckProbes()
	clean := s.MayLoseDisk()
	if s.harmed && s.requests == 0 && (clean || s.Exposed() == nil) {
		hidden := slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.HasHiddenDamage() })
		for _, n := range s.Nodes {
			n.Disk.Scrub()
		}
		if hidden && !clean {
			return // The damaged records were not needed, but their node can't know that until it has made up for them.
		}
		s.Tracef("the last harm to a disk is repaired")
		s.harmed = false
		if clean && s.Chance(0.3) {
			s.harmDisk(s.target())
		}
	}
}

func (s *story) harmDisk(n *sim.Node) {
	if s.harmed || slices.Contains(s.retired, n) {
		s.crash(n)
		return
	}
	s.harmed = true
	switch {
	case len(s.backups[n]) > 0 && s.Chance(0.5):
		s.crash(n)
		s.restore(n)
	case s.Chance(0.5):
		s.crash(n)
		s.Tracef("%v gets an empty disk", n)
		n.Disk = new(memdisk.Image)
	default:
		s.damage(n)
	}
}

// rollBack gives a stopped node that has been backed up an old disk, unless another is bad.
func (s *story) rollBack(n *sim.Node) {
	if !s.harmed && !slices.Contains(s.retired, n) {
		s.harmed = true
		s.restore(n)
	}
}

func (s *story) restore(n *sim.Node) {
	s.Tracef("%v gets an old disk", n)
	backups := s.backups[n]
	n.Disk = pick(s.Rand, backups[len(backups)-1], pick(s.Rand, backups...)).Clone()
	if original := s.leftBehind[n]; original != nil && s.Chance(0.7) {
		s.Tracef("that is the disk of the machine that %v left", n)
		n.Disk = original
		delete(s.leftBehind, n)
	}
	s.scrubSoon(n)
}

// moveAway takes a node that is down to another machine, with a copy of its disk.
func (s *story) moveAway(n *sim.Node) {
	s.Tracef("%v moves to another machine", n)
	if s.leftBehind == nil {
		s.leftBehind = map[*sim.Node]*memdisk.Image{}
	}
	s.leftBehind[n], n.Disk = n.Disk, n.Disk.Clone()
}

func (s *story) damage(n *sim.Node) {
	s.Tracef("%v's disk is damaged", n)
	if s.Chance(0.5) {
		s.crash(n)
		n.Disk.DamageRaftLog(s.Rand.IntN(4))
	}
	n.Disk.DamageRuns(s.Rand, pick(s.Rand, 0.02, 0.3, 1))
	if s.Chance(0.5) {
		n.Disk.DamageCheckpoint(s.anyShard())
	}
	s.scrubSoon(n)
}

// scrubSoon stands in for the real disk's scrub, which finds the damage that no read does.
func (s *story) scrubSoon(n *sim.Node) {
	s.After(s.spread(time.Millisecond, 4*time.Second), n.Disk.Scrub)
}

func (s *story) vouchForRunningNodes() {
	s.Tracef("the operator vouches for every running node")
	s.vouched = true
	clear(s.leftBehind) // Nobody may vouch for a copy whose original could return.
	for _, n := range s.Others(s.retired...) {
		if n.Running() {
			s.users[0].Admin(n, n.Vouching())
		}
	}
}

// changeMembers adds, drains or removes a node, as an operator would.
func (s *story) changeMembers() {
	spare := len(s.Nodes)-len(s.retired) > shardmap.Copies && len(s.retired) < 2 && !s.harmed
	switch n := s.target(); {
	case s.requests > 0 || slices.ContainsFunc(s.Nodes, s.Unplugged):
	case !spare || s.Chance(0.2):
		if len(s.Nodes) < 6 {
			s.AddNode()
		}
	case !s.Map().Has(n.ID()) || len(s.Map().Members) <= shardmap.Copies:
	case s.Map().Allows(shardmap.MemberChange{Op: shardmap.Undrain, ID: n.ID()}) && s.Chance(0.5):
		s.insist(&api.Admin{Undrain: n.Addr}, func() bool {
			member, _ := s.Map().MemberAt(n.Addr)
			return member.State != shardmap.Draining
		})
	case s.Chance(0.5) && s.Map().Allows(shardmap.MemberChange{Op: shardmap.Drain, ID: n.ID()}):
		s.insist(&api.Admin{Drain: n.Addr}, func() bool {
			member, ok := s.Map().MemberAt(n.Addr)
			return !ok || member.State == shardmap.Draining
		})
	default:
		s.Tracef("%v is gone for good", n)
		s.harmed, s.retired = true, append(s.retired, n)
		// An operator may be wrong about that, and the node live on or come back.
		if s.Chance(0.7) {
			n.Crash()
		}
		if s.Chance(0.3) {
			s.forAWhile(n.Start)
		}
		s.insist(&api.Admin{Remove: n.Addr}, func() bool {
			_, ok := s.Map().MemberAt(n.Addr)
			// One that is heard is refused, so it lives on only if it is frozen until it has been removed.
			if !ok {
				n.Resume()
			} else if !n.Paused() && s.Chance(0.5) {
				n.Pause()
			}
			return !ok
		})
	}
}

// insist repeats an operator's request until it has taken effect.
func (s *story) insist(admin *api.Admin, done func() bool) {
	s.requests++
	if s.Chance(0.5) {
		s.ambush()
	}
	var ask func()
	ask = func() {
		if done() {
			s.requests--
			return
		}
		s.users[0].Admin(s.anyNode(), admin)
		s.After(300*time.Millisecond, ask)
	}
	ask()
}
