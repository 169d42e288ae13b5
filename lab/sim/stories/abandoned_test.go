package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// The first call has no idempotency key, and its node has passed it on when the caller gives up.
func TestARegistrationThatWasGivenUpDoesNotReplaceItsRetry(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "connected").Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Timeout = 100 * time.Millisecond
	gateway.Register(billing, "a", time.Minute).Wait()
	retry := s.client.Register(billing, "a", time.Minute).Must()
	delayed.Release()
	s.Run(time.Second)
	s.client.Renew(retry).Must()
}

// A partition has hidden from the first node that its caller has gone, so only what the call says that it
// replaces tells it from a new process's.
func TestARegistrationWhoseCallerLeftUnseenDoesNotReplaceItsRetry(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "connected").Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Write(&api.Write{Name: billing, Register: &api.Instance{Service: billing, Instance: "a", TtlMs: 60_000}, Replaces: new(uint64)})
	s.Run(100 * time.Millisecond)
	retry := s.client.Register(billing, "a", time.Minute).Must()
	delayed.Release()
	s.Run(time.Second)
	s.client.Renew(retry).Must()
}

// The first node has passed the update on when its caller gives up.
func TestAnUpdateThatWasGivenUpDoesNotUndoALaterOne(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	registration := gateway.Register(billing, "a", time.Minute).Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Timeout = 100 * time.Millisecond
	gateway.Update(registration).Wait()
	later := s.client.Update(registration).Must()
	delayed.Release()
	s.Run(time.Second)
	changes := s.client.ReadAll(0, &api.Filter{Kind: api.Filter_SHARD})
	s.expect(changes[len(changes)-1].Offset == later.Response.Offset, "the update that was given up came after the later one")
}

func TestASavedCursorThatWasGivenUpDoesNotUndoALaterOne(t *testing.T) {
	for name, others := range map[string]int{"at once": 0, "when the writer has forgotten the name": 2100} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, forwarder, _ := s.cast()
			gateway := s.NewGatewayOf(forwarder)
			gateway.Append(orders, "connected").Must()
			save := func(c *sim.Client, name, cursor string) *sim.Op {
				return c.Write(&api.Write{Name: name, Cursor: []byte(cursor)})
			}

			delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
			gateway.Timeout = 100 * time.Millisecond
			save(gateway, "reader", "old").Wait()
			later := save(s.client, "reader", "new")
			for i := range others {
				later = save(s.client, fmt.Sprint("other", i), "new")
			}
			later.Must()
			delayed.Release()
			s.Run(time.Second)
			s.expect(s.lastChange() == record.Offset(later.Response.Offset), "the cursor that was given up came after the later one")
		})
	}
}

// Over gRPC and HTTP a save may name no revision, and its node can't tell that its caller has gone.
func TestASavedCursorWhoseCallerLeftUnseenDoesNotUndoALaterOne(t *testing.T) {
	for name, late := range map[string][]byte{"an earlier place": sim.CursorAt(0, 5), "a deletion": {}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, forwarder, other := s.cast()
			gateway := s.NewGatewayOf(forwarder)
			gateway.Append(orders, "connected").Must()

			delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
			abandoned := gateway.Write(&api.Write{Name: "reader", Cursor: late})
			later := s.NewGatewayOf(other).Write(&api.Write{Name: "reader", Cursor: sim.CursorAt(0, 6)}).Must()
			delayed.Release()
			s.expectError(abandoned, clientcore.ErrRefused, clientcore.ErrConflict)
			s.expect(s.lastChange() == record.Offset(later.Response.Offset), "the cursor that was given up came after the later one")
		})
	}
}

