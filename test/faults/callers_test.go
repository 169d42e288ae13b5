//go:build linux && slow

package faults_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

// These callers follow the rules of docs/grpc.md.

func (c *cluster) gateway(n *localcluster.Node) api.TidelineClient {
	conn, err := grpc.NewClient("passthrough:///"+n.Addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.must(err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return api.NewTidelineClient(conn)
}

func (c *cluster) allBut(nodes ...*localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(c.Cluster().Nodes(), func(n *localcluster.Node) bool { return slices.Contains(nodes, n) })
}

// replicasOf returns those of a shard, the writer first.
func (c *cluster) replicasOf(shard uint32) (nodes []*localcluster.Node) {
	direct := c.client()
	_, err := direct.Append(c.ctx, streamOn(shard), []byte("x"))
	c.must(err)
	_, addrs := direct.Route(shard)
	for _, addr := range addrs {
		all := c.Cluster().Nodes()
		nodes = append(nodes, all[slices.IndexFunc(all, func(n *localcluster.Node) bool { return n.Addr == addr })])
	}
	return nodes
}

func TestAWatcherLeavesANodeThatIsCutOff(t *testing.T) {
	c := start(t, 3)
	stream, first := streamOn(0), c.writer()
	ctx, leave := context.WithCancel(c.ctx)
	defer leave()
	watch, err := c.gateway(first).Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: stream}})
	c.must(err)
	_, err = watch.Recv()
	c.must(err)

	c.during(workload.Event{Do: workload.Isolate, Node: workload.NodeAt(first.Index), From: workload.FromPeers}, func() {
		silence := time.AfterFunc(5*time.Second, leave)
		for pulses := 0; err == nil; pulses++ {
			if pulses > 5 {
				t.Fatal("the watch keeps its pulse, where no event can come")
			}
			_, err = watch.Recv()
			silence.Reset(5 * time.Second)
		}
	})
}

// Only the smaller side can serve the shard, since it has the writer and a follower.
func TestAPipelineFindsTheSideOfASplitThatCanServeIt(t *testing.T) {
	c := start(t, 5)
	time.Sleep(4 * time.Second) // Until the writers are at home.
	pair := c.replicasOf(0)[:2]
	rest := c.allBut(pair...)
	for _, a := range pair {
		for _, b := range rest {
			fault, err := c.Begin(c.ctx, workload.Event{Do: workload.CutLink, Node: workload.NodeAt(a.Index), Peer: workload.NodeAt(b.Index)})
			c.must(err)
			defer func() { c.must(fault.Lift()) }()
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for i, nodes := 0, append(rest, pair...); !c.appendsUnlessCutOff(ctx, nodes[i%len(nodes)], streamOn(0)); i++ {
	}
}

// appendsUnlessCutOff reports whether a pipeline to n stores an event before it says cut_off.
func (c *cluster) appendsUnlessCutOff(ctx context.Context, n *localcluster.Node, stream string) bool {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	call, err := c.gateway(n).AppendPipeline(ctx)
	c.must(err)
	c.must(call.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{{Stream: stream, Events: [][]byte{{1}}}}}))
	for {
		message, err := call.Recv()
		c.must(err)
		if message.CutOff || len(message.Outcomes) > 0 {
			return len(message.Outcomes) > 0 && message.Outcomes[0].Code == 0
		}
	}
}
