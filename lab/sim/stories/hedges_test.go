package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a client sends its waiting work to a shard's successor, before that has taken over.

func (s *story) successor() *sim.Node { return s.NodeOf(s.Map().Successor(0)) }

func hedge(r *api.Request) *api.Request {
	r.Hedge = true
	return r
}

// stallFailover freezes the writer of shard 0. Its successor takes over only once the rule is released.
func (s *story) stallFailover() *sim.Rule {
	held := s.Hold(closing)
	s.Writer(0).Pause()
	return held
}

func TestWritesRenewalsAndLookupsWaitAtTheSuccessor(t *testing.T) {
	clients := map[string]func(*story) *sim.Client{
		"direct":    func(s *story) *sim.Client { return s.client },
		"forwarded": func(s *story) *sim.Client { return s.NewClientOf(s.Leader()) },
	}
	for name, newClient := range clients {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			client, successor := newClient(s), s.successor()
			registration := client.Register(billing, "1", time.Minute).Must()
			held := s.stallFailover()
			ops := []*sim.Op{
				client.Append(orders, "a"), client.Append(orders, "b"), client.Renew(registration),
				client.Lookup(0, &api.Filter{Kind: api.Filter_SERVICE, Name: billing}, 0),
			}
			s.Run(40 * time.Millisecond)
			ops = append(ops, client.Append(orders, "c"))
			s.Run(10 * time.Millisecond)
			held.Release()
			for _, op := range ops {
				op.Must()
			}
			s.expect(s.Writer(0) == successor, "%v took over in place of %v", s.Writer(0), successor)
			served := s.Reached[string(coverage.HedgeServed)]
			s.expect(served == len(ops), "%d of %d requests were waiting at the successor", served, len(ops))
			s.end("a", "b", "c")
		})
	}
}

func TestRoutesFollowTheAnswerToAHedge(t *testing.T) {
	s := beginApart(t, sim.Config{})
	conns := s.listen(s.successor(), 9)
	held := s.stallFailover()
	s.Run(10 * time.Millisecond)
	var calls []*sim.Call
	for i, conn := range conns {
		rankBehind(conn, s.Voters()...) // So no push is for them.
		calls = append(calls, conn.Send(hedge(write(uint64(i+1), s.client.Unique()))))
	}
	held.Release()
	for _, call := range calls {
		s.expectCode(call, api.Code_OK)
	}
	s.Run(5 * time.Millisecond)
	s.expect(pushes(conns) == 1, "the answer came with %d updates of the routes", pushes(conns))
}

func TestAHedgeIsSoonRefusedWhileTheWriterIsAlive(t *testing.T) {
	s := beginApart(t, sim.Config{})
	began := s.Now()
	s.expectCode(s.Dial(s.successor()).Send(hedge(write(1, "needless"))), api.Code_RETRY)
	atMost(s, "wait", s.Now()-began, timing.LongestParking/5)
	s.Writer(0).Crash()
	s.save("later")
	s.end("later")
}

func TestAHedgeOfAWriteThatTheOldWriterCommittedIsNoSecondCopy(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("first")
	writer, length := s.Writer(0), len(s.Log(0))
	op := s.client.Append(orders, "once")
	s.until(func() bool { return len(s.Log(0)) > length })
	s.client.Cut(writer)
	held := s.stallFailover()
	s.Run(50 * time.Millisecond)
	s.expect(!op.Done, "the old writer's answer arrived")
	held.Release()
	op.Must()
	s.expectReached(coverage.HedgeServed, coverage.RetryRemembered)
	s.end("first", "once")
}

func TestAWriteThatOnlyItsHedgeCarriesIsNotCalledRefused(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("first")
	held := s.Hold(closing)
	s.Writer(0).Kill()
	s.Run(20 * time.Millisecond) // The client has no link to the writer now, so it can't send there.
	s.client.Timeout = 50 * time.Millisecond
	op := s.client.Append(orders, "parked").Wait()
	s.client.Timeout = sim.Patience
	held.Release()
	s.Run(100 * time.Millisecond)
	s.expectError(op, clientcore.ErrOutcomeUnknown)
	s.end("first", "parked")
}

func TestAHedgeDoesNotPassAnEarlierWriteWhoseHedgeWasRefused(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("first")
	s.client.Cut(s.Writer(0))
	earlier := s.client.Append(orders, "earlier")
	s.until(func() bool { return s.Reached[string(coverage.HedgeNeedless)] > 0 })
	held := s.stallFailover()
	s.Run(10 * time.Millisecond)
	later := s.client.Append(orders, "later")
	s.Run(10 * time.Millisecond)
	held.Release()
	earlier.Must()
	later.Must()
	s.expectReached(coverage.HedgeServed, coverage.OutOfTurn)
	s.end("first", "earlier", "later")
}

func TestAFailoversWatchersAreSoonCurrent(t *testing.T) {
	s := beginApart(t, sim.Config{})
	for i := range 2000 {
		s.client.Watch(&api.Filter{Kind: api.Filter_STREAM, Name: fmt.Sprint("quiet", i)})
	}
	watch := s.client.Watch(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	s.until(watch.Current)
	s.save("before")
	s.Writer(0).Pause()
	s.save("after")
	saved := s.Now()
	s.until(func() bool { return len(watch.Events()) == 2 })
	atMost(s, "the delivery's further wait", s.Now()-saved, 15*time.Millisecond)
}

func TestAHedgeThatCameJustBeforeTheWriterFailedIsServed(t *testing.T) {
	s := beginApart(t, sim.Config{})
	call := s.Dial(s.successor()).Send(hedge(write(1, "early")))
	s.Run(25 * time.Millisecond)
	s.Writer(0).Pause()
	s.expectCode(call, api.Code_OK)
	s.end("early")
}

func TestAPrefixWatchResumesAtTheChangeThatItMissed(t *testing.T) {
	s := begin(t, sim.Config{})
	from := s.client.Register(billing, "a", time.Minute).Must().Response.Offset + 1
	s.saveMany(100)
	missed := s.client.Register(billing, "b", time.Minute).Must().Response.Offset
	watch := s.client.Subscribe(clientcore.WatchConfig{Filter: &api.Filter{Kind: api.Filter_PREFIX}, From: &from})
	s.until(watch.Current)
	s.expect(watch.FirstNext == missed, "it reads from offset %d, and has missed only %d", watch.FirstNext, missed)
}

func TestAWatchResumesAtTheEventThatItMissed(t *testing.T) {
	s := begin(t, sim.Config{})
	const quiet = "quiet"
	from := s.client.Append(quiet, "seen").Must().Response.Offset + 1
	s.saveMany(100)
	missed := s.client.Append(quiet, "missed").Must().Response.Offset
	s.saveMany(3)
	watch := s.client.Subscribe(clientcore.WatchConfig{Filter: &api.Filter{Kind: api.Filter_STREAM, Name: quiet}, From: &from})
	s.until(watch.Current)
	s.expect(watch.FirstNext == missed, "it reads from offset %d, and has missed only %d", watch.FirstNext, missed)
}

func TestAPrefixWatchResumesFromBeforeAnyChange(t *testing.T) {
	s := begin(t, sim.Config{})
	var cursors []uint64
	for i := range 40 {
		at := s.client.Register(billing, fmt.Sprint(i), time.Minute).Must().Response.Offset
		cursors = append(cursors, at, at+1)
		s.saveMany(2)
	}
	for _, from := range cursors {
		s.until(s.client.Subscribe(clientcore.WatchConfig{Filter: &api.Filter{Kind: api.Filter_PREFIX}, From: &from}).Current)
	}
}
