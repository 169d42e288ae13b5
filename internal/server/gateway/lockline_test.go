package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

func openAccount(t *testing.T) *guard.Account {
	pass, err := guard.New(true, guard.Limits{}).Admit("")
	check(t, err)
	return pass.Account
}

// contenders returns the snapshot of a queue whose tokens are 1 to count.
func contenders(count int, ttl time.Duration) [][]byte {
	var queue api.Instances
	for i := range uint64(count) {
		queue.Instances = append(queue.Instances, &api.Instance{Service: api.QueueOf("job"), Instance: fmt.Sprint(i + 1), Incarnation: i + 1, TtlMs: uint32(ttl.Milliseconds())})
	}
	piece, _ := queue.MarshalVT()
	return [][]byte{piece}
}

// A fakeQueue is a lock that never changes, at a node that sends no progress marks.
type fakeQueue struct {
	snapshot         [][]byte
	copies, renewals atomic.Int64
	// hangs leaves look-ups unanswered.
	hangs bool
	// ttlMs is the only TTL that a renewal may state, unless it is 0.
	ttlMs uint32
}

type queueConn struct {
	fakeConn
	queue *fakeQueue
}

func (c queueConn) Send(r *api.Request) {
	switch {
	case r.Lookup != nil && c.queue.hangs:
	case r.Lookup != nil, r.Subscribe != nil:
		c.queue.copies.Add(1)
		c.answers <- &api.Response{Id: r.Id, Restart: api.Restart_RESTART_FIRST, Snapshot: c.queue.snapshot}
	case c.queue.ttlMs != 0 && r.Renew.GetTtlMs() != 0 && r.Renew.TtlMs != c.queue.ttlMs:
		c.answers <- &api.Response{Id: r.Id, Code: api.Code_CONFLICT}
	default:
		if r.Renew != nil {
			c.queue.renewals.Add(1)
		}
		c.fakeConn.Send(r)
	}
}

func (q *fakeQueue) gateway(t *testing.T, wrap func(queueConn) clientcore.LocalConn) *Gateway {
	g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
		return wrap(queueConn{fakeConn{new(fakeNode), make(chan *api.Response, 4096)}, q})
	}, func() node.Reach { return node.Reach{} })
	t.Cleanup(g.Close)
	return g
}

func unwrapped(c queueConn) clientcore.LocalConn { return c }

func (q *fakeQueue) serve(t *testing.T) api.TidelineClient {
	return serveInMemory(t, q.gateway(t, unwrapped))
}

func repeatedLock(token uint64, ttlMs uint32) *api.LockRequest {
	return &api.LockRequest{Lock: "job", Ticket: fmt.Sprint(token), Token: token, TtlMs: ttlMs}
}

func TestALockCallWithAnotherTTLIsRefusedAndRenewsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{snapshot: contenders(1, 3*time.Second), ttlMs: 3000}
		c := q.serve(t)
		if got, err := c.Lock(t.Context(), repeatedLock(1, 60000)); status.Code(err) != codes.InvalidArgument || q.renewals.Load() != 0 {
			t.Errorf("another TTL got %v and %v, with %d renewals", got, err, q.renewals.Load())
		}
		if got, err := c.Lock(t.Context(), repeatedLock(1, 3000)); !got.GetHeld() || q.renewals.Load() != 1 {
			t.Errorf("the same TTL got %v and %v, with %d renewals", got, err, q.renewals.Load())
		}
	})
}

func TestALockCallWaitsByItsPlacesTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := (&fakeQueue{snapshot: contenders(2, 3*time.Second)}).serve(t), time.Now()
		if got, err := c.Lock(t.Context(), repeatedLock(2, 0)); err != nil || got.Held || time.Since(began) != time.Second {
			t.Errorf("got %v and %v after %v", got, err, time.Since(began))
		}
	})
}

func TestASlowLookUpKeepsNoLockCallBeyondItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{hangs: true}
		c, began := q.serve(t), time.Now()
		_, err := c.Lock(t.Context(), repeatedLock(1, 3000))
		if status.Code(err) != codes.Unavailable || time.Since(began) > 2*time.Second || q.renewals.Load() == 0 {
			t.Errorf("got %v after %v, with %d renewals", err, time.Since(began), q.renewals.Load())
		}
	})
}

func TestAnotherTTLIsRefusedWithoutALookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{hangs: true, ttlMs: 3000}
		if _, err := q.serve(t).Lock(t.Context(), repeatedLock(1, 6000)); status.Code(err) != codes.InvalidArgument || q.renewals.Load() != 0 {
			t.Errorf("got %v, with %d renewals", err, q.renewals.Load())
		}
	})
}

func TestAnotherTTLIsNotToldHeldThoughTheWriterIgnoresIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&fakeQueue{snapshot: contenders(1, 3*time.Second)}).serve(t)
		if got, err := c.Lock(t.Context(), repeatedLock(1, 6000)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("got %v and %v", got, err)
		}
	})
}

