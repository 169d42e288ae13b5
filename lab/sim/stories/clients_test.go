package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

func TestPipelinedAppendsCrossAFailoverOnceAndInOrder(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)

	// Some are on the followers, and some only on the writer. None is answered.
	s.Drop(all(to(writer), acks))
	replicated, _ := s.busy(5)
	s.Drop(all(from(writer), records))
	stranded, ops := s.busy(5)
	writer.Crash()

	ops[4].Must()
	s.expectReached(coverage.RetryRemembered)
	s.end(append(replicated, stranded...)...)
}

func TestARetryAfterTrimmingAndRestartGetsTheFirstPosition(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	s.save("first")
	first := s.Dial(s.Writer(0)).Send(write(7, "once")).Wait()
	s.untilTrimmed()
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.Settle()

	again := s.Dial(s.Writer(0)).Send(write(7, "once")).Wait()
	s.expect(again.Code == api.Code_OK && again.Offset == first.Offset && again.Epoch == first.Epoch, "answered %v, then %v", first, again)
	s.expectReached(coverage.CheckpointLoaded, coverage.RetryRemembered)
	s.end()
}

func TestARetryThatIsNoLongerRememberedIsNotAppendedAgain(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 4}})
	conn := s.Dial(s.Writer(0))
	s.expectCode(conn.Send(write(7, "once")), api.Code_OK)
	for range 5 {
		s.NewClient().Append("other", s.client.Unique()).Must()
	}
	s.expectCode(conn.Send(write(7, "once")), api.Code_FORGOTTEN)
	s.end("once")
}

func TestASlowAttemptCannotSucceedAfterItsRetryWasRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	attempt := func() *sim.Call {
		return s.Dial(s.Writer(0)).Send(&api.Request{Write: &api.Write{
			Producer: 7, Sequence: 1, Floor: 1, Name: billing, IfAbsent: true,
			Register: &api.Instance{Service: billing, Instance: "leader", TtlMs: 60_000},
		}})
	}
	holder := s.client.Register(billing, "leader", time.Minute).Must()
	s.expectCode(attempt(), api.Code_CONFLICT)

	// The name is free, and the writer is another, when the first attempt arrives.
	s.client.Deregister(holder).Must()
	epoch := s.Epoch(0)
	s.Writer(0).Crash()
	s.save("served")
	s.untilClosed(epoch)
	s.expectCode(attempt(), api.Code_CONFLICT)
	s.expectList(s.client.Discover(billing))
}

func TestAConditionSeesWhatAnEarlierWriterAppended(t *testing.T) {
	s := begin(t, sim.Config{})
	first := s.client.AppendIf(orders, 0, "first").Must().Response.Offset
	s.Writer(0).Crash()

	s.expectError(s.client.AppendIf(orders, 0, "first again"), clientcore.ErrRefused, clientcore.ErrConflict)
	one, other := s.client.AppendIf(orders, first+1, "second"), s.client.AppendIf(orders, first+1, "second too")
	one.Must()
	s.expectError(other, clientcore.ErrConflict)
	s.end("first", "second")
}

func TestSmallPagesHideNothing(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 2}})
	var events []string
	for range 3 {
		batch := []string{s.client.Unique(), s.client.Unique(), s.client.Unique()}
		s.client.Append(orders, batch...).Must()
		s.client.Append("other", s.client.Unique(), s.client.Unique(), s.client.Unique()).Must()
		events = append(events, batch...)
		s.Writer(0).Wipe()
		s.NodeOf(s.Map().Shards[0].Open().Writer().Node).Start()
		s.Settle()
	}
	s.expectReached(coverage.Repaired)
	s.expectList(s.client.Read(orders), events...)
}

func TestAWriteThatMayYetCommitIsNotCalledRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Timeout = 2 * time.Second
	for _, n := range s.Nodes {
		s.Isolate(n)
	}
	s.expectError(s.client.Append(orders, "limbo"), clientcore.ErrOutcomeUnknown)

	s.client.Timeout = sim.Patience
	s.Heal()
	s.until(func() bool { return len(s.Log(0)) == 1 })
	s.end("limbo")
}

func TestAWriteWhoseAnswerIsLostIsNotCalledRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Timeout = 2 * time.Second
	held := s.Hold(acks)
	op := s.client.Append(orders, "committed")
	held.Wait()
	s.client.Cut(s.Nodes...)
	s.client.Disconnect()
	held.Release()
	s.expectError(op, clientcore.ErrOutcomeUnknown)

	s.client.Timeout = sim.Patience
	s.client.Mend()
	s.end("committed")
}

func TestALateConfirmationMakesNoReplicaFresh(t *testing.T) {
	for i, name := range []string{"writer", "follower"} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			n := s.Replicas(0)[i]
			late := s.Hold(func(m sim.Message) bool { return m.To == n && len(m.ReadIndexAcks) > 0 && m.Heartbeat == nil })
			late.Wait()
			s.Isolate(n)
			s.client.Register(billing, "new", time.Minute).Must()
			s.Run(time.Second)

			late.Release()
			recent := &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: uint64(time.Second.Microseconds())}
			s.expectCode(s.Dial(n).Send(&api.Request{Lookup: recent}), api.Code_RETRY)
		})
	}
}

func TestAWriterThatWakesUpDeposedAnswersNoFreshRead(t *testing.T) {
	s := begin(t, sim.Config{})
	sleeper := s.Writer(0)
	conn := s.Dial(sleeper)
	s.Run(10 * time.Millisecond)
	sleeper.Pause()
	s.Isolate(sleeper)
	s.client.Register(billing, "new", time.Minute).Must()
	s.Run(time.Second)

	lookup := func(maxStaleness time.Duration) *sim.Call {
		return conn.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: uint64(maxStaleness.Microseconds())}})
	}
	linearizable, recent, anyAge := lookup(0), lookup(time.Second), lookup(time.Hour)
	s.Run(10 * time.Millisecond)
	sleeper.Resume()

	s.expectCode(linearizable, api.Code_RETRY)
	s.expectCode(recent, api.Code_RETRY)
	s.expectCode(anyAge, api.Code_OK)
	s.expect(len(anyAge.Wait().Snapshot) == 0 && clientcore.Staleness(anyAge.Wait()) > time.Second, "it answered %v", anyAge.Wait())
}

func TestAClientThatCannotReachTheWriterGoesThroughAnotherNode(t *testing.T) {
	s := begin(t, sim.Config{})
	epoch := s.Epoch(0)
	s.client.Cut(s.Writer(0))
	s.save("forwarded")
	s.expect(s.Epoch(0) == epoch, "the writer changed")
	s.end("forwarded")
}

// After an outage, the clients that return first send their backlogs, many writes at
// a time. Those must not push out the one write that a slower client is unsure of.
func TestABacklogDoesNotMakeAShardForgetAQuietClient(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 64}})
	others := []*sim.Client{s.NewClient(), s.NewClient(), s.NewClient()}
	s.save("connected")
	unsure := s.client.Append(orders, "once")
	s.until(func() bool { return len(s.Log(0)) == 2 })
	s.client.Cut(s.Nodes...)
	s.client.Disconnect() // The acknowledgement is lost.

	var backlog []*sim.Op
	for _, other := range others {
		for range 40 {
			backlog = append(backlog, other.Append("other", other.Unique()))
		}
	}
	for _, op := range backlog {
		op.Must()
	}
	s.expect(!unsure.Done, "the client heard of its append while it was cut off")
	s.client.Mend()
	unsure.Must()
	s.end("connected", "once")
}
