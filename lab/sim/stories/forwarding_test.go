package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func inLane(lane peer.Lane) match { return func(m sim.Message) bool { return m.Lane == lane } }

func forwardsMessages(m sim.Message) bool {
	for _, b := range m.Batches {
		if len(b.Messages) > 0 {
			return true
		}
	}
	return false
}

func forwarded(r *api.Request, to *sim.Node) *api.Request {
	r.To = to.Addr
	return r
}

func watchOrders() *api.Request {
	return &api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1 << 30}}
}

func TestAClientOfOneNodeKeepsAllItsWorkThroughAFailover(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	client := s.NewClientOf(forwarder)
	watch := client.Watch(sim.Stream(orders))
	client.Keep(client.Register(billing, "a", 2*time.Second).Must())
	client.Append(orders, "before").Must()

	writer.Crash()
	crashed := s.Now()
	client.Append(orders, "after").Must()
	atMost(s, "wait", s.Now()-crashed, 400*time.Millisecond)
	s.Run(10 * time.Second)
	s.expectList(watch.Events(), "before", "after")
	s.expectList(client.Discover(billing), "a")
	s.end("before", "after")
}

func TestAGatewayWaitsNoLongerForAFailoverThanAClientOfEveryNode(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	// In about a third of all failovers, a gateway that was told late would lose nothing by it.
	for range 8 {
		writer := s.Writer(0)
		s.compareGatewaysInAFailover(writer)
		writer.Start()
		s.AwaitCleanStatus()
	}
}

func (s *story) compareGatewaysInAFailover(writer *sim.Node) {
	s.t.Helper()
	var gateways []*sim.Client
	for _, n := range s.Others(writer) {
		gateways = append(gateways, s.NewGatewayOf(n))
	}
	writer.Crash()
	var appends []*sim.Op
	for _, gateway := range gateways {
		appends = append(appends, gateway.Append(orders, gateway.Unique()))
	}
	s.save(s.client.Unique())
	saved := s.Now()
	for _, op := range appends {
		op.Must()
	}
	atMost(s, "gateways' further wait", s.Now()-saved, timing.OthersPushAfter/4)
}

func TestAClientOfOneNodeKeepsAllItsWorkWhenThatIsCutOffFromTheWriter(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	writer := s.Writer(0)
	for _, forwarder := range s.Nodes {
		if forwarder == writer {
			continue
		}
		client := s.NewClientOf(forwarder)
		watch := client.Watch(sim.Stream(orders))
		lease := client.Keep(client.Register(billing, "a", 10*time.Second).Must())
		s.Cut(forwarder, s.Writer(0))
		client.Append(orders, forwarder.Addr).Must()
		s.Run(20 * time.Second)
		s.expectList(watch.Events(), forwarder.Addr)
		s.expectList(client.Discover(billing), "a")
		lease.Abandon()
		s.Heal()
		s.Settle()
	}
}

// Empty batches get through, so each channel finds its gap and breaks before it is ever in doubt.
func TestALeaseOutlivesChannelsThatKeepBreaking(t *testing.T) {
	for _, ttl := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second} {
		t.Run(ttl.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4})
			writer, holder := s.Writer(0), s.NewClient()
			holder.Cut(writer)
			holder.Keep(holder.Register(billing, "a", ttl).Must())
			s.Run(3 * time.Second)

			lost := s.Drop(all(to(writer), forwardsMessages))
			s.Run(2*ttl + 3*time.Second)
			lost.Discard()
			s.Run(ttl + 3*time.Second)
			s.expectList(s.client.Discover(billing), "a")
		})
	}
}

// Such a report would have the node hold leases once it writes again.
func TestANodeThatRestartsIsNotToldThatRenewalsAreStuck(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	in := s.client.Register(billing, "a", time.Minute).Must()
	conn, renew := s.Dial(forwarder), &api.Renew{Service: billing, Instance: "a", Incarnation: in.Response.Offset + 1}
	s.expectCode(conn.Send(forwarded(&api.Request{Renew: renew}, writer)), api.Code_OK)
	reports := s.overhear(func(m sim.Message) bool { return m.RenewalsStuck })

	writer.Terminate()
	s.until(func() bool { return !writer.Running() })
	for range 3 {
		s.expectCode(conn.Send(forwarded(&api.Request{Renew: renew}, writer)), api.Code_UNREACHABLE)
		s.Run(20 * time.Millisecond)
	}
	writer.Start()
	s.Run(time.Second)
	s.expect(len(*reports) == 0, "renewals were reported as stuck %d times", len(*reports))
}

func TestAForwarderThatLosesItsLinkAnswersUnknown(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	conn := s.Dial(forwarder)
	s.expectCode(conn.Send(forwarded(write(1, "first"), writer)), api.Code_OK)
	s.Drop(all(to(forwarder), inLane(peer.ForwardedWrites)))
	s.expectCode(conn.Send(forwarded(write(2, "unanswered"), writer)), api.Code_UNREACHABLE)
	s.end("first", "unanswered")
}

