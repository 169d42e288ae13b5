package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show limits that the documents state, and that are open bugs all the same.

func TestOneTokenCannotFillTheDisksForAnother(t *testing.T) {
	const busy, quiet = 1, 2
	s := begin(t, sim.Config{})
	s.WaiveLost() // The checkers know nothing of tokens.
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: busy, Name: "busy"}})
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: quiet, Name: "quiet"}})
	for _, n := range s.Nodes {
		n.Volume.Capacity = n.Disk.Size() + 100_000
	}
	var producer uint64
	save := func(token access.TokenID) api.Code {
		producer++
		s.Run(100 * time.Millisecond) // So that it finds the writer that the last append led to.
		return s.DialWithToken(s.Writer(0), token, access.Tenant(token)).Send(write(producer, strings.Repeat(".", 1000))).Wait().Code
	}
	for save(busy) != api.Code_FULL {
		s.expect(producer < 1000, "the busy token was never refused")
	}
	s.Run(5 * time.Second)
	code := save(quiet)
	s.expect(code == api.Code_OK, "another token's first append got %v", code)
}

func TestAWatcherThatResumesFromItsResyncAfterALossGetsNoSecond(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	s.client.Register(billing, "a", time.Hour).Must()
	s.Run(time.Second)
	s.save("lost")
	s.Run(time.Second)
	replaceDisks(s.Nodes[:2]...)
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	s.expectOneResyncInAll()
}

func TestAWatcherThatResumesFromItsResyncAfterALostStateGetsNoSecond(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.client.Register(billing, "a", time.Hour).Must()
	s.untilTrimmed()
	s.WaiveLost()
	s.damageTheCheckpoints()
	s.acceptLoss()
	s.Settle()
	s.expectOneResyncInAll()
}

func (s *story) expectOneResyncInAll() {
	first := s.resume(sim.Service(billing), 1)
	s.Run(5 * time.Second)
	s.expect(first.Resyncs > 0, "the watcher had no resync")
	again := s.resume(sim.Service(billing), first.Cursor())
	s.Run(5 * time.Second)
	s.expect(first.Resyncs+again.Resyncs == 1, "it was told to resync again")
}

// loseTheTimers has the writer replaced halfway through a dead lease's TTL, and loses the message with its timers.
func loseTheTimers(t *testing.T, replace func(writer *sim.Node)) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	dead := &api.Instance{Service: billing, Instance: "dead", TtlMs: uint32(ttl.Milliseconds()), LingerMs: new(uint32(0))} // No absent node holds it.
	s.client.Write(&api.Write{Name: billing, Register: dead}).Must()
	s.Drop(func(m sim.Message) bool { return len(m.VoidsKnown) > 0 }) // Or a follower's note would do instead.
	s.Run(ttl / 2)
	lost := false
	s.Drop(func(m sim.Message) bool {
		first := !lost && len(m.Timers) > 0
		lost = lost || first
		return first
	})
	replace(writer)
	s.Run(ttl / 2)
	s.expect(lost && s.Writer(0) != writer, "no timers were passed on")
	s.expectGoneAfter(2 * time.Second)
}

func TestADeadLeaseGoesOnTimeThoughAFullWritersTimersAreLost(t *testing.T) {
	loseTheTimers(t, (*sim.Node).FillDisk)
}

func TestADeadLeaseGoesOnTimeThoughAStoppingWritersTimersAreLost(t *testing.T) {
	loseTheTimers(t, (*sim.Node).Stop)
}
