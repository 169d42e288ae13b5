package backup

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A trimmingNode has one shard of two records. It loses the first to its limit at a time,
// and gives the saved cursors only after that, as if they had waited for a shard that was down.
type trimmingNode struct {
	answers chan *api.Response
	trimsAt time.Time
}

func (n *trimmingNode) Send(r *api.Request) {
	answer, trimmed := &api.Response{Id: r.Id}, time.Now().After(n.trimsAt)
	switch {
	case r.Admin != nil:
		answer.Namespaces = new(api.NamespaceTable)
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"node:1"}, Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}}}
	case r.Lookup != nil && !trimmed:
		answer.Code = api.Code_RETRY
	case r.Lookup != nil:
		answerCut(answer)
		answer.Offset, answer.Horizon = 2, 1
	case r.Scan != nil:
		if answer.Next, answer.End = 2, 2; trimmed {
			answer.Horizon = 1
		}
	}
	n.answers <- answer
}

// answerCut makes an answer fit each look-up of a cut, of a shard that has no state.
func answerCut(answer *api.Response) {
	answer.Revision, answer.Result = 1, codec.Append(nil, []struct{}{})
	answer.Void = []*api.Loss{{}}
}

func (n *trimmingNode) Receive() ([]*api.Response, error) {
	if answer, open := <-n.answers; open {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

func (n *trimmingNode) Close() { close(n.answers) }

func TestWhatIsTrimmedWhileABackupWaitsForTheCursorsHasOvertakenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn {
			return &trimmingNode{make(chan *api.Response, 16), time.Now().Add(time.Second)}
		})
		check(t, err)
		defer c.Close()
		var contents Contents
		if check(t, Take(t.Context(), c, ReadAhead, contents.add)); contents.Overtaken != 1 {
			t.Error("the backup passes for complete")
		}
	})
}

// A sleepingNode has many empty shards, and until a time it answers no read.
type sleepingNode struct {
	trimmingNode
	wakesAt time.Time
}

func (n *sleepingNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	if r.Hello != nil {
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 64, Nodes: []string{"node:1"}}
		for shard := range uint32(64) {
			answer.Routes.Shards = append(answer.Routes.Shards, &api.Route{Shard: shard, Epoch: 1, Replicas: []uint32{0}})
		}
	} else if r.Admin != nil {
		answer.Namespaces = new(api.NamespaceTable)
	} else if r.Lookup != nil {
		answerCut(answer)
	} else if r.Scan != nil && time.Now().Before(n.wakesAt) {
		answer.Code = api.Code_RETRY
	}
	n.answers <- answer
}

func TestABackupOutwaitsManyShardsThatAreDownAsItBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn {
			return &sleepingNode{trimmingNode{answers: make(chan *api.Response, 1024)}, time.Now().Add(5 * time.Second)}
		})
		check(t, err)
		defer c.Close()
		check(t, Take(t.Context(), c, ReadAhead, new(Contents).add))
	})
}

// A hangingNode answers no read while it hangs.
type hangingNode struct {
	trimmingNode
	hangs atomic.Bool
}

func (n *hangingNode) Send(r *api.Request) {
	if (r.Scan != nil || r.Lookup != nil) && n.hangs.Load() {
		n.answers <- &api.Response{Id: r.Id, Code: api.Code_RETRY}
	} else {
		n.trimmingNode.Send(r)
	}
}

// The token's other reads have taken all the room for those that wait.
func TestABackupOutwaitsAShardThatHangsOnceItHasBegun(t *testing.T) {
	// The state is read after the first page, and the events after the second.
	for name, pages := range map[string]int{"cursors": 1, "events": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := &hangingNode{trimmingNode: trimmingNode{answers: make(chan *api.Response, 1024)}}
				c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return node })
				check(t, err)
				defer c.Close()
				check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error {
					if part.GetPage() == nil {
						return nil
					}
					if pages--; pages == 0 {
						node.hangs.Store(true)
						time.AfterFunc(5*time.Second, func() { node.hangs.Store(false) })
						for range 100 {
							go c.LoadCursor(t.Context(), "another")
						}
						time.Sleep(time.Second)
					}
					return nil
				}))
			})
		})
	}
}