// The Go client's write is on its way, through a node that forwards it, when its caller gives up.
func TestAWriteThatTheGoClientGaveUpDoesNotUndoALaterOne(t *testing.T) {
	save := func(cursor []byte) *api.Write { return &api.Write{Name: "reader", Cursor: cursor} }
	for name, writes := range map[string]func(s *story, registration *sim.Op) (late *api.Write, later []*api.Write){
		"an update": func(s *story, registration *sim.Op) (*api.Write, []*api.Write) {
			return s.client.NewUpdate(registration), []*api.Write{s.client.NewUpdate(registration)}
		},
		"a cursor that is moved back": func(*story, *sim.Op) (*api.Write, []*api.Write) {
			return save(sim.CursorAt(0, 9)), []*api.Write{save(sim.CursorAt(0, 1))}
		},
		"a cursor that is deleted": func(*story, *sim.Op) (*api.Write, []*api.Write) {
			return save(sim.CursorAt(0, 9)), []*api.Write{save([]byte{})}
		},
		"a cursor whose deletion is forgotten": func(*story, *sim.Op) (*api.Write, []*api.Write) {
			later := []*api.Write{save([]byte{})}
			for i := range 2100 {
				later = append(later, &api.Write{Name: fmt.Sprint("other", i), Cursor: []byte{}})
			}
			return save(sim.CursorAt(0, 9)), later
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, forwarder, _ := s.cast()
			first := s.NewClientOf(forwarder)
			late, later := writes(s, first.Register(billing, "a", time.Minute).Must())

			delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
			first.Timeout = 100 * time.Millisecond
			first.Write(late).Wait()
			var last *sim.Op
			for _, w := range later {
				last = s.client.Write(w)
			}
			last.Must()
			delayed.Release()
			s.Run(time.Second)
			s.expectReached(coverage.Overtaken)
			s.expect(s.lastChange() == record.Offset(last.Response.Offset), "the write that was given up came after the later one")
		})
	}
}

// lastChange returns the offset of the first shard's last committed record that is not a refusal.
func (s *story) lastChange() record.Offset {
	log := slices.DeleteFunc(s.Log(0), func(e record.Entry) bool { return e.Record.Kind() == record.Refused })
	return log[len(log)-1].Offset
}

// The same writer goes on in a new epoch, which has dropped the last save.
func TestASaveThatWasDroppedOvertakesNobody(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	s.save("first")
	epoch, tail := s.Epoch(0), s.tail(writer, s.Epoch(0))
	held := s.Hold(all(from(writer), records))
	save := write(1, "")
	save.Write.Name, save.Write.Events, save.Write.Cursor = "reader", nil, []byte("dropped")
	s.Dial(writer).Send(save)
	s.until(func() bool { return s.tail(writer, epoch) > tail })
	held.Discard()
	dropped := s.Drop(all(from(writer), records))
	open := s.Map().Shards[0].Open()
	// Either follower might have proposed this, having sealed the other.
	closing := shardmap.Command{Closes: []shardmap.Close{{Epoch: epoch, End: tail, Replicas: open.Replicas}}}
	follower := s.NodeOf(open.Replicas[1].Node)
	sender := peer.Sender{Cluster: s.Map().Cluster, Node: follower.ID(), Boot: open.Replicas[1].Boot, Addr: follower.Addr}
	s.Deliver(sim.Message{From: follower, To: s.Leader(), Lane: peer.Control, Envelope: &peer.Envelope{From: sender, MetaMessages: peer.MetaMessages{Proposals: []peer.Proposal{{Command: closing}}}}})
	s.untilClosed(epoch)
	dropped.Release()
	s.client.Write(&api.Write{Name: "reader", Cursor: []byte("kept")}).Must()
}

func TestASavedCursorIsNotOvertakenForEver(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	save := func(c *sim.Client) *sim.Op { return c.Write(&api.Write{Name: "reader", Cursor: []byte("here")}) }
	save(s.client).Must()
	rare := save(s.NewGatewayOf(forwarder))
	for began := s.Now(); !rare.Done; s.Run(time.Millisecond) {
		s.expect(s.Now()-began < time.Second, "it has waited a second")
		save(s.client)
	}
	rare.Must()
}

// A partition has hidden from the first node that its caller has gone, so the call looks like a new one.
func TestAnUpdateWhoseCallerLeftUnseenDoesNotUndoALaterOne(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	registration := gateway.Register(billing, "a", time.Minute).Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Update(registration)
	s.Run(100 * time.Millisecond)
	later := s.client.Update(registration).Must()
	delayed.Release()
	s.Run(time.Second)
	s.expect(s.lastChange() == record.Offset(later.Response.Offset), "the update that was given up came after the later one")
}

