package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories leases are held for an absent node, and nobody else pays for that.

func beginBesideADeadNode(t *testing.T, tuning node.Tuning) *story {
	s := newStory(t, sim.Config{Nodes: 5, Tuning: tuning})
	s.Others(s.Replicas(0)...)[0].Crash()
	s.Run(time.Second)
	return s
}

// keepSpread starts holders whose renewals are spread evenly in time.
func (s *story) keepSpread(n int) (names []string, leases []*sim.Lease) {
	for i := range n {
		names = append(names, fmt.Sprintf("i%02d", i))
		leases = append(leases, s.client.Keep(s.client.Register(billing, names[i], ttl).Must()))
		s.Run(ttl / 3 / time.Duration(n))
	}
	s.Run(ttl)
	return names, leases
}

func TestInstancesThatDieOneByOneAreNotOfferedWhileTheyAreHeld(t *testing.T) {
	for _, gap := range []time.Duration{ttl / 4, 2 * ttl} {
		s := beginBesideADeadNode(t, node.Tuning{})
		names, leases := s.keepSpread(12)
		for _, lease := range leases[:10] {
			lease.Abandon()
			s.Run(gap)
		}
		s.Run(ttl + 2*time.Second)
		s.expectList(s.unheardIn(billing), names[:10]...)
		s.expectList(s.client.Offered(billing), names[10:]...)
	}
}

func TestTheDeadOfSteadyChurnAreNotOfferedOnceItEnds(t *testing.T) {
	s := beginBesideADeadNode(t, node.Tuning{})
	s.client.Keep(s.client.Register(billing, "live", ttl).Must())
	for i := range 90 {
		s.client.Register(billing, fmt.Sprint(i), ttl).Must()
		s.Run(ttl / 30)
	}
	s.Run(ttl + 2*time.Second)
	s.expect(len(s.unheardIn(billing)) == 90, "not all of the dead are held")
	s.expectList(s.client.Offered(billing), "live")
}

func TestAServiceThatShrinksIsNotRefilledWithItsDead(t *testing.T) {
	s := beginBesideADeadNode(t, node.Tuning{})
	names, leases := s.keepSpread(10)
	for _, lease := range leases[:3] {
		lease.Abandon()
	}
	s.Run(time.Second)
	for _, lease := range leases[3:9] {
		lease.Abandon()
		s.client.Deregister(lease.Registration).Must()
	}
	s.Run(ttl + 2*time.Second)
	s.expectList(s.client.Offered(billing), names[9])
}

func TestInstancesThatFallSilentTogetherRefillTheList(t *testing.T) {
	for silent, offered := range map[int]int{6: 6, 7: 7, 11: 11, 12: 12} {
		s := beginBesideADeadNode(t, node.Tuning{})
		_, leases := s.keepSpread(12)
		for _, lease := range leases[:silent] {
			lease.Abandon()
		}
		s.Run(ttl + 2*time.Second)
		s.expect(len(s.client.Offered(billing)) == offered, "with %d silent, %v are offered", silent, s.client.Offered(billing))
	}
}

func TestInstancesWithDifferentTTLsThatFallSilentTogetherRefillTheList(t *testing.T) {
	s := beginBesideADeadNode(t, node.Tuning{})
	var leases []*sim.Lease
	for i := range 8 {
		leases = append(leases, s.client.Keep(s.client.Register(billing, fmt.Sprint(i), ttl*time.Duration(1+i%2*5)).Must()))
	}
	s.Run(7*ttl + ttl/2)
	for _, lease := range leases {
		lease.Abandon()
	}
	s.Run(7 * ttl)
	s.expect(len(s.client.Offered(billing)) == 8, "only %v are offered", s.client.Offered(billing))
}

