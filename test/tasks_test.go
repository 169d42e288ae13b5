package test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestACommandAsksForARetryAndFinishesInADrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "task")
	const command = `echo '{"type": "try", "data": "'$TIDELINE_ATTEMPT'"}'
		if [ $TIDELINE_ATTEMPT = 1 ]; then echo 1s >$TIDELINE_RETRY_AFTER_FILE; exit 1; fi
		sleep 6; cat`
	began := time.Now()
	member := c.start("consume", "g", "--streams", "s", "--drain", "1h", "--", "sh", "-c", command)
	for member.next("try").Data != "2" {
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("the retry came within %v", took)
	}
	member.signal(syscall.SIGTERM).next("event") // That takes longer than the default allows.
	member.finish(0)
	if group := c.run("groups", "g")[0]; group.Lag != 0 || len(group.Members) != 0 {
		t.Errorf("after the drain the group is %+v", group)
	}
}

// A memberCall is a call of Consume at one node.
type memberCall struct {
	t       *testing.T
	node    api.TidelineClient
	batches api.Tideline_ConsumeClient
	first   *api.Batch
}

func callConsume(ctx context.Context, t *testing.T, addr string, r *api.ConsumeRequest) (*memberCall, error) {
	conn, err := grpc.NewClient(addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	call := &memberCall{t: t, node: api.NewTidelineClient(conn)}
	if call.batches, err = call.node.Consume(ctx, r); err == nil {
		call.first, err = call.batches.Recv()
	}
	return call, err
}

func (m *memberCall) next() *api.Batch {
	for {
		b, err := m.batches.Recv()
		if check(m.t, err); len(b.Events) > 0 {
			return b
		}
	}
}

func TestAMemberIsResumedAtAnotherNodeAndItsEarlierCallEnds(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, localcluster.Config{}), deadline(t)
	request := &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 600_000, MaxEvents: 1}
	for _, event := range []string{"one", "two", "three"} {
		c.run("append", "s", event)
	}
	old, err := callConsume(ctx, t, c.addrs[0], request)
	check(t, err)
	one := old.next()
	check(t, errOf(old.node.Acknowledge(ctx, &api.AcknowledgeRequest{Member: one.Member, Ids: []uint64{one.Id}})))
	two := old.next()

	resume := func(addr string, term uint64, inHand []byte) (*memberCall, error) {
		request.Generation = two.Generation
		request.Resume = &api.ConsumeRequest_Resume{
			Member: two.Member, Term: term, InHand: [][]byte{inHand}, Acknowledged: []*api.ConsumeRequest_Acknowledged{{Receipt: one.Receipt, Handled: 1}},
		}
		return callConsume(ctx, t, addr, request)
	}
	resumed, err := resume(c.addrs[1], 2, two.Receipt)
	check(t, err)
	for err == nil {
		_, err = old.batches.Recv()
	}
	if status.Code(err) != codes.NotFound || !two.Resumable {
		t.Errorf("the earlier call has ended with %v", err)
	}
	if _, err := resume(c.addrs[2], 1, two.Receipt); status.Code(err) != codes.NotFound {
		t.Errorf("a late call with an earlier term got %v", err)
	}
	if _, err := resume(c.addrs[2], 3, []byte("garbled")); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a garbled receipt got %v", err)
	}

	check(t, errOf(resumed.node.Acknowledge(ctx, &api.AcknowledgeRequest{Member: resumed.first.Member, Ids: []uint64{two.Id}})))
	if e := resumed.next().Events[0]; string(e.Data) != "three" || e.GetAttempt() != 1 {
		t.Errorf("after the resumption came %v", e)
	}
	if members := c.run("groups", "g")[0].Members; len(members) != 1 {
		t.Errorf("the members are %v", members)
	}
}
