//go:build slow

package stories

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// A ledger has the offset at which each instance was registered.
type ledger map[string]record.Offset

func (s *story) registerSome(l ledger) {
	for range 1 + s.Rand.IntN(3) {
		name := fmt.Sprintf("i%03d.", len(l))
		l[name] = record.Offset(s.client.Register(billing, name, time.Hour).Must().Response.Offset)
	}
}

func (s *story) anyNode() *sim.Node { return s.Nodes[s.Rand.IntN(len(s.Nodes))] }

// loseAtRandom loses every checkpoint, every copy of the newest registration, or most voters' disks.
func (s *story) loseAtRandom(l ledger) {
	switch s.Rand.IntN(3) {
	case 0:
		for _, n := range s.Nodes {
			n.Crash()
			n.Disk.DamageCheckpoint(0)
			n.Start()
		}
	case 1:
		epoch := s.Epoch(0)
		s.registerSome(l)
		for _, n := range s.Nodes {
			n.Crash()
			n.Disk.DamageRun(0, epoch, l[fmt.Sprintf("i%03d.", len(l)-1)])
			n.Start()
		}
	default:
		replaceDisks(s.Voters()[:2]...)
		s.Run(2 * time.Second)
		s.recover()
	}
}

// disturbForks does something to the cluster about when each of the next few forks is proposed.
func (s *story) disturbForks(old map[*sim.Node]*memdisk.Image) *sim.Rule {
	left := s.Rand.IntN(4)
	return s.Drop(func(m sim.Message) bool {
		if !forks(m) || left == 0 {
			return false
		}
		left--
		s.After(s.Between(0, time.Millisecond<<s.Rand.IntN(9)), func() {
			switch n := s.anyNode(); s.Rand.IntN(4) {
			case 0:
				m.From.Restart()
			case 1:
				s.Seal(0)
			case 2:
				n.Restart()
			case 3:
				if n.Disk.Serial() == old[n].Serial() && old[n].IntactCheckpoint(0) > n.Disk.IntactCheckpoint(0) {
					restartWithCheckpoint(n, old[n])
				}
			}
		})
		return s.Chance(0.5)
	})
}

// agreedList returns the instances that each replica lists.
func (s *story) agreedList(l ledger) []string {
	s.t.Helper()
	listed := s.client.Discover(billing)
	for _, n := range s.Replicas(0) {
		answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
		for name := range l {
			has := bytes.Contains(bytes.Join(answer.Snapshot, nil), []byte(name))
			s.expect(has == slices.Contains(listed, name), "%v differs on %s from %q: %v", n, name, listed, answer.Code)
		}
	}
	return listed
}

func TestLossesInARowCostOnlyWhatWasAcceptedAndOldDisksCostNothing(t *testing.T) {
	for run := range uint64(6) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, sim.Config{Seed: *seed<<32 + run, Nodes: 3 + int(run%2), Retention: []time.Duration{5 * time.Second, 20 * time.Second, time.Hour}[run%3]})
			s.Weather.Torn = true
			s.WaiveLost()
			l := ledger{}
			for range 3 {
				for range 2 {
					s.registerSome(l)
					s.Run(s.Between(0, 15*time.Second))
				}
				old := map[*sim.Node]*memdisk.Image{}
				for _, n := range s.Nodes {
					old[n] = n.Disk.Clone()
				}
				rule := s.disturbForks(old)
				s.loseAtRandom(l)
				s.acceptUntilServed()
				rule.Discard()
				s.Run(time.Second)
				s.acceptUntilServed()
				listed := s.agreedList(l)
				for name, offset := range l {
					s.expect(slices.Contains(listed, name) || s.Map().Shards[0].LostOrUnsure().Has(offset), "%s at %d is gone, but was not given up", name, offset)
				}

				s.Run(s.Between(0, 10*time.Second))
				if n := s.anyNode(); n.Disk.Serial() == old[n].Serial() {
					n.Crash()
					n.Disk = old[n]
					n.Start()
				}
				for _, n := range s.Nodes {
					if s.Run(s.Between(0, 50*time.Millisecond)); s.Chance(0.7) {
						n.Restart()
					}
				}
				s.Settle()
				s.expectList(s.agreedList(l), listed...)
			}
		})
	}
}
