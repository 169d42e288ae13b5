package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a writer crashes, and its followers have a note of its silent leases.

const longTTL = 30 * time.Second

func (s *story) registerLong(name string, lingerMs *uint32) *sim.Op {
	in := &api.Instance{Service: billing, Instance: name, TtlMs: uint32(longTTL.Milliseconds()), LingerMs: lingerMs}
	return s.client.Write(&api.Write{Name: billing, Register: in}).Must()
}

func TestCrashesInARowDoNotAddUpForADeadLease(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Keep(s.registerLong("live", new(uint32(0))))
	s.registerLong("no-linger", nil)
	s.registerLong("linger-of-0", new(uint32(0)))
	for _, wait := range []time.Duration{17 * time.Second, 6 * time.Second, 5 * time.Second} {
		s.Run(wait)
		crashed := s.Writer(0)
		crashed.Crash()
		s.After(time.Second, crashed.Start)
	}
	s.Run(longTTL - 28*time.Second + 2*promptly)
	s.expectList(s.client.Offered(billing), "live")
}

// The checkers fail a lease that goes within a TTL of an acknowledged renewal.
func TestANoteIsVoidOnceEitherFollowerHasConfirmedARenewal(t *testing.T) {
	for deaf := range 2 {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(deaf, "/", restarts), func(t *testing.T) {
				s := begin(t, sim.Config{})
				registration := s.registerLong("a", new(uint32(0)))
				s.Run(longTTL - 5*time.Second)
				writer, followers := s.Writer(0), s.Replicas(0)[1:]
				s.Drop(all(to(followers[deaf]), func(m sim.Message) bool { return len(m.Voided) > 0 }))
				s.client.Renew(registration).Must()
				writer.Crash()
				if restarts { // It forgets what it has confirmed.
					followers[1-deaf].Restart()
				}
				s.After(time.Second, writer.Start)
				took := s.untilGone(billing)
				s.expect(took > longTTL, "it lived %v after its renewal", took)
			})
		}
	}
}

func TestAVoidNoteIsReplacedAndItsCountIsNotSentForEver(t *testing.T) {
	s := begin(t, sim.Config{})
	slow := s.registerLong("slow", new(uint32(0)))
	s.registerLong("dead", new(uint32(0)))
	s.Run(20 * time.Second)
	s.client.Renew(slow).Must()
	s.Run(time.Second)
	counts := s.overhear(func(m sim.Message) bool { return len(m.Voided) > 0 })
	s.Run(4 * time.Second)
	s.expect(len(*counts) == 0, "the count was sent %d more times", len(*counts))
	s.Writer(0).Crash()
	s.Run(5*time.Second + promptly)
	s.expectList(s.client.Discover(billing), "slow")
}
