package test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestANodeThatServesRenewManyStopsPromptly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	lease, err := service.Register(deadline(t), &api.RegisterRequest{Registration: &api.Registration{Service: "billing", Instance: "a"}})
	check(t, err)
	many := &api.RenewManyRequest{Leases: []*api.LeaseRequest{{Service: "billing", Instance: "a", Incarnation: lease.Incarnation}}}

	// Without its peers the node answers no renewal, so some are under way when its turns end.
	c.Node(1).Pause()
	c.Node(2).Pause()
	ctx, leave := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer leave()
	var calls atomic.Int64
	for range 8 {
		callers.Go(func() {
			calls.Add(1)
			_, _ = service.RenewMany(ctx, many) // Any end will do.
		})
	}
	eventually(t, "the calls have begun", func() bool { return calls.Load() == 8 })
	c.expectPromptStop(0)
}

func TestANodeStopsPromptlyWhileAMemberOfAGroupIsLeaving(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	batches, err := service.Consume(t.Context(), &api.ConsumeRequest{Group: "invoicer", Streams: new("orders/"), TtlMs: 600_000})
	check(t, err)
	first, err := batches.Recv()
	check(t, err)

	// Without its peers the node can't finish the leave, so that is under way when its turns end.
	c.Node(1).Pause()
	c.Node(2).Pause()
	ctx, giveUp := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	defer caller.Wait()
	defer giveUp()
	caller.Go(func() {
		_, _ = service.Acknowledge(ctx, &api.AcknowledgeRequest{Member: first.Member, Leave: true}) // Any end will do.
	})
	for err == nil { // The leave begins by ending this call.
		_, err = batches.Recv()
	}
	c.expectPromptStop(0)
}

// expectPromptStop fails if a node's exit waits for a call's default timeout of 30 s.
func (c cluster) expectPromptStop(node int) {
	c.t.Helper()
	c.expectStopWithin(node, 20*time.Second)
}

// gRPC waits 10 s for the SETTINGS that follow a preface.
func TestANodeStopsOnTimeBesideAHalfOpenGRPCCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	caller, err := net.Dial("tcp", c.Node(0).Addr)
	check(t, err)
	defer caller.Close()
	_, err = io.WriteString(caller, http2.ClientPreface)
	check(t, err)
	_, err = caller.Read(make([]byte, 1)) // The node's own SETTINGS.
	check(t, err)
	c.expectStopWithin(0, promisedStop)
}

// A backup tries for 5 s to release its hold, which a node that has stopped can't do.
func TestANodeStopsOnTimeWhileItServesABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	for range 40 {
		_, err := service.Append(deadline(t), &api.AppendRequest{Stream: "large", Events: [][]byte{make([]byte, 1<<20)}})
		check(t, err)
	}
	parts, err := service.Backup(t.Context(), &api.BackupRequest{Format: 5})
	for part := new(api.BackupPart); err == nil && len(part.GetPage().GetEvents()) == 0; {
		part, err = parts.Recv()
	}
	check(t, err)
	c.expectStopWithin(0, promisedStop)
}

// promisedStop is how soon a node exits after SIGTERM.
const promisedStop = 5 * time.Second

func (c cluster) expectStopWithin(node int, limit time.Duration) {
	c.t.Helper()
	began := time.Now()
	check(c.t, c.Node(node).Stop(deadline(c.t)))
	if took := time.Since(began); took > limit {
		c.t.Errorf("the node exited %v after SIGTERM", took)
	}
}
