package stories

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func TestAForwarderThatWasLongFrozenPassesOnNoKeyedWriteThatHadWaited(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	writer, forwarder, _ := s.cast()
	conn := s.Dial(forwarder)
	conn.Send(&api.Request{Ping: true}).Wait()
	send := func(w *api.Write) *sim.Call {
		w.Producer, w.Sequence, w.Floor = s.Rand.Uint64()|1, 1, 1
		return conn.Send(&api.Request{To: writer.Addr, Write: w})
	}
	forwarder.Pause()
	calls := []*sim.Call{send(keyedAppend("a", "order")), send(keyedRegistration("r", false))}
	s.client.Write(keyedAppend("a", "order")).Must()
	s.Run(api.KeysKeptFor + 25*time.Second)
	forwarder.Resume()
	for _, call := range calls {
		s.expectCode(call, api.Code_RETRY)
	}
	s.Run(6 * time.Second)
	s.expectList(s.client.Read(orders), "order")
	s.expectList(s.client.Discover(billing))
	s.NewClientOf(forwarder).Write(keyedAppend("b", "later")).Must()
}

func TestAClusterThatWasLongFrozenSoonTakesARepeatedRegistration(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	first := s.client.Write(keyedRegistration("r", false)).Must()
	for _, n := range s.Others() {
		n.Pause()
	}
	s.Run(25 * time.Second)
	for _, n := range s.Others() {
		n.Resume()
	}
	began := s.Now()
	s.client.Write(keyedAppend("a", "order")) // It is in the same queue, as with AppendWith.
	s.expectSamePosition(first, s.client.Write(keyedRegistration("r", false)))
	s.expect(s.Now()-began < 2500*time.Millisecond, "it waited for %v", s.Now()-began)
}

func TestAForwarderThatWasLongFrozenPassesOnNoKeyedWriteThatAwaitedItsChannel(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	writer, forwarder, _ := s.cast()
	conn := s.Dial(forwarder)
	conn.Send(&api.Request{Ping: true}).Wait()
	w := keyedAppend("a", "order")
	w.Producer, w.Sequence, w.Floor = s.Rand.Uint64()|1, 1, 1
	s.Isolate(forwarder)
	call := conn.Send(&api.Request{To: writer.Addr, Write: w})
	s.Run(10 * time.Millisecond)
	forwarder.Pause()
	s.client.Write(keyedAppend("a", "order")).Must()
	s.Run(api.KeysKeptFor + 25*time.Second)
	s.Heal()
	forwarder.Resume()
	s.expectCode(call, api.Code_UNREACHABLE)
	s.Run(6 * time.Second)
	s.expectList(s.client.Read(orders), "order")
}

// The nodes never run for long enough to take a keyed write, so a holder that renews by one has no chance.
func TestALeaseDoesNotRunDownWhileKeyedWritesAreTurnedAway(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	registration := keyedRegistration("r", false)
	registration.Register.TtlMs = 3000
	first := s.client.Write(proto.CloneOf(registration)).Must()
	for range 8 {
		for _, n := range s.Others() {
			n.Pause()
		}
		s.Run(21 * time.Second)
		for _, n := range s.Others() {
			n.Resume()
		}
		s.Run(1500 * time.Millisecond)
	}
	s.expectSamePosition(first, s.client.Write(registration))
	s.client.Renew(first).Must()
}

func TestALeaseDoesNotRunDownWhileItsForwarderTurnsKeyedWritesAway(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 1})
	forwarder := s.Others(s.Replicas(0)...)[0]
	registration := keyedRegistration("r", false)
	registration.Register.TtlMs = 3000
	gateway := s.NewGatewayOf(forwarder)
	first := gateway.Write(proto.CloneOf(registration)).Must()
	forwarder.Pause()
	s.Run(21 * time.Second)
	for range 40 {
		forwarder.Resume()
		s.Run(20 * time.Millisecond)
		forwarder.Pause()
		s.Run(150 * time.Millisecond)
	}
	forwarder.Resume()
	s.expectSamePosition(first, gateway.Write(registration))
	gateway.Renew(first).Must()
}