func TestALockCallWithoutATTLKeepsTheShortestLeaseThroughASlowLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{hangs: true}
		c, ended := q.serve(t), make(chan error, 1)
		go func() {
			_, err := c.Lock(t.Context(), repeatedLock(1, 0))
			ended <- err
		}()
		for before := int64(0); ; before = q.renewals.Load() {
			if time.Sleep(api.MinTTL / 2); len(ended) > 0 {
				break
			}
			if q.renewals.Load() == before {
				t.Error("the call has gone half of the shortest TTL without a renewal")
			}
		}
		if err := <-ended; status.Code(err) != codes.Unavailable {
			t.Errorf("got %v", err)
		}
	})
}

func TestACrowdAtALockSharesItsCopiesOfTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 200
		q := &fakeQueue{snapshot: contenders(crowd, 10*time.Second)}
		c := q.serve(t)
		var callers sync.WaitGroup
		for i := range uint64(crowd) {
			callers.Go(func() {
				if got, err := c.Lock(t.Context(), repeatedLock(i+1, 0)); err != nil || got.Held != (i == 0) {
					t.Errorf("place %d got %v and %v", i+1, got, err)
				}
			})
		}
		if callers.Wait(); q.copies.Load() > 10 {
			t.Errorf("%d calls fetched the queue %d times", crowd, q.copies.Load())
		}
	})
}

// A cutOffConn answers only the first subscription.
type cutOffConn struct{ queueConn }

func (c cutOffConn) Send(r *api.Request) {
	if r.Subscribe == nil || c.queue.copies.Load() == 0 {
		c.queueConn.Send(r)
	}
}

func TestAWatchOfALockSaysThatItIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := (&fakeQueue{snapshot: contenders(1, time.Minute)}).gateway(t, func(c queueConn) clientcore.LocalConn { return cutOffConn{c} })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		began := time.Now()
		stream, err := serveInMemory(t, g).WatchLock(ctx, &api.GetLockRequest{Lock: "job"})
		check(t, err)
		for range 4 { // At once, and after 5, 7 and 9 s.
			got, err := stream.Recv()
			if err != nil || len(got.Queue) != 1 || int64(got.StalenessMs) < time.Since(began).Milliseconds() {
				t.Fatalf("after %v, got %v and %v", time.Since(began), got, err)
			}
		}
	})
}

func TestWatchesOfALockAreChargedForItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, leastBytesEach = 3000, 500
		g := (&fakeQueue{snapshot: contenders(length, time.Minute)}).gateway(t, unwrapped)
		pass, err := guard.New(true, guard.Limits{Bytes: guard.MinBytes}).Admit("")
		check(t, err)
		ended := make(chan error, guard.MinBytes/length/leastBytesEach)
		for range cap(ended) {
			go func() {
				ended <- pass.Stream(t.Context(), g, calls.Of(api.Tideline_WatchLock_FullMethodName), &api.GetLockRequest{Lock: "job"}, func(context.Context, any) error { return nil })
			}()
			time.Sleep(10 * time.Millisecond)
		}
		if refused := len(ended); refused == 0 || refused > cap(ended)-10 {
			t.Fatalf("%d of %d watches were refused", refused, cap(ended))
		}
		if err := <-ended; status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a watch ended with %v", err)
		}
	})
}

// A twoShardConn gives each of two shards the same instances.
type twoShardConn struct{ queueConn }

func (c twoShardConn) Send(r *api.Request) {
	if r.Hello != nil {
		halfDeadConn{c.fakeConn}.Send(r)
	} else {
		c.queueConn.Send(r)
	}
}

// A fixedRoom has so many bytes left.
type fixedRoom struct{ atomic.Int64 }

func (r *fixedRoom) Take(bytes int) bool { return r.Add(-int64(bytes)) >= 0 }
func (r *fixedRoom) Give(bytes int)      { r.Add(int64(bytes)) }

// DiscoverPages would send a partial list, and then be run again for the whole one.
func TestAnAnswerWithoutRoomMakesNoPartialList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{snapshot: contenders(100, time.Minute)}
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return twoShardConn{queueConn{conn, q}} })
		forOneShard := new(fixedRoom)
		forOneShard.Store(80 << 10)
		if got, err := client.OnBehalfOf(c, request.Origin{Room: forOneShard}).DiscoverPrefix(t.Context(), "", client.DiscoverOptions{AllowPartial: true}); err == nil {
			t.Errorf("got %d instances, and shards %v as missing", len(got.Instances), got.Missing)
		}
	})
}

func TestAGoWatchOfALockIsNotStaleInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &fakeQueue{snapshot: contenders(1, time.Minute)}
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return cutOffConn{queueConn{conn, q}} })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		var last client.LockState
		for state, err := range c.WatchLockState(ctx, "job") {
			if err == nil {
				last = state
			}
		}
		if silence := time.Since(began); last.Staleness < silence-api.ProgressInterval {
			t.Errorf("after %v without a word from the cluster, the watch last said that it was %v old", silence, last.Staleness)
		}
	})
}
