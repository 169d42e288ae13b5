package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
)

// An unevenContext lets a test choose who hears of its end first. Each function
// that is given to context.AfterFunc has a goroutine, so that is up to the scheduler.
type unevenContext struct {
	context.Context
	ended atomic.Bool
	last  atomic.Pointer[func()]
}

func (c *unevenContext) Done() <-chan struct{} { return make(chan struct{}) }

func (c *unevenContext) Err() error {
	if c.ended.Load() {
		return context.Canceled
	}
	return nil
}

func (c *unevenContext) AfterFunc(f func()) (stop func() bool) {
	c.last.Store(&f)
	return func() bool { return true }
}

// end tells only the last who asked.
func (c *unevenContext) end() {
	c.ended.Store(true)
	(*c.last.Load())()
}

// An idleGateway hands over each pipeline's context, and serves nothing on it.
type idleGateway struct {
	*Gateway
	calls chan context.Context
}

func (g idleGateway) AppendPipeline(s api.Tideline_AppendPipelineServer) error {
	g.calls <- s.Context()
	<-s.Context().Done()
	return nil
}

// A notingConn's node notes the sequences that it is sent.
type notingConn struct {
	slowConn
	sequences *sync.Map
}

func (c notingConn) Send(r *api.Request) {
	c.sequences.Store(r.Write.GetSequence(), true)
	c.slowConn.Send(r)
}

// A shard never takes a sequence below one that it has stored, so the caller would resend the first in vain.
func TestACallThatHasEndedSendsNoAppendPastOneThatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledAt, answersAt = 800 * time.Millisecond, 900 * time.Millisecond
		var sequences sync.Map
		g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
			conn := fakeConn{new(fakeNode), make(chan *api.Response, 4*windowRequests)}
			return notingConn{slowConn{conn, time.Now().Add(answersAt)}, &sequences}
		}, func() node.Reach { return node.Reach{} })
		t.Cleanup(g.Close)
		idle := idleGateway{g, make(chan context.Context)}
		_, err := serveInMemory(t, idle).AppendPipeline(t.Context())
		check(t, err)
		call := &unevenContext{Context: <-idle.calls}
		tenant, err := g.enter(call)
		check(t, err)
		p := newPipeline(call, g, tenant)
		check(t, p.connect())
		var last uint64
		start := func(count int) error {
			m := numberedAppends("a producer that will leave", int(last))
			if m.Appends = m.Appends[:count]; last > 0 {
				m.Mark = nil
			}
			last += uint64(count)
			return p.startAppends(m)
		}

		// These fill a stalled shard's allowance, so that the call ends while the next is being started.
		for range 4 {
			check(t, start(api.MaxManyRequests))
		}
		time.Sleep(stalledAt)
		go start(1)
		synctest.Wait()
		call.end()
		time.Sleep(answersAt)
		start(1) // gRPC may yet deliver a message that it had buffered. To refuse that is fine.
		synctest.Wait()

		_, sentFirst := sequences.Load(last - 1)
		if _, sentSecond := sequences.Load(last); sentSecond && !sentFirst {
			t.Errorf("append %d was sent, though the call's end had dropped %d", last, last-1)
		}
	})
}
