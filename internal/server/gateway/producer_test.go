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
	"github.com/harborline/tideline/internal/session"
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
		c := clientOf(t, func(conn fakeConn) session.LocalConn { return surveyedConn{conn, &reached} })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()

		expectMark := func(who string, brings *api.AppendManyRequest, want uint64) {
			t.Helper()
			p := &pipeline{ctx: ctx, client: c, marks: make(chan []byte, 1)}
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