// The new process has not heard of the name's holder, and its first attempt is lost with the writer.
func TestANewProcessTakesALiveNameThroughAFailover(t *testing.T) {
	s := begin(t, sim.Config{})
	successor := s.NewClient()
	successor.Append(orders, "connected").Must()
	old := s.client.Register(billing, "a", time.Minute).Must()

	writer := s.Writer(0)
	writer.Pause()
	registration := successor.Register(billing, "a", time.Minute)
	s.Run(10 * time.Millisecond)
	writer.Crash()
	successor.Renew(registration.Must()).Must()
	s.expect(s.client.Renew(old).Wait().Err != nil, "the old holder still has the name")
}

// The gateway's later writes to the shard wait for the registration.
func TestARegistrationIsNotOvertakenForEver(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	s.client.Register(billing, "a", time.Minute).Must()

	registration, later := gateway.Register(billing, "a", time.Minute), gateway.Append(orders, "later")
	for began := s.Now(); !later.Done; s.Run(time.Millisecond) {
		s.expect(s.Now()-began < time.Second, "an append has waited a second behind the registration")
		s.client.Register(billing, "a", time.Minute)
	}
	registration.Must()
	later.Must()
}

// The call's fourth attempt is on its way when the caller gives up.
func TestARegistrationThatWasOvertakenThriceAndGivenUpDoesNotReplaceItsRetry(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "connected").Must()

	attempts := all(from(forwarder), inLane(peer.ForwardedWrites))
	delayed := s.Hold(attempts)
	gateway.Timeout = 300 * time.Millisecond
	first := gateway.Register(billing, "a", time.Minute)
	for range 3 {
		s.Run(30 * time.Millisecond)
		s.client.Register(billing, "a", time.Minute).Must()
		delayed.Release()
		delayed = s.Hold(attempts)
	}
	s.expect(first.Wait().Err != nil, "the first call was not given up")
	retry := s.client.Register(billing, "a", time.Minute).Must()
	delayed.Release()
	s.Run(time.Second)
	s.client.Renew(retry).Must()
}

// Each that succeeds overtakes all the others.
func TestManyClientsThatRegisterOneNameAtOnceAllSucceed(t *testing.T) {
	s := begin(t, sim.Config{})
	var clients []*sim.Client
	for range 40 {
		clients = append(clients, s.NewClient())
		clients[len(clients)-1].Append(orders, "connected").Must()
	}
	var calls []*sim.Op
	for _, c := range clients {
		calls = append(calls, c.Register(billing, "a", time.Minute))
	}
	began := s.Now()
	for _, call := range calls {
		call.Must()
	}
	s.expect(s.Now()-began < time.Second, "they took %v", s.Now()-began)
}

func TestAnOvertakenRegistrationThatIsNotSentAgainKeepsTheNameOnlyBriefly(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "connected").Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Timeout = 100 * time.Millisecond
	gateway.Register(billing, "a", time.Minute).Wait()
	s.client.Register(billing, "a", time.Minute).Must()
	delayed.Release()
	s.Run(10 * time.Millisecond)
	began := s.Now()
	s.client.Register(billing, "a", time.Minute).Must()
	s.expect(s.Now()-began < time.Second, "the next registration took %v", s.Now()-began)
}

// Each of the others registers again as soon as it has its answer, so the gateway's is overtaken again and again.
func TestAGatewaysWritesDoNotWaitLongBehindARegistrationOfAContestedName(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	for range 100 {
		rival := s.NewClient()
		var again func(*sim.Op)
		again = func(*sim.Op) { rival.Register(billing, "a", time.Minute).Then = again }
		again(nil)
	}
	for range 20 {
		s.Run(100 * time.Millisecond)
		gateway.Register(billing, "a", time.Minute)
		later := gateway.Append(orders, gateway.Unique())
		s.expect(s.Try(time.Second, func() bool { return later.Done }), "an append waited a second behind the registration")
	}
}
