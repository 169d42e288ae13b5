package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
)

// A halfDeadConn's cluster has two shards, of which the second never answers.
type halfDeadConn struct{ fakeConn }

func (c halfDeadConn) Send(r *api.Request) {
	switch {
	case r.Hello != nil:
		routes := []*api.Route{{Epoch: 1, Replicas: []uint32{0}}, {Shard: 1, Epoch: 1, Replicas: []uint32{0}}}
		c.answers <- &api.Response{Id: r.Id, Routes: &api.Routes{Cluster: 1, Version: 1, ShardCount: 2, Nodes: []string{nodeAddr}, Shards: routes}}
	case r.Subscribe != nil && r.Subscribe.Parts[0].Shard == 0:
		c.answers <- &api.Response{Id: r.Id, Part: 1, Restart: api.Restart_RESTART_FIRST}
	case r.Ping:
		c.fakeConn.Send(r)
	}
}

func TestANewPrefixWatchBeginsWhileAShardIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return halfDeadConn{conn} })
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		w, err := c.WatchPrefix(ctx, "", client.WatchOptions{})
		check(t, err)
		defer w.Close()
		if e, err := w.Next(ctx); err != nil || e.Type != client.Snapshot {
			t.Errorf("got %v and %v, want the snapshot of the shard that works", e, err)
		}
	})
}

// A slowShardConn's second shard answers a subscription late.
type slowShardConn struct{ halfDeadConn }

func (c slowShardConn) Send(r *api.Request) {
	if c.halfDeadConn.Send(r); r.Subscribe != nil {
		time.AfterFunc(api.ProgressInterval*3/4, func() {
			c.answers <- &api.Response{Id: r.Id, Part: 2, Restart: api.Restart_RESTART_FIRST}
		})
	}
}

func TestAShardThatBeginsAfterAWatchsFirstEventSaysResync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return slowShardConn{halfDeadConn{conn}} })
		w, err := c.WatchPrefix(t.Context(), "", client.WatchOptions{})
		check(t, err)
		defer w.Close()
		for shard, want := range []client.EventType{client.Snapshot, client.Resync} {
			if e, err := w.Next(t.Context()); err != nil || e.Type != want || int(e.Shard) != shard {
				t.Errorf("got a %v of shard %d and %v, want a %v of shard %d", e.Type, e.Shard, err, want, shard)
			}
		}
	})
}

// A deposedConn's node has two shards. It goes on marking both, and vouches for neither.
type deposedConn struct {
	halfDeadConn
	ctx context.Context
}

func (c deposedConn) Send(r *api.Request) {
	if r.Subscribe == nil {
		c.halfDeadConn.Send(r)
		return
	}
	answerAll := func(restart api.Restart) {
		for i := range r.Subscribe.Shards() {
			c.answers <- &api.Response{Id: r.Id, Part: uint32(min(i+1, len(r.Subscribe.Parts))), Restart: restart, StalenessUs: api.Micros(time.Minute)}
		}
	}
	answerAll(api.Restart_RESTART_FIRST)
	go func() {
		for time.Sleep(api.ProgressInterval); c.ctx.Err() == nil; time.Sleep(api.ProgressInterval) {
			answerAll(api.Restart_RESTART_NONE)
		}
	}()
}

func TestAStaleWatchLosesItsPulseOnlyIfAllItsShardsAreBeyondReach(t *testing.T) {
	second, prefix := &api.WatchRequest_Shard{Shard: 1}, new(api.WatchRequest_Prefix)
	for name, c := range map[string]struct {
		request *api.WatchRequest
		reach   node.Reach
		pulse   bool
	}{
		"its shard":             {&api.WatchRequest{Source: second}, node.Reach{Minority: true, Beyond: []uint32{1}}, false},
		"another shard":         {&api.WatchRequest{Source: second}, node.Reach{Beyond: []uint32{0}}, true},
		"none, at a slow node":  {&api.WatchRequest{Source: second}, node.Reach{Unfit: true}, true},
		"all of a prefix's":     {&api.WatchRequest{Source: prefix}, node.Reach{Unfit: true, Beyond: []uint32{0, 1}}, false},
		"one of a prefix's two": {&api.WatchRequest{Source: prefix}, node.Reach{Minority: true, Beyond: []uint32{0}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const watchFor = 11 * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), watchFor)
				defer cancel()
				g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
					return deposedConn{halfDeadConn{fakeConn{new(fakeNode), make(chan *api.Response, 16)}}, ctx}
				}, func() node.Reach { return c.reach })
				defer g.Close()
				stream, err := serveInMemory(t, g).Watch(ctx, c.request)
				check(t, err)
				pulses := 0
				for ctx.Err() == nil {
					if e, err := stream.Recv(); e.GetType() == api.Event_PROGRESS {
						pulses++
					} else if status.Code(err) != codes.DeadlineExceeded {
						check(t, err)
					}
				}
				if (c.pulse && pulses < 5) || (!c.pulse && pulses > 0) {
					t.Errorf("there were %d pulses in %v", pulses, watchFor)
				}
				time.Sleep(api.ProgressInterval) // Until the marking has stopped.
			})
		})
	}
}

// A crowdedConn's node is well, but its line for the token's subscriptions is full.
type crowdedConn struct{ fakeConn }

func (c crowdedConn) Send(r *api.Request) {
	if r.Subscribe == nil {
		c.fakeConn.Send(r)
		return
	}
	c.answers <- &api.Response{Id: r.Id, Code: api.Code_BUSY}
}

// watchBehindACrowd begins a watch that stays in line until it times out, after 11 s.
func watchBehindACrowd(t *testing.T, reach node.Reach, waiting bool) api.Tideline_WatchClient {
	g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
		return crowdedConn{fakeConn{new(fakeNode), make(chan *api.Response, 16)}}
	}, func() node.Reach { return reach })
	t.Cleanup(func() { g.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), 11*time.Second)
	t.Cleanup(cancel)
	stream, err := serveInMemory(t, g).Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "orders"}, Waiting: waiting})
	check(t, err)
	return stream
}

func TestANewWatchBehindItsTokensCrowdIsNotSilent(t *testing.T) {
	if knownbug.Expect(t, "new-watch-silent-behind-a-crowd", `the watch was silent for over 5 s`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		stream := watchBehindACrowd(t, node.Reach{}, false)
		began := time.Now()
		if stream.Recv(); time.Since(began) > 5*time.Second { // A refusal would do too.
			t.Error("the watch was silent for over 5 s")
		}
	})
}

func TestAWatchInLineGetsWaitingOnlyIfItAsks(t *testing.T) {
	for name, c := range map[string]struct {
		waiting bool
		reach   node.Reach
		pulses  int
	}{
		"it asks for a pulse":        {true, node.Reach{}, 5},
		"it doesn't know that event": {false, node.Reach{}, 0},
		"its shard is beyond reach":  {true, node.Reach{Beyond: []uint32{0}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stream := watchBehindACrowd(t, c.reach, c.waiting)
				pulses := 0
				for e, err := stream.Recv(); err == nil; e, err = stream.Recv() {
					if pulses++; e.Type != api.Event_WAITING || e.Cursor != "" {
						t.Errorf("got %v", e)
					}
				}
				if pulses != c.pulses {
					t.Errorf("there were %d pulses in 11 s, want %d", pulses, c.pulses)
				}
			})
		})
	}
}
