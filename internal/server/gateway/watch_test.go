package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/session"
)

// A halfDeadConn's cluster has two shards, of which the second never answers.
type halfDeadConn struct{ fakeConn }

func (c halfDeadConn) Send(r *api.Request) {
	switch {
	case r.Hello != nil:
		routes := []*api.Route{{Epoch: 1, Replicas: []uint32{0}}, {Shard: 1, Epoch: 1, Replicas: []uint32{0}}}
		c.answers <- &api.Response{Id: r.Id, Routes: &api.Routes{Cluster: 1, Version: 1, ShardCount: 2, Nodes: []string{nodeAddr}, Shards: routes}}
	case r.Shard == 0 && r.Subscribe != nil:
		c.answers <- &api.Response{Id: r.Id, Restart: api.Restart_RESTART_FIRST}
	case r.Ping:
		c.fakeConn.Send(r)
	}
}

func TestANewPrefixWatchBeginsWhileAShardIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(t, func(conn fakeConn) session.LocalConn { return halfDeadConn{conn} })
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
