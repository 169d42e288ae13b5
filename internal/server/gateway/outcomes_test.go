package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
)

// expectNoOutcome reads a call to its end, and returns that.
func expectNoOutcome(t *testing.T, call api.Tideline_AppendPipelineClient) error {
	t.Helper()
	for {
		m, err := call.Recv()
		if err != nil {
			return err
		}
		if len(m.Outcomes) > 0 {
			t.Fatalf("an append was settled before its timeout: %v", m.Outcomes[0])
		}
	}
}

// A lateEnding gateway's calls end a moment after their deadline, as when the timer is late.
type (
	lateEnding struct{ *Gateway }
	lateStream struct {
		api.Tideline_AppendPipelineServer
	}
	lateContext struct{ context.Context }
)

func (g lateEnding) AppendPipeline(s api.Tideline_AppendPipelineServer) error {
	return g.Gateway.AppendPipeline(lateStream{s})
}

func (s lateStream) Context() context.Context {
	return lateContext{s.Tideline_AppendPipelineServer.Context()}
}

func (c lateContext) Deadline() (time.Time, bool) {
	deadline, ok := c.Context.Deadline()
	return deadline.Add(-100 * time.Millisecond), ok
}

func TestACallsOwnDeadlineSettlesNoneOfAProducersAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		call, err := serveInMemory(t, lateEnding{slowGateway(t, time.Hour, node.Reach{})}).AppendPipeline(ctx)
		check(t, err)
		m := numberedAppends("a producer's long name", 0)
		m.Appends, m.TimeoutMs = m.Appends[:1], 8000
		check(t, call.Send(m))
		expectNoOutcome(t, call)
	})
}

// A muteConn's node has yet to join a cluster.
type muteConn struct{ fakeConn }

func (muteConn) Send(*api.Request) {}

func TestRenewManyKeepsToItsTimeoutAtANodeWithoutRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
			return muteConn{fakeConn{new(fakeNode), make(chan *api.Response)}}
		}, func() node.Reach { return node.Reach{} })
		t.Cleanup(g.Close)
		began := time.Now()
		_, err := serveInMemory(t, g).RenewMany(t.Context(), &api.RenewManyRequest{
			TimeoutMs: 500, Leases: []*api.LeaseRequest{{Service: "billing", Instance: "1", Incarnation: 1}},
		})
		if took := time.Since(began); err == nil || took > 500*time.Millisecond {
			t.Errorf("it ended after %v with %v", took, err)
		}
	})
}

func TestAResentAppendThatFindsNoRoomEndsItsCallWithoutAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serveInMemory(t, slowGateway(t, time.Hour, node.Reach{}))
		resent := func(producer string, appends, bytes int) *api.AppendManyRequest {
			m := numberedAppends(producer, 0)
			m.Appends, m.Resent = m.Appends[:appends], true
			m.Appends[0].Events[0] = make([]byte, bytes)
			return m
		}
		// Their messages are small, and what is charged for their appends is not.
		for i := range guard.MinBytes / requestOverhead / api.MaxManyRequests {
			sendOnNewCall(t, c, resent("a producer that takes room "+string(rune('0'+i)), api.MaxManyRequests, 1))
		}
		call := sendOnNewCall(t, c, resent("a producer that comes last", 1, 2*requestOverhead))
		if err := expectNoOutcome(t, call); status.Code(err) != codes.Unavailable {
			t.Errorf("the call ended with %v", err)
		}
	})
}

// Such a call reads nothing more, and lasts until its earlier appends have their outcomes.
func TestACallThatCanStartNothingMoreSendsItsCallerAwayAfterASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serveInMemory(t, slowGateway(t, time.Hour, node.Reach{}))
		var calls []api.Tideline_AppendPipelineClient
		// The last that finds any room finds it for only a part of its message.
		for i := range guard.MinBytes / requestOverhead / api.MaxManyRequests {
			m := numberedAppends("a producer that takes room "+string(rune('0'+i)), 0)
			m.Resent = true
			calls = append(calls, sendOnNewCall(t, c, m))
		}
		began, sentAway := time.Now(), atomic.Int32{}
		var reading sync.WaitGroup
		for _, call := range calls {
			reading.Go(func() {
				for m, err := call.Recv(); err == nil && time.Since(began) < 2*strandedAfter; m, err = call.Recv() {
					if m.CutOff {
						if waited := time.Since(began); waited < strandedAfter {
							t.Errorf("a caller was sent away after %v", waited)
						}
						sentAway.Add(1)
						return
					}
				}
			})
		}
		if reading.Wait(); sentAway.Load() != 1 {
			t.Errorf("%d callers were sent away, want only the one that ran out of room", sentAway.Load())
		}
	})
}

func TestAPipelinedAppendToASilentShardHasItsOutcomeByItsTimeout(t *testing.T) {
	for _, producer := range []string{"", "a producer's long name"} {
		synctest.Test(t, func(t *testing.T) {
			call, began := openAppends(t, time.Hour, node.Reach{}), time.Now()
			m := numberedAppends(producer, 0)
			m.Appends, m.TimeoutMs = m.Appends[:1], 3000
			check(t, call.Send(m))
			for {
				answer, err := call.Recv()
				if check(t, err); time.Since(began) > 3*time.Second+100*time.Millisecond {
					t.Fatalf("with the producer %q, there is no outcome after %v", producer, time.Since(began))
				}
				if len(answer.Outcomes) > 0 {
					return
				}
			}
		})
	}
}

// The packages send each batch of renewals so, and compare the names to keep their connections on different nodes.
func TestAPipelineThatIsClosedAtOnceStillNamesItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, err := serveInMemory(t, slowGateway(t, time.Hour, node.Reach{})).RenewPipeline(t.Context())
		check(t, err)
		check(t, call.Send(new(api.RenewManyRequest)))
		check(t, call.CloseSend())
		if first, err := call.Recv(); first.GetNode() != nodeAddr {
			t.Errorf("the first message was %v, %v", first, err)
		}
	})
}

func TestAQuietPipelineSendsOnlyWhatIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idle = 2 * api.PipelineLapse
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), quietHeader, "1"), time.Minute)
		defer cancel()
		call, err := serveInMemory(t, slowGateway(t, time.Millisecond, node.Reach{})).AppendPipeline(ctx)
		check(t, err)
		time.Sleep(idle)
		check(t, call.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{{Stream: "s", Events: [][]byte{nil}}}}))
		last, err := call.Recv()
		check(t, err)
		for len(last.Outcomes) == 0 {
			m, err := call.Recv()
			check(t, err)
			if len(m.Outcomes) == 0 && m.Mark == nil && m.CutOff == last.CutOff && m.StillServes == last.StillServes {
				t.Fatalf("%v followed %v", m, last)
			}
			last = m
		}
	})
}
