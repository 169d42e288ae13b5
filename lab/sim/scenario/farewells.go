package scenario

import (
	"slices"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// These faults aim at the two things that let a restarted node skip rule 8's wait:
// the farewell of a clean stop, and an operator's word.

// shuffledVoters returns three of the voters in a random order, or nil if there are fewer.
func (s *story) shuffledVoters() []*sim.Node {
	voters := s.Voters()
	if len(voters) < 3 {
		return nil
	}
	s.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters[:3]
}

// stopBesideAbsent lets two voters get ahead of the third, crashes one of the two, and
// stops the other in good order. That one may then be started on an old copy of its disk.
func (s *story) stopBesideAbsent() {
	voters := s.shuffledVoters()
	if voters == nil {
		return
	}
	absent, stopped, behind := voters[0], voters[1], voters[2]
	s.backUp(stopped)
	deaf := s.Drop(func(m sim.Message) bool { return m.To == behind || m.From == behind })
	s.later(s.spread(250*time.Millisecond, 2*time.Second), func() {
		deaf.Release()
		absent.Crash()
		// The third voter may hear the farewell, and still not catch up with the map.
		staysBehind, restarted := s.Chance(0.8), false
		lag := s.Drop(func(m sim.Message) bool {
			return staysBehind && (m.To == behind || m.To == stopped) &&
				((len(m.Raft) > 0 && !restarted) || (m.RaftStatus != nil && m.RaftStatus.Map != nil))
		})
		s.later(s.Between(0, 400*time.Millisecond), stopped.Terminate)
		s.whenDown(stopped, func() {
			if s.Chance(0.7) {
				s.rollBack(stopped)
			}
			s.later(5*time.Millisecond, func() {
				restarted = true
				s.start(stopped)
				s.later(s.Between(0, time.Second), func() {
					lag.Release()
					s.forAWhile(func() { s.start(absent) })
				})
			})
		})
	})
}

// outliveFarewell stops a voter in good order, and lets its next boot go on with one of
// the others, perhaps out of sight of the third. It then strikes those two, and restores
// the copy of the stopped disk. The third must not honour the farewell any more, even
// if the messages that carried it arrive again.
func (s *story) outliveFarewell() {
	voters := s.shuffledVoters()
	if voters == nil {
		return
	}
	ahead, stopped, behind := voters[0], voters[1], voters[2]
	var sent []sim.Message
	tap := s.Drop(func(m sim.Message) bool {
		if m.From == stopped && m.StatusRequest != nil && m.StatusRequest.Farewell != nil {
			sent = append(sent, m)
		}
		return false
	})
	stopped.Terminate()
	s.whenDown(stopped, func() {
		tap.Discard()
		s.backUp(stopped)
		seenUntil := s.Now() + pick(s.Rand, 0, s.spread(time.Millisecond, 300*time.Millisecond))
		cut := s.Drop(func(m sim.Message) bool { return s.Now() >= seenUntil && (m.To == behind || m.From == behind) })
		s.start(stopped)
		s.later(s.spread(500*time.Millisecond, 2*time.Second), func() {
			pick(s.Rand, s.crash, s.pause, s.isolate)(ahead)
			stopped.Crash()
			s.rollBack(stopped)
			if s.Chance(0.5) {
				for _, m := range sent {
					s.Deliver(m)
				}
			}
			s.later(5*time.Millisecond, func() {
				cut.Release()
				s.start(stopped)
			})
		})
	})
}

// vouchTruthfully has an operator look for a wait for a while, and vouch if all that
// the command asks is true: no disk is bad, and every node is either stopped or in touch.
func (s *story) vouchTruthfully() {
	for look := range 10 {
		s.later(time.Duration(look)*300*time.Millisecond, func() {
			running := slices.DeleteFunc(s.Others(), func(n *sim.Node) bool { return !n.Running() })
			waits := func(n *sim.Node) bool { return len(n.Status().VouchableWait) > 0 }
			if !s.harmed && slices.ContainsFunc(running, waits) && inTouch(running) {
				s.vouchForRunningNodes()
			}
		})
	}
}

// inTouch reports whether none of the nodes is paused, or says that it can't reach another of them.
func inTouch(nodes []*sim.Node) bool {
	for _, n := range nodes {
		for _, member := range n.Status().Members {
			listed := slices.ContainsFunc(nodes, func(other *sim.Node) bool { return other.Addr == member.Address })
			if n.Paused() || (listed && !member.Reachable) {
				return false
			}
		}
	}
	return true
}
