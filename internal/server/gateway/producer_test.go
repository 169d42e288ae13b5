package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// A surveyedConn's shard has reached some offset. While that is 0 the shard is silent.
type surveyedConn struct {
	fakeConn
	reached *atomic.Uint64
}

func (c surveyedConn) Send(r *api.Request) {
	switch next := c.reached.Load(); {
	case !r.Ping || r.Epoch == 0:
		c.fakeConn.Send(r)
	case next > 0:
		c.answers <- &api.Response{Id: r.Id, Next: next}
	}
}

func markAt(offset uint64) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(nil, 1), offset)
}

// A shard that has forgotten any producer refuses appends whose mark has 0 for it. Callers move
// to a node in a crowd, and just when a shard may be between writers.
func TestASilentShardSpoilsNoMoreMarksThanItMust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reached atomic.Uint64
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return surveyedConn{conn, &reached} })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()

		older := &Gateway{ClusterVersion: func() api.ClusterVersion { return api.ClusterVersion4 - 1 }} // Its marks have no random part.
		expectMark := func(who string, brings *api.AppendManyRequest, want uint64) {
			t.Helper()
			p := &pipeline{ctx: ctx, gateway: older, client: c, marks: make(chan []byte, 1)}
			go p.offerMarks()
			time.Sleep(time.Millisecond)
			check(t, p.readNumbering(brings))
			if got := <-p.marks; !slices.Equal(got, markAt(want)) {
				t.Errorf("%s got the mark %v, want %v", who, got, markAt(want))
			}
		}
		moved := &api.AppendManyRequest{Producer: "a producer that has moved", Mark: markAt(100)}
		expectMark("the first caller to move here", moved, 100)
		expectMark("the second", moved, 100)
		reached.Store(120)
		expectMark("a new caller, once the shard is back,", new(api.AppendManyRequest), 120)
	})
}

// A countingConn's node takes writes, and turns each away.
type countingConn struct {
	fakeConn
	writes *atomic.Int64
}

func (c countingConn) Send(r *api.Request) {
	if r.Write == nil {
		c.fakeConn.Send(r)
		return
	}
	c.writes.Add(1)
	c.answers <- &api.Response{Id: r.Id, Code: api.Code_BUSY}
}

func TestANodeStopsTryingTheAppendsOfAProducerThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes atomic.Int64
		c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return countingConn{conn, &writes} })
		ctx, leave := context.WithCancel(t.Context())
		p := &pipeline{ctx: ctx, client: c}
		check(t, p.readNumbering(&api.AppendManyRequest{Producer: "a producer that will leave", Mark: markAt(1)}))
		numbering := client.Numbering{Sequence: 1, Floor: 1, Mark: p.producer.mark}
		check(t, p.producer.AppendAsync(ctx, "orders", numbering, client.AppendOptions{}, func(client.Ack, error) {}, []byte{1}))
		time.Sleep(time.Second)

		leave()
		synctest.Wait()
		before := writes.Load()
		time.Sleep(time.Second)
		if more := writes.Load() - before; more > 0 {
			t.Errorf("it was tried %d more times", more)
		}
	})
}