func TestHeldLeasesGiveWayWhenRoomIsShort(t *testing.T) {
	const each, fit = 8 << 10, 16
	register := func(s *story, name string, lingerMs *uint32) *sim.Op {
		in := &api.Instance{Service: billing, Instance: name, TtlMs: uint32(ttl.Milliseconds()), LingerMs: lingerMs}
		in.Meta = map[string]string{"m": strings.Repeat("x", each)}
		return s.client.Write(&api.Write{Name: billing, Register: in})
	}
	for name, write := range map[string]func(s *story, name string) *sim.Op{
		"registrations": func(s *story, name string) *sim.Op { return register(s, name, nil) },
		"values": func(s *story, _ string) *sim.Op {
			return s.client.Write(&api.Write{Name: s.client.Unique(), Cursor: make([]byte, each), Revision: new(uint64(0))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginBesideADeadNode(t, node.Tuning{MaxStateBytes: fit * (each + api.StateEntryBytes + 100)})
			register(s, "a-lingering-one", new(uint32(time.Hour.Milliseconds()))).Must()
			s.client.Keep(register(s, "live", nil).Must())
			var dead []string
			for i := range fit - 2 {
				dead = append(dead, fmt.Sprintf("dead-%02d", i))
				register(s, dead[i], nil).Must()
				s.Run(150 * time.Millisecond)
			}
			s.expectError(write(s, "early"), clientcore.ErrStateFull)
			s.Run(ttl + time.Second)

			for i := range dead {
				s.expectList(s.unheardIn(billing), slices.Concat([]string{"a-lingering-one"}, dead[i:])...)
				write(s, fmt.Sprint("new-", i)).Must()
				s.Run(20 * time.Millisecond)
			}
			s.expectError(write(s, "extra"), clientcore.ErrStateFull)
			s.expect(s.countExpiries() == len(dead), "%d leases expired", s.countExpiries())
		})
	}
}

// Timers may fill only half of a shard, but the other half is still there.
func TestATimerEndsNoHeldLeaseWhileTheShardHasRoom(t *testing.T) {
	const each, fit = 8 << 10, 16
	s := beginBesideADeadNode(t, node.Tuning{MaxStateBytes: fit * (each + api.StateEntryBytes + 100)})
	for i := range fit * 3 / 4 {
		in := &api.Instance{Service: billing, Instance: fmt.Sprint(i), TtlMs: uint32(ttl.Milliseconds()), Meta: map[string]string{"m": strings.Repeat("x", each)}}
		s.client.Write(&api.Write{Name: billing, Register: in}).Must()
	}
	s.Run(ttl + time.Second)
	s.setTimer(time.Hour, orders, "t").Must()
	s.Run(time.Second)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
}

func TestAnOutageRefillsTheListThoughItsWriterFailsMeanwhile(t *testing.T) {
	const long = 6 * time.Second
	for after := time.Second; after < long; after += time.Second / 2 {
		for name, fail := range map[string]func(*story, *sim.Node){
			"crash":  func(_ *story, n *sim.Node) { n.Crash() },
			"freeze": func(s *story, n *sim.Node) { n.Pause(); s.Run(600 * time.Millisecond); n.Resume() },
		} {
			s := newStory(t, sim.Config{})
			var leases []*sim.Lease
			for i := range 10 {
				in := &api.Instance{Service: billing, Instance: fmt.Sprint(i), TtlMs: uint32(long.Milliseconds()), LingerMs: new(uint32(120_000))}
				holder := s.NewClient() // One client would renew them all together.
				leases = append(leases, holder.Keep(holder.Write(&api.Write{Name: billing, Register: in}).Must()))
				s.Run(long / 30)
			}
			s.Run(long)
			for _, lease := range leases[:8] {
				lease.Abandon()
			}
			s.Run(after)
			fail(s, s.Writer(0))
			s.Run(2 * long)
			if offered := s.client.Offered(billing); len(offered) != 8 {
				t.Errorf("with a %s after %v, %v are offered", name, after, offered)
			}
		}
	}
}
