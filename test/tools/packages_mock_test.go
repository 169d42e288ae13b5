//go:build tools

package tools

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// A uselessNode has a good pulse, but serves no renewal and no watch while a client is with it.
// Real faults seldom do that, since the node then says cut_off.
type uselessNode struct {
	api.UnimplementedTidelineServer
	visitors, refusals atomic.Int64
	renewals           *atomic.Int64
	// overlong is set by a renewal that a frozen node could keep for over half its TTL.
	overlong *atomic.Bool
}

func (n *uselessNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	n.visitors.Add(1)
	defer n.visitors.Add(-1)
	for call.Send(new(api.Outcomes)) == nil {
		time.Sleep(api.PulseInterval / 2)
	}
	return nil
}

func (n *uselessNode) Register(context.Context, *api.RegisterRequest) (*api.RegisterResponse, error) {
	return &api.RegisterResponse{Incarnation: 1}, nil
}

// A renewer decides one lease's outcome.
type renewer func(context.Context, *api.LeaseRequest) (*api.RenewResponse, error)

// start renews each lease of a batch by itself, within the batch's timeout.
func (renew renewer) start(ctx context.Context, r *api.RenewManyRequest) <-chan *api.Outcome {
	outcomes := make(chan *api.Outcome, len(r.Leases))
	for i, lease := range r.Leases {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(r.TimeoutMs)*time.Millisecond)
			defer cancel()
			_, err := renew(ctx, lease)
			outcomes <- &api.Outcome{Index: uint64(i), Code: uint32(status.Code(err))}
		}()
	}
	return outcomes
}

func serveRenewMany(ctx context.Context, r *api.RenewManyRequest, renew renewer) (*api.Outcomes, error) {
	all, outcomes := new(api.Outcomes), renew.start(ctx, r)
	for range r.Leases {
		all.Outcomes = append(all.Outcomes, <-outcomes)
	}
	return all, nil
}

// serveRenewals serves a call of RenewPipeline that has one message, as the packages send it.
func serveRenewals(call api.Tideline_RenewPipelineServer, node string, renew renewer) error {
	r, err := call.Recv()
	if err != nil {
		return err
	}
	outcomes := renew.start(call.Context(), r)
	err = call.Send(&api.Outcomes{Node: node})
	for left := len(r.Leases); left > 0 && err == nil; {
		message := &api.Outcomes{Outcomes: []*api.Outcome{<-outcomes}}
		for len(outcomes) > 0 {
			message.Outcomes = append(message.Outcomes, <-outcomes)
		}
		left -= len(message.Outcomes)
		err = call.Send(message)
	}
	return err
}

func (n *uselessNode) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	n.noteDeadline(ctx)
	return serveRenewMany(ctx, r, n.Renew)
}

func (n *uselessNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	return serveRenewals(call, "", func(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
		n.noteDeadline(call.Context())
		return n.Renew(ctx, r)
	})
}

// noteDeadline takes the context of a call that renews.
func (n *uselessNode) noteDeadline(ctx context.Context) {
	const halfTTL, rounding = 1500 * time.Millisecond, 100 * time.Millisecond
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > halfTTL+rounding {
		n.overlong.Store(true)
	}
}

func (n *uselessNode) Renew(ctx context.Context, _ *api.LeaseRequest) (*api.RenewResponse, error) {
	if n.visitors.Load() > 0 {
		code := []codes.Code{codes.Canceled, codes.DeadlineExceeded, codes.ResourceExhausted}[n.refusals.Add(1)%3]
		if code == codes.DeadlineExceeded {
			<-ctx.Done()
		}
		return nil, status.Error(code, "no room")
	}
	n.renewals.Add(1)
	return new(api.RenewResponse), nil
}

func (n *uselessNode) Watch(r *api.WatchRequest, call api.Tideline_WatchServer) error {
	if n.visitors.Load() == 0 {
		return call.Send(&api.Event{Type: api.Event_APPENDED, Data: []byte("after " + r.After)})
	}
	<-call.Context().Done()
	return nil
}

func (n *uselessNode) Read(ctx context.Context, _ *api.ReadRequest) (*api.ReadResponse, error) {
	grpc.SetTrailer(ctx, metadata.Pairs(api.ResumeTrailer, "beyond the gap"))
	return nil, status.Error(codes.DataLoss, "lost")
}

func checkDetours(t *testing.T, l language, dir string) {
	var renewals atomic.Int64
	var overlong atomic.Bool
	var addrs []string
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		server := grpc.NewServer()
		api.RegisterTidelineServer(server, &uselessNode{renewals: &renewals, overlong: &overlong})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		addrs = append(addrs, listener.Addr().String())
	}
	// The driver has both ends of the pipe, so its input never ends.
	driver := start(t, "env", script(dir, `mkfifo commands; exec <>commands; cat >commands <<-END
		{"id": 1, "do": "register", "name": "s", "instance": "i", "text": "e", "ttl": 3000}
		{"id": 2, "do": "watch", "name": "s", "after": "the cursor"}
		{"id": 3, "do": "next", "of": 2}
		{"id": 4, "do": "read", "name": "s"}
		END
		`+l.exec("driver"), addrVariable(addrs...))...)
	await(t, driver.output, "after the cursor", "beyond the gap")
	await(t, func() string { return strconv.FormatBool(renewals.Load() > 2) }, "true")
	if overlong.Load() {
		t.Error("a renewal would wait for a frozen node until its lease was at risk")
	}
}
