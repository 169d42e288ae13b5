package test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
	began := time.Now()
	check(t, c.Node(0).Stop(deadline(t)))
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("the node exited %v after SIGTERM", took)
	}
}
