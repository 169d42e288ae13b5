package grpcclient

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A swampedNode sends a mark on each call, and then only reads.
type swampedNode struct {
	api.UnimplementedTidelineServer
	// appends is told how many each call brought, if any.
	appends chan int
}

func (n swampedNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	count, err := 0, call.Send(&api.Outcomes{Mark: []byte{1}})
	for err == nil {
		var r *api.AppendManyRequest
		r, err = call.Recv()
		count += len(r.GetAppends())
	}
	if count > 0 {
		n.appends <- count
	}
	return err
}

func (swampedNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	<-call.Context().Done()
	return nil
}

func TestACallerThatKeepsMovingDoesNotResendItsWholeBacklog(t *testing.T) {
	const backlog = 2000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node, server := swampedNode{appends: make(chan int, 16)}, grpc.NewServer()
	api.RegisterTidelineServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	c := New(Config{Addrs: []string{listener.Addr().String()}, Timeout: time.Minute})
	defer c.Close()
	for range backlog {
		c.AppendAsync(t.Context(), "orders", func(client.Ack, error) {}, []byte{1})
	}

	<-node.appends
	if again := <-node.appends; again > backlog/10 {
		t.Errorf("the second call brought %d appends", again)
	}
}
