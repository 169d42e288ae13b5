package load

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/bench/history"
)

const nodeAddr = "node:1"

// An overtakenNode's horizon rises from 3 to the shard's end, at 5, during every scan.
type overtakenNode chan *api.Response

func (n overtakenNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	if r.Hello != nil {
		route := &api.Route{Epoch: 1, Replicas: []uint32{0}}
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{nodeAddr}, Shards: []*api.Route{route}}
	} else if r.Scan != nil {
		answer.Horizon, answer.ThinnedBelow, answer.Next, answer.End = 3, 5, 5, 5
	}
	n <- answer
}

func (n overtakenNode) Receive() ([]*api.Response, error) {
	if answer, open := <-n; open {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

func (n overtakenNode) Close() { close(n) }

// The checker wants every record from where a reader starts, and tests the age of those below a horizon.
func TestAReadBackClaimsNothingThatItsPageSaysIsRemoved(t *testing.T) {
	if knownbug.Expect(t, "bench-takes-expired-records-for-lost", `starts at 3 with a horizon of 3`) {
		return
	}
	c, err := client.NewLocal(client.Config{Addrs: []string{nodeAddr}}, func() clientcore.LocalConn { return make(overtakenNode, 16) })
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var stream bytes.Buffer
	clock := history.NewClock(history.OriginAt(time.Now()))
	config := Config{Plan: planOf(t, `"seed": 1`), Clock: clock, Recorder: history.NewRecorder(&stream, clock)}
	if err := errors.Join(config.readShard(t.Context(), c, 0), config.Recorder.Close()); err != nil {
		t.Fatal(err)
	}

	last := map[history.Op]uint64{}
	err = history.Merge([]io.Reader{&stream}, func(f history.Frame) error {
		return f.Each(func(r *history.Record) { last[r.Op] = r.Offset })
	})
	if err != nil {
		t.Fatal(err)
	}
	if last[history.Seek] != 5 || last[history.Horizon] != 5 {
		t.Errorf("the read-back starts at %d with a horizon of %d, and its page was thinned below 5", last[history.Seek], last[history.Horizon])
	}
}
