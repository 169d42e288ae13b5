package stories

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about how much a caller can make a node hold.

func unanswered(calls []*sim.Call) int {
	return len(slices.DeleteFunc(slices.Clone(calls), func(c *sim.Call) bool { return len(c.Answers) > 0 }))
}

func TestOnlyTheNewestRepeatsOfAPendingWriteAreKept(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	held, conn := s.Hold(all(from(writer), records)), s.Dial(writer)
	var attempts []*sim.Call
	for range 1000 {
		attempts = append(attempts, conn.Send(write(1, "once")))
	}
	s.Run(20 * time.Millisecond)
	atMost(s, "attempts that wait", unanswered(attempts), 5)
	s.expectCode(attempts[1], api.Code_INTERRUPTED)

	held.Release()
	s.expectCode(attempts[0], api.Code_OK)
	s.expectCode(attempts[999], api.Code_OK)
	s.end("once")
}

// A refusal weighs a few bytes among the pending writes, so it must not keep what it refuses.
func TestAPendingRefusalDoesNotKeepItsRegistration(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaivePromises()
	writer := s.Writer(0)
	s.Hold(all(from(writer), records))
	conn := s.Dial(writer)
	register := func(sequence uint64) weak.Pointer[api.Instance] {
		in := &api.Instance{Service: billing, Instance: "a", TtlMs: 1000, Endpoint: strings.Repeat("x", 60<<10)}
		w := &api.Write{Producer: 1, Sequence: sequence, Floor: 1, Name: billing, Register: in, IdempotencyKey: []byte("k")}
		conn.Send(&api.Request{Write: w})
		s.Run(10 * time.Millisecond)
		w.Register = nil // The simulator keeps the write.
		return weak.Make(in)
	}
	register(1)
	repeat := register(2)
	runtime.GC()
	s.expect(repeat.Value() == nil, "the registration is still in memory")
}

func TestAReadOrARenewalCannotCarryBallast(t *testing.T) {
	s := begin(t, sim.Config{})
	conn, ballast := s.Dial(s.Writer(0)), strings.Repeat("x", 1<<20)
	padded := &api.Filter{Kind: api.Filter_SHARD}
	padded.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), ballast))
	for _, r := range []*api.Request{
		{Subscribe: &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_SHARD, Name: ballast}}},
		{Scan: &api.Scan{Filter: padded}},
		{Renew: &api.Renew{Service: billing, Instance: ballast}},
		{Write: &api.Write{Producer: 1, Sequence: 1, Name: ballast, Deregister: &api.Instance{Service: billing}}},
	} {
		answer := conn.Send(r).Wait()
		s.expect(answer.Code == api.Code_INVALID && len(answer.Message) < 1000, "got %v with a message of %d bytes", answer.Code, len(answer.Message))
	}
}

func TestOnlySoManyRequestsWaitForAConfirmation(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	held := s.Hold(func(m sim.Message) bool { return len(m.ReadIndexAcks) > 0 })
	s.Run(10 * time.Millisecond)
	renew := func(conn *sim.Conn) *sim.Call {
		return conn.Send(&api.Request{Renew: &api.Renew{Service: billing, Instance: strings.Repeat("x", 500)}})
	}
	flooder := s.DialWithToken(writer, 1, 1)
	var flood []*sim.Call
	for range 40_000 {
		flood = append(flood, renew(flooder))
	}
	s.Run(20 * time.Millisecond)
	atMost(s, "renewals that wait", unanswered(flood), 32<<10)

	other := renew(s.DialWithToken(writer, 2, 2))
	s.Run(20 * time.Millisecond)
	held.Release()
	s.expectCode(other, api.Code_NO_LEASE)
}
