package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/guard"
	"github.com/harborline/tideline/internal/node"
	"github.com/harborline/tideline/internal/poller"
)

// handoverLimit is how long a node that was told to stop tries to hand over.
const handoverLimit = 3 * time.Second

var (
	errStopped = errors.New("the node has stopped")
	started    = time.Now()
)

// now is the node's clock: monotonic, and positive from the start.
func now() time.Duration { return time.Since(started) + time.Hour }

// A loop is the node's one thread.
type loop struct {
	node  *node.Node
	inbox *inbox
	log   *slog.Logger
	// clients has the sessions' connections.
	clients *poller.Poller
	guard   *guard.Guard
	// failed takes the disk's first error.
	failed chan error
	// stopped is closed when run returns.
	stopped chan struct{}
}

func newLoop(log *slog.Logger) *loop {
	return &loop{inbox: newInbox(), log: log, failed: make(chan error, 1), stopped: make(chan struct{})}
}

// run takes turns until ctx has ended and the node has handed over, or until the
// node or its disk fails. A turn is whatever has arrived and then one Flush, so
// batches grow with the load, and a lone request waits for nothing.
func (l *loop) run(ctx context.Context) error {
	defer close(l.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var (
		batch   []input
		stop    = ctx.Done()
		leaveBy time.Duration // 0 until the node is told to leave.
	)
	for {
		select {
		case <-l.inbox.ready:
		case <-timer.C:
		case err := <-l.failed:
			return err
		case <-stop:
			l.log.Info("handing over before stopping")
			stop, leaveBy = nil, now()+handoverLimit
			l.node.Leave()
		}

		batch = l.inbox.take(batch[:0])
		for i := range batch {
			l.handle(&batch[i])
		}
		clear(batch)
		next := l.node.Flush()
		l.clients.Flush()
		// While turns are paced the next comes soon anyway, and moving a timer can cost a wake-up.
		if !l.inbox.paced.Load() {
			timer.Reset(next - now())
		}

		switch {
		case l.node.Err() != nil:
			return l.node.Err()
		case leaveBy == 0:
		case l.node.Left():
			return nil
		case now() > leaveBy:
			l.log.Warn("stopping without a complete handover: other nodes will take over as after a crash")
			return nil
		}
	}
}

func (l *loop) handle(in *input) {
	switch {
	case in.envelope != nil:
		l.node.Receive(in.envelope)
	case in.request != nil:
		in.session.handle(in.request)
	default:
		in.call()
	}
}

// fail stops the loop with err. Any goroutine may call it.
func (l *loop) fail(err error) {
	select {
	case l.failed <- err:
	default:
	}
}

// status asks the node for its status. Any goroutine may call it.
func (l *loop) status(ctx context.Context) (*api.NodeStatus, error) {
	answer := make(chan *api.NodeStatus, 1)
	l.inbox.post(func() { answer <- l.node.Status() })
	select {
	case status := <-answer:
		return status, nil
	case <-l.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