// The attempt was answered MOVED, so its client may have been told that it was refused.
func TestAForwardedRequestIsNotServedAgainWhenItsEnvelopesAreRepeated(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * timing.UnusedStream} {
		t.Run(after.String(), func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer, forwarder, target := s.cast()
			sent := s.overhear(all(to(target), inLane(peer.ForwardedWrites)))
			conn := s.Dial(forwarder)
			s.expectCode(conn.Send(forwarded(write(1, "refused"), target)), api.Code_MOVED)
			s.Run(after)

			answers := s.overhear(all(to(forwarder), forwardsMessages))
			for _, m := range *sent {
				s.Deliver(m)
				s.Run(time.Millisecond)
			}
			s.Run(time.Second)
			s.expect(len(*answers) == 0, "%v answered again, and would have stored it in %v's place", target, writer)
			s.end()
		})
	}
}

func TestAForwardedWatchEndsInsteadOfSkippingWhatWasLost(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	watch := s.NewClientOf(forwarder).Watch(sim.Stream(orders))
	lost := s.Drop(all(from(writer), inLane(peer.ForwardedReads), forwardsMessages))
	s.save("lost")
	lost.Wait()
	lost.Release()
	s.save("next")
	s.until(watch.Current)
	s.expectList(watch.Events(), "lost", "next")
}

// The checker fails the story if the mark that was held claims to be current.
func TestAProgressMarkIsAsStaleAsItsWayWasLong(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	watch := s.Dial(forwarder).Send(forwarded(watchOrders(), writer))
	watch.Wait()
	mark := s.Hold(all(from(writer), inLane(peer.ForwardedReads), forwardsMessages))
	mark.Wait()
	rest := s.Hold(all(from(writer), inLane(peer.ForwardedReads)))
	s.save("since the mark")
	s.Run(timing.ChannelSilence / 2)
	mark.Release()
	rest.Release()
	s.until(func() bool { return len(watch.Answers) > 1 })
	s.expect(watch.Answers[1].StalenessUs > uint64(timing.ChannelSilence/2/time.Microsecond), "the mark is %v", watch.Answers[1])
}

func TestRenewalsAreNotForwardedBehindWritesOrReads(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	client := s.NewClientOf(forwarder)
	registration := client.Register(billing, "a", time.Minute).Must()
	s.Hold(inLane(peer.ForwardedWrites))
	s.Hold(inLane(peer.ForwardedReads))
	client.Append(orders, "held")
	client.Lookup(0, sim.Service(billing), 0)
	began := s.Now()
	client.Renew(registration).Must()
	atMost(s, "renewal's wait", s.Now()-began, 20*time.Millisecond)
}

func TestAStalledWatcherOfAForwarderHoldsUpNoOther(t *testing.T) {
	const events, eventBytes = 200, 64 << 10
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	stalled := s.Dial(forwarder)
	unread := stalled.Send(forwarded(watchOrders(), writer))
	unread.Wait()
	stalled.Stall()
	watch := s.NewClientOf(forwarder).Watch(sim.Stream(orders))

	sent := s.overhear(all(from(writer), inLane(peer.ForwardedReads)))
	for range events {
		s.save(s.client.Unique() + strings.Repeat(".", eventBytes))
	}
	s.until(watch.Current)
	total := 0
	for _, m := range *sent {
		total += m.Weight()
	}
	s.expect(total < events*eventBytes*3/2, "%d bytes were forwarded, so the stalled watcher's were not held back", total)

	stalled.Resume()
	s.until(func() bool { return unread.Answers[len(unread.Answers)-1].Next >= events })
}

func TestATargetStopsServingATokenThatItsForwarderStillTakes(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: 1, Name: "reader"}})
	conn := s.DialWithToken(forwarder, 1, 1)
	watch := conn.Send(forwarded(watchOrders(), writer))
	s.expectCode(watch, api.Code_OK)

	s.ChangeTokens(access.Change{Revoke: 1})
	s.save("secret")
	s.Run(time.Second)
	for _, answer := range watch.Answers {
		s.expect(len(answer.Entries) == 0, "the watch got %v", answer)
	}
	s.expectCode(conn.Send(forwarded(write(1, "denied"), writer)), api.Code_DENIED)
	s.end("secret")
}

func TestForwardingLeavesNothingBehind(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	s.save("connected")
	sessions := writer.Status().Sessions
	client := s.NewClientOf(forwarder)
	client.Watch(sim.Stream(orders)).Cancel()
	client.Append(orders, "forwarded").Must()
	s.Run(timing.UnusedStream + time.Second)

	sent := s.overhear(func(m sim.Message) bool { return len(m.Batches) > 0 })
	s.Run(time.Second)
	s.expect(len(*sent) == 0 && writer.Status().Sessions == sessions, "%d batches were sent, and the writer has %d sessions", len(*sent), writer.Status().Sessions)
}

// A forwarder stops charging for a scan when its client hangs up, but the disk goes on with it.
func TestATargetBoundsTheForwardedScansThatWaitForItsDisk(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("old")
	s.Run(2 * timing.KeepInMemory)
	writer, forwarder, _ := s.cast()
	writer.SlowDisk(time.Second)
	conn := s.Dial(forwarder)
	var last *sim.Call
	for range 600 {
		last = conn.Send(forwarded(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}, writer))
	}
	s.expectCode(last, api.Code_BUSY)
}
