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

// dial returns a client of a server of its own.
func dial(t *testing.T, node api.TidelineServer) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	c := New(Config{Addrs: []string{listener.Addr().String()}, Timeout: time.Minute})
	t.Cleanup(func() { c.Close() })
	return c
}

func TestACallerThatKeepsMovingDoesNotResendItsWholeBacklog(t *testing.T) {
	const backlog = 2000
	node := swampedNode{appends: make(chan int, 16)}
	c := dial(t, node)
	for range backlog {
		c.AppendAsync(t.Context(), "orders", func(client.Ack, error) {}, []byte{1})
	}

	<-node.appends
	if again := <-node.appends; again > backlog/10 {
		t.Errorf("the second call brought %d appends", again)
	}
}

// A strandedNode stores the appends of every stream but "dead", and sends each caller away after a second.
type strandedNode struct {
	swampedNode
	// left is told when a call ends.
	left chan struct{}
}

func (n strandedNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	stored := make(chan uint64, 1)
	go func() {
		for index := uint64(0); ; {
			r, err := call.Recv()
			if err != nil {
				return
			}
			for _, a := range r.Appends {
				if a.Stream != "dead" {
					stored <- index
				}
				index++
			}
		}
	}()
	for began := time.Now(); ; time.Sleep(api.PulseInterval / 2) {
		pulse := &api.Outcomes{Mark: []byte{1}, CutOff: time.Since(began) > time.Second}
		if len(stored) > 0 {
			pulse.Outcomes = []*api.Outcome{{Index: <-stored, Write: new(api.WriteResponse)}}
		}
		if err := call.Send(pulse); err != nil {
			n.left <- struct{}{}
			return err
		}
	}
}

func TestADeadShardsBacklogDoesNotStopTheOtherAppendsOfACallerThatItKeepsMoving(t *testing.T) {
	node := strandedNode{left: make(chan struct{}, 1000)}
	c := dial(t, node)
	for range 2 * firstWindow {
		c.AppendAsync(t.Context(), "dead", func(client.Ack, error) {}, []byte{1})
	}
	<-node.left

	done := make(chan error, 1)
	c.AppendAsync(t.Context(), "orders", func(_ client.Ack, err error) { done <- err }, []byte{1})
	select {
	case err := <-done:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the append to a shard that works is still waiting")
	}
}
