package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// resuming returns the least request that resumes a batch's member.
func resuming(b *api.Batch, resume *api.ConsumeRequest_Resume) *api.ConsumeRequest {
	resume.Member = b.Member
	return &api.ConsumeRequest{Group: "g", Streams: new("s"), Generation: b.Generation, Resume: resume}
}

func (m *memberCall) acknowledge(r *api.AcknowledgeRequest) *api.AcknowledgeResponse {
	m.t.Helper()
	r.Member = m.first.Member
	answer, err := m.node.Acknowledge(deadline(m.t), r)
	check(m.t, err)
	return answer
}

func TestAResumedMemberKeepsAllThatItJoinedWith(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, localcluster.Config{}), deadline(t)
	old, err := callConsume(ctx, t, c.addrs[0], &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 600_000, MaxEvents: 1})
	check(t, err)
	old.acknowledge(new(api.AcknowledgeRequest))
	request := resuming(old.first, &api.ConsumeRequest_Resume{Term: 1})
	request.TtlMs = 1000
	resumed, err := callConsume(ctx, t, c.addrs[1], request)
	check(t, err)
	if valid := resumed.acknowledge(new(api.AcknowledgeRequest)).ValidMs; valid < 300_000 {
		t.Errorf("its batches are its own for %d ms", valid)
	}
	time.Sleep(1500 * time.Millisecond)
	resumed.acknowledge(new(api.AcknowledgeRequest))
	check(t, errOf(c.ownClient().Append(ctx, "s", []byte("one"), []byte("two"))))
	if b := resumed.next(); len(b.Events) != 1 {
		t.Errorf("a batch has %d events", len(b.Events))
	}
}

func TestAReceiptFromBeforeAResetSkipsNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, localcluster.Config{}), deadline(t)
	c.run("append", "s", "one")
	join := &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 600_000}
	before, err := callConsume(ctx, t, c.addrs[0], join)
	check(t, err)
	old := before.next()
	before.acknowledge(&api.AcknowledgeRequest{Ids: []uint64{old.Id}, Leave: true})
	c.run("group", "reset", "g", "--from", "oldest")

	after, err := callConsume(ctx, t, c.addrs[0], join)
	check(t, err)
	after.acknowledge(new(api.AcknowledgeRequest))
	resumed, err := callConsume(ctx, t, c.addrs[1], resuming(after.first, &api.ConsumeRequest_Resume{
		Term: 1, Acknowledged: []*api.ConsumeRequest_Acknowledged{{Receipt: old.Receipt, Handled: 1}},
	}))
	check(t, err)
	c.run("append", "s", "two")
	if e := resumed.next().Events[0]; string(e.Data) != "one" {
		t.Errorf("the group began with %q", e.Data)
	}
	_, err = callConsume(ctx, t, c.addrs[2], resuming(after.first, &api.ConsumeRequest_Resume{Term: 2, InHand: [][]byte{old.Receipt}}))
	if status.Code(err) != codes.NotFound {
		t.Errorf("with another member's batch in hand, it got %v", err)
	}
}

func TestAMemberIsResumedInAShardWithoutRoom(t *testing.T) {
	t.Parallel()
	c, ctx := shell{t, clustertest.Start(t, localcluster.Config{Shards: 1, Args: []string{"--max-shard-state", "32MiB"}}).Addrs()}, deadline(t)
	old, err := callConsume(ctx, t, c.addrs[0], &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 600_000})
	check(t, err)
	old.acknowledge(new(api.AcknowledgeRequest))
	own, name := c.ownClient(), 0
	fits := func(key string, size int) bool {
		_, err := own.Put(ctx, key, make([]byte, size), client.PutOptions{})
		if !errors.Is(err, client.ErrStateFull) {
			check(t, err)
		}
		return err == nil
	}
	const first = 1000
	fits("last", first)
	for _, size := range []int{60_000, 1000} {
		for name++; fits(fmt.Sprint(name), size); name++ {
		}
	}
	for size, step := first, 1024; step > 0; step /= 2 { // This takes the last byte.
		if fits("last", size+step) {
			size += step
		}
	}
	check(t, errOf(callConsume(ctx, t, c.addrs[1], resuming(old.first, &api.ConsumeRequest_Resume{Term: 1}))))
}
