package load

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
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

func TestAReadBackClaimsNothingThatItsPageSaysIsRemoved(t *testing.T) {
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

	type step struct {
		op     history.Op
		offset uint64
	}
	var got []step
	err = history.Merge([]io.Reader{&stream}, 1<<20, func(f history.Frame) error {
		return f.Each(func(r *history.Record) { got = append(got, step{r.Op, r.Offset}) })
	})
	if err != nil {
		t.Fatal(err)
	}
	want := []step{{history.Attach, 0}, {history.Seek, 3}, {history.Thinned, 5}, {history.Horizon, 3}, {history.Progress, 5}, {history.Detach, 0}}
	if !slices.Equal(got, want) {
		t.Errorf("a page that is thinned below 5 is recorded as %v, want %v", got, want)
	}
}
