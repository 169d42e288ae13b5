package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// afterThaw is how long these stories watch a node that has resumed.
const afterThaw = 1500 * time.Millisecond

func staleScan() *api.Request {
	return &api.Request{Scan: &api.Scan{Filter: sim.Stream(orders), MaxStalenessUs: api.Micros(time.Hour)}}
}

// revokeDuringPause has some nodes miss a revocation. They hear only each other afterwards.
func (s *story) revokeDuringPause(frozen ...*sim.Node) {
	for _, n := range frozen {
		n.Pause()
	}
	s.Isolate(frozen...)
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, frozen...)
	s.Run(2 * time.Second)
	for _, n := range frozen {
		n.Resume()
	}
}

func TestReplicasThatThawTogetherDoNotVouchForEachOthersTokens(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, follower, _ := s.cast()
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	s.revokeDuringPause(writer, follower)
	s.Run(afterThaw / 2)
	for _, r := range []*api.Request{staleScan(), write(1, "stolen"), {Admin: &api.Admin{Status: true}}} {
		s.expectCode(thief.Send(r), api.Code_RETRY)
	}
	s.expectCode(s.Dial(writer).Send(staleScan()), api.Code_OK)
}

func TestAWatchOfARevokedTokenGetsNothingMoreFromANodeThatThaws(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, frozen, _ := s.cast()
	thief := s.DialWithToken(frozen, liveAdmin, liveAdmin)
	watch := thief.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1}})
	id := watch.Wait().Id
	s.save("first", "second")
	s.Run(time.Second)
	s.revokeDuringPause(frozen)
	seen := len(watch.Answers)
	thief.Credit(id, 1<<20)
	s.Run(afterThaw / 2)
	s.expect(len(watch.Answers) == seen, "the revoked token got %v", watch.Answers[seen:])
}

func tokenAnswers(m sim.Message) bool { return m.TokenAnswer != nil }

func TestAnswersFromBeforeAPauseDoNotVouchForAToken(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, frozen, _ := s.cast()
	thief := s.DialWithToken(frozen, liveAdmin, liveAdmin)
	answers := s.overhear(all(to(frozen), tokenAnswers))
	frozen.Pause()
	s.Run(2 * time.Second)
	frozen.Resume()
	s.Run(time.Second)
	earlier := slices.Clone(*answers)
	s.revokeDuringPause(frozen)
	s.Run(2 * timing.Tick)
	s.deliver(earlier, tokenAnswers)
	s.Run(2 * timing.Tick)
	s.expectCode(thief.Send(staleScan()), api.Code_RETRY)
}

func TestANodeThatThawsTakesGoodTokensAgain(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	_, frozen, _ := s.cast()
	s.save("earlier")
	s.Run(time.Second)
	frozen.Pause()
	s.Run(timing.TokenTrust)
	frozen.Resume()
	s.Run(5 * timing.Tick)
	conn := s.DialWithToken(frozen, liveAdmin, liveAdmin)
	s.expectCode(conn.Send(askStatus()), api.Code_OK)
	s.expectList(payloads(conn.Send(staleScan()).Wait().Entries), "earlier")
}

func TestANodeThatThawsWithoutVotersShowsGoodTokensAShardThatWorks(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, frozen, _ := s.cast()
	s.save("earlier")
	s.Isolate(s.Voters()[:2]...)
	s.Run(time.Second)
	frozen.Pause()
	s.Run(timing.TokenTrust)
	frozen.Resume()
	s.Run(afterThaw + 2*timing.Tick)
	s.expectList(payloads(s.DialWithToken(frozen, liveAdmin, liveAdmin).Send(staleScan()).Wait().Entries), "earlier")
}

func TestALeaseOutlivesTheWaitOfAWriterThatThawsWithoutVoters(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.WaiveLost() // The checker knows no token's producers.
	writer, _, _ := s.cast()
	holder := s.DialWithToken(writer, liveAdmin, liveAdmin)
	for _, n := range s.Voters()[:2] { // With half of the nodes down, expiry would be held anyway.
		n.Crash()
	}
	s.Run(time.Second)
	in := &api.Instance{Service: billing, Instance: "a", TtlMs: 1000}
	registration := write(1, "")
	registration.Write.Name, registration.Write.Events, registration.Write.Register = billing, nil, in
	s.expectCode(holder.Send(registration), api.Code_OK)
	writer.Pause()
	s.Run(5 * time.Second)
	writer.Resume()
	s.Run(afterThaw + time.Second)
	lookup := holder.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(lookup.Code == api.Code_OK && len(lookup.Snapshot) == 1, "the holder had no time to renew: %v", lookup)
}

