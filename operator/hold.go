package operator

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// holdGap is the time between renewals of a hold, and how long each is tried. The cluster keeps one for 30 s.
const holdGap = 5 * time.Second

// HoldRetention keeps events from ageing out until release is called, as a backup must. It takes an
// admin of all names. The hold lapses soon after ctx ends, keeps events for a limited time, and gives way to
// --max-bytes. If the cluster doesn't agree within seconds, the call returns anyway and goes on asking.
// So the caller must still be ready for ErrTrimmed.
func (op *Operator) HoldRetention(ctx context.Context) (release func()) {
	id := rand.Uint64() | 1
	ctx, cancel := context.WithCancel(ctx)
	op.changeHold(ctx, &api.Admin{Hold: id})
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-time.After(holdGap):
				op.changeHold(ctx, &api.Admin{Hold: id})
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		renewing.Wait()
		op.changeHold(context.WithoutCancel(ctx), &api.Admin{Hold: id, ReleaseHold: true})
	}
}

// changeHold asks one node after another, until one has the change in its map.
func (op *Operator) changeHold(ctx context.Context, change *api.Admin) {
	ctx, cancel := context.WithTimeout(ctx, holdGap)
	defer cancel()
	// It begins anywhere, so that a node with an old map can't be the only one to get the renewals.
	for try := rand.N(1 << 16); ctx.Err() == nil; try++ {
		if nodes := op.calls.Nodes(); len(nodes) > 0 {
			err := op.calls.AskOne(ctx, op.calls.Now()+clientcore.AdminTimeout, nodes[try%len(nodes)], change).Err
			if err == nil || errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrDenied) {
				return
			}
		}
		select {
		case <-time.After(clientcore.AdminInterval):
		case <-ctx.Done():
		}
	}
}
