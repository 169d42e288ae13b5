package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/operator"
)

// A distantNode writes 256 shards of 2,000 events, and answers after 20 ms. An event's time in seconds is its offset.
type distantNode struct {
	answers chan *api.Response
	closed  chan struct{}
	// mute has it answer no scan.
	mute bool
	// group is the last definition that it was given.
	group []byte
}

func (n *distantNode) Send(r *api.Request) {
	const shards, end = 256, 2000
	answer := &api.Response{Id: r.Id, Next: end, End: end}
	switch {
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: shards, MaxEventBytes: 1 << 20, Nodes: []string{"node:1"}}
		for shard := range uint32(shards) {
			answer.Routes.Shards = append(answer.Routes.Shards, &api.Route{Shard: shard, Epoch: 1, Replicas: []uint32{0}})
		}
	case r.Scan != nil && n.mute:
		return
	case r.Scan != nil:
		offset := r.Scan.GetFrom()
		if r.Scan.Backward {
			offset = end - 1
		}
		answer.Next, answer.Entries = offset+1, []*api.Entry{{Name: "s", Offset: offset, TimeMs: int64(offset+1) * 1000}}
	case r.Lookup.GetCommand().GetOperation() == api.OpListGroups && r.Shard < 10:
		answer.Result = must((&api.GroupDefinitions{Groups: []*api.GroupDefinition{{Name: fmt.Sprint("g", r.Shard)}}}).MarshalVT())
	case r.Lookup.GetCommand().GetOperation() == api.OpEndCut:
		answer.Revision = 1
	case r.Lookup.GetCommand().GetOperation() == api.OpReadCut:
		answer.Result = make([]byte, end/10)
	case r.Write != nil:
		n.group = r.Write.Command.Args
	case r.Lookup.GetCommand().GetOperation() == api.OpGetGroup:
		answer.Result = n.group
	}
	n.answer(answer)
}

func (n *distantNode) answer(answer *api.Response) {
	time.AfterFunc(20*time.Millisecond, func() {
		select {
		case n.answers <- answer:
		case <-n.closed:
		}
	})
}

func (n *distantNode) Close() { close(n.closed) }

func (n *distantNode) Receive() ([]*api.Response, error) {
	select {
	case answer := <-n.answers:
		return []*api.Response{answer}, nil
	case <-n.closed:
		return nil, io.EOF
	}
}

const distantTimeout = 2 * time.Second

func connectFromAfar(t *testing.T, mute bool) *client.Client {
	c := must(client.NewLocal(client.Config{Addrs: []string{"node:1"}, Timeout: distantTimeout}, func() clientcore.LocalConn {
		return &distantNode{answers: make(chan *api.Response), closed: make(chan struct{}), mute: mute}
	}))
	t.Cleanup(func() { c.Close() })
	return c
}

var searchesOfEveryShard = map[string]func(context.Context, *client.Client) error{
	"a new group": func(ctx context.Context, c *client.Client) error {
		return c.CreateGroup(ctx, client.Group{Name: "g"}, client.StartAt(time.Unix(100, 0)))
	},
	"a reset": func(ctx context.Context, c *client.Client) error {
		must(0, c.CreateGroup(ctx, client.Group{Name: "g"}, client.Start{}))
		return c.ResetGroup(ctx, "g", client.StartAt(time.Unix(100, 0)))
	},
	"a watch": func(ctx context.Context, c *client.Client) error {
		w, err := c.WatchStreams(ctx, "", client.WatchOptions{Since: time.Unix(100, 0)})
		if err == nil {
			w.Close()
		}
		return err
	},
}

func TestEachRequestOfASearchOfEveryShardHasItsOwnTimeout(t *testing.T) {
	for name, search := range searchesOfEveryShard {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				if err := search(t.Context(), connectFromAfar(t, false)); err != nil || time.Since(began) < distantTimeout {
					t.Errorf("a search of many requests ended after %v with %v", time.Since(began), err)
				}
				began = time.Now()
				if err := search(t.Context(), connectFromAfar(t, true)); err == nil || time.Since(began) >= 2*distantTimeout {
					t.Errorf("a search without answers ended after %v with %v", time.Since(began), err)
				}
			})
		})
	}
}

func TestACommandListsMoreGroupsThanFitInOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectFromAfar(t, false)
		must(0, c.CreateGroup(t.Context(), client.Group{Name: "g"}, client.Start{}))
		if _, err := c.GroupStatuses(t.Context(), ""); err == nil {
			t.Error("a program's call outlasted its timeout")
		}
		if all, err := client.OnBehalfOf(c, request.Origin{TimeoutPerRequest: true}).GroupStatuses(t.Context(), ""); err != nil || len(all) != 10 {
			t.Errorf("a command got %d groups, and %v", len(all), err)
		}
	})
}

func TestEachPieceOfACutHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, _, err := operator.New(connectFromAfar(t, false)).CutShards(t.Context()); err != nil || time.Since(began) < distantTimeout {
			t.Errorf("a cut of many pieces ended after %v with %v", time.Since(began), err)
		}
	})
}

// Consume doesn't say when its group's start is fixed, so appends that follow the call could be skipped.
func TestAMemberCreatesNoGroupFromNow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &distantNode{answers: make(chan *api.Response), closed: make(chan struct{})}
		c := must(client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return node }))
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := c.Consume(ctx, "g", "", client.ConsumeOptions{Start: client.StartNow()}, nil)
		if !errors.Is(err, client.ErrInvalid) || node.group != nil {
			t.Errorf("got %v, and the group %q", err, node.group)
		}
	})
}

func TestASearchOfEveryShardTakesFewRoundTrips(t *testing.T) {
	if knownbug.Expect(t, "start-at-a-time-takes-200-round-trips", `it took \d+ round trips`) {
		return
	}
	var trips time.Duration
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		must(0, searchesOfEveryShard["a watch"](t.Context(), connectFromAfar(t, false)))
		trips = time.Since(began) / (20 * time.Millisecond)
	})
	if trips > 50 {
		t.Errorf("it took %d round trips", trips)
	}
}