// A lease gets one grace between two renewals, and each pause begins another wait.
func TestALeaseOutlivesTheWaitsOfAWriterThatIsPausedAgainAndAgain(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.WaiveLost() // The checker knows no token's producers.
	writer, _, _ := s.cast()
	holder := s.DialWithToken(writer, liveAdmin, liveAdmin)
	for _, n := range s.Voters()[:2] {
		n.Crash()
	}
	s.Run(10 * time.Second)
	registration := write(1, "")
	registration.Write.Name, registration.Write.Events = billing, nil
	registration.Write.Register = &api.Instance{Service: billing, Instance: "a", TtlMs: 1000}
	incarnation := holder.Send(registration).Wait().Offset + 1
	renew := func() *sim.Call {
		return holder.Send(&api.Request{Renew: &api.Renew{Service: billing, Instance: "a", Incarnation: incarnation}})
	}
	s.expectCode(renew(), api.Code_OK)
	for range 10 {
		writer.Pause()
		s.Run(timing.TokenTrust)
		writer.Resume()
		for range 4 {
			renew()
			s.Run(afterThaw / 5)
		}
	}
	s.Run(afterThaw / 2)
	s.expectCode(renew(), api.Code_OK)
}

// The gateway's guard turns its caller away during each wait, so no renewal is sent then.
func TestALeaseOutlivesTheWaitsOfAGatewayThatIsPausedAgainAndAgain(t *testing.T) {
	for _, pause := range []time.Duration{timing.TokenTrust, 3 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			s := beginApart(t, sim.Config{}).withAdmins()
			_, gateway, _ := s.cast()
			for _, n := range s.Voters()[:2] {
				n.Crash()
			}
			s.Run(10 * time.Second)
			holder := s.NewGatewayOf(gateway)
			registration := holder.Register(billing, "a", time.Second).Must()
			for range 10 {
				gateway.Pause()
				s.Run(pause)
				gateway.Resume()
				s.Run(afterThaw - timing.Sweep)
			}
			s.Run(2 * timing.Sweep)
			holder.Renew(registration).Must()
		})
	}
}

// A renewal waits in the node through its pause, and nobody sends it again. The dead lease was last heard long after that began.
func TestANodeThatThawsHoldsNoLeaseThatWasHeardWithoutIt(t *testing.T) {
	const ttl = 10 * time.Second
	for name, start := range map[string]func(*testing.T, sim.Config) *story{"no tokens": begin, "tokens": beginWithAdmins} {
		t.Run(name, func(t *testing.T) {
			s := start(t, sim.Config{Nodes: 5})
			frozen := s.Others(s.Replicas(0)...)[0]
			conn := s.Dial(frozen)
			renew := func() *sim.Call {
				return conn.Send(forwarded(&api.Request{Renew: &api.Renew{Service: billing, Instance: "other", Incarnation: 1}}, s.Writer(0)))
			}
			renew().Wait()
			frozen.Pause()
			renew()
			s.Run(5 * time.Second)
			s.client.Register(billing, "dead", ttl).Must()
			s.Run(ttl/2 - time.Second/2)
			frozen.Resume()
			s.Run(ttl/2 + time.Second)
			s.expectList(s.client.Discover(billing))
		})
	}
}

func TestALongWaitAfterAThawDelaysNoMark(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, frozen, _ := s.cast()
	frozen.Pause()
	s.Run(longAfter + 2*ttl)
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl * 5 / 8)
	s.Drop(all(to(frozen), tokenAnswers))
	frozen.Resume()
	s.Run(ttl*3/8 + time.Second)
	s.expectLapsed()
}

// The node runs long enough to be heard, and too briefly to open a new channel for its holder's renewals.
func TestALeaseOutlivesAForwarderThatRunsOnlyForMoments(t *testing.T) {
	for pause, run := range map[time.Duration]time.Duration{1100 * time.Millisecond: 100 * time.Microsecond, 3 * time.Second: 250 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			forwarder := s.Others(s.Replicas(0)...)[0]
			gateway := s.NewGatewayOf(forwarder)
			s.KeepThrough([]*sim.Client{gateway}, gateway.Register(billing, "a", time.Second).Must())
			for began := s.Now(); s.Now()-began < time.Minute; s.Run(run) {
				forwarder.Pause()
				s.Run(pause)
				forwarder.Resume()
			}
			s.expectNoExpiry()
		})
	}
}

// A renewal gets through between the two pauses, so the lease did not fall silent with the first.
func TestALeaseOutlivesAForwarderThatIsPausedAgainJustAfterItsWait(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	forwarder := s.Others(s.Replicas(0)...)[0]
	machines := s.machines(1, time.Second, 0)
	machines[0].Cut(s.Others(forwarder)...)
	s.Run(3 * time.Second)
	forwarder.Pause()
	s.Run(1150 * time.Millisecond)
	forwarder.Resume()
	s.Run(200 * time.Millisecond)
	forwarder.Pause()
	s.cutMachines(machines, 5*time.Second)
	s.expectNoExpiry()
}
