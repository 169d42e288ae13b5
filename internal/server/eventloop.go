package server

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server/gateway"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/server/stall"
)

// outOfTouchAfter is long enough that one slow turn doesn't send gRPC callers to other
// nodes. With the suspicion timeout and a pulse's interval, it stays below api.PulseTimeout.
const outOfTouchAfter = 150 * time.Millisecond

// strainedOutOfTouchAfter takes its place for strainMemory after the cluster was found strained.
// The shortest lease still outlasts it.
const (
	strainedOutOfTouchAfter = time.Second
	strainMemory            = 10 * time.Second
)

var (
	errStopped = errors.New("the node has stopped")
	started    = time.Now()
)

// now is the node's clock: monotonic, and positive from the start.
func now() time.Duration { return time.Since(started) + time.Hour }

// An eventLoop runs the node, one turn (an iteration of the loop) at a time. A turn is whatever has arrived
// and then one Flush, so batches grow with the load, and a lone request waits for
// nothing. The poller's protocol thread takes them all.
type eventLoop struct {
	// addr is the node's advertised address.
	addr   string
	inbox  *inbox
	relay  relayLoop
	log    *slog.Logger
	stalls *stall.Log
	// poller has the connections of clients and peers.
	poller *poller.Poller
	guard  *guard.Guard
	// notary is set before the first turn.
	notary *notary
	// handshakeLag and recentStatus are the port's. They are set before the first turn.
	recentStatus *statusCache
	handshakeLag func() time.Duration
	// ended takes the first reason to stop, which is nil after a handover.
	ended  chan error
	ending atomic.Bool
	// stopped is closed when run returns.
	stopped chan struct{}
	// cluster is the id of the node's cluster as of its last turn.
	cluster atomic.Uint64
	// clusterVersion is that of its map, or 0 if it has none.
	clusterVersion atomic.Uint32
	// lastReach is what a turn last found of the node's reach.
	lastReach atomic.Pointer[timedReach]
	standbys  gateway.Standbys
	// tokensGoodUntil is the node's TokensGoodUntil, as of the last turn.
	tokensGoodUntil atomic.Int64
	// clockBase is the same for its ClockBase.
	clockBase atomic.Int64
	// arrivals has, for each of the poller's sets, the requests that its thread has read and not yet offered to the inbox.
	arrivals [poller.MaxSets]arrivals

	turn      sync.Mutex // is held for a turn, and guards the rest
	node      *node.Node
	running   bool // False until run has begun.
	inputs    turnInputs
	turnBegan time.Duration
	inTurns   time.Duration // The total time that they have taken.
	leaveBy   time.Duration // 0 until the node is told to leave.
}

func newEventLoop(log *slog.Logger) (l *eventLoop, err error) {
	l = &eventLoop{log: log, stalls: stall.NewLog(log), ended: make(chan error, 1), stopped: make(chan struct{})}
	l.lastReach.Store(new(timedReach))
	l.handshakeLag = func() time.Duration { return 0 }
	l.inbox = newInbox(func() { l.poller.Wake() })
	l.relay.wake = func() { l.poller.WakeRelay() }
	l.poller, err = poller.New(poller.Config{
		CPUs: cpus(), SpareProcessor: spareProcessors > 0,
		Turn: l.takeTurn, Read: l.offerArrivals, Relay: l.relay.flush, Stalls: l.stalls, DescribeTurn: l.inputs.describe,
	})
	return l, err
}

// run lets the node have turns, until ctx has ended and the node has
// handed over, or until the node or its disk fails.
func (l *eventLoop) run(ctx context.Context) error {
	defer close(l.stopped)
	defer context.AfterFunc(ctx, func() { l.inbox.post(l.leave) })()
	l.turn.Lock()
	l.running = true
	l.turn.Unlock()
	l.poller.Wake()

	err := <-l.ended
	l.turn.Lock() // A turn may still be under way.
	defer l.turn.Unlock()
	return err
}

// takeTurn is poller.Config.Turn.
func (l *eventLoop) takeTurn() (next time.Duration) {
	l.turn.Lock()
	defer l.turn.Unlock()
	if !l.running || l.ending.Load() {
		return timing.Tick
	}
	return l.step() - now()
}

// step is the turn itself. It returns when the next is due.
func (l *eventLoop) step() (next time.Duration) {
	began := now()
	l.turnBegan = began
	handled := l.inputs.handle(l.inbox, began, l.handle)
	if next = l.node.Flush(); l.inbox.hasMore() || len(l.inputs.deferred) > 0 {
		next = began
	}
	at := now()
	l.inputs.flushing = at - handled
	l.inTurns += at - began
	l.noteReach(at)
	l.poller.SetLeastGap(l.node.TurnGap())
	if m := l.node.Map(); m != nil && (m.Cluster != l.cluster.Load() || uint32(m.ClusterVersion()) != l.clusterVersion.Load()) {
		l.clusterVersion.Store(uint32(m.ClusterVersion()))
		l.cluster.Store(m.Cluster)
	}
	l.clockBase.Store(l.node.ClockBase())
	l.tokensGoodUntil.Store(int64(l.node.TokensGoodUntil()))
	l.notary.follow(l.node.Map())

	switch {
	case l.node.Err() != nil:
		l.end(l.node.Err())
	case l.leaveBy == 0:
	case l.node.Left():
		l.end(nil)
	case now() > l.leaveBy:
		l.log.Warn("stopping without a complete handover: other nodes will take over as after a crash")
		l.end(nil)
	}
	return next
}

// A timedReach was found at a time. The other two are when the last such was found.
type timedReach struct {
	node.Reach
	at, inTouchAt, strainedAt time.Duration
}

func (l *eventLoop) noteReach(at time.Duration) {
	last, reach := l.lastReach.Load(), l.node.Reach()
	if !slices.Equal(reach.Silent, last.Silent) {
		defer l.standbys.Tell(reach)
	} else if at-last.at < timing.Tick {
		return
	}
	found := &timedReach{reach, at, last.inTouchAt, last.strainedAt}
	if found.Strained {
		found.strainedAt = at
	}
	if found.InTouch() {
		found.inTouchAt = at
	}
	l.lastReach.Store(found)
}

// reach returns the node's reach. Any goroutine may call it.
func (l *eventLoop) reach() node.Reach { return l.lastReach.Load().asOf(now()) }

// asOf overlooks a moment out of touch.
func (last *timedReach) asOf(at time.Duration) node.Reach {
	moment := outOfTouchAfter
	if at-last.strainedAt < strainMemory {
		moment = strainedOutOfTouchAfter
	}
	switch {
	case at-last.inTouchAt < moment:
		return node.Reach{Beyond: last.Beyond}
	case at-last.at < moment:
		return last.Reach
	}
	return node.Reach{Unfit: true} // Its turns have stopped.
}

// timeOfDay is guard.Guard.TimeOfDay. Any goroutine may call it.
func (l *eventLoop) timeOfDay() time.Time {
	if base := l.clockBase.Load(); base != 0 {
		return time.UnixMilli(base).Add(now())
	}
	return time.Now()
}

// tokensInDoubt is guard.Guard.InDoubt. Any goroutine may call it.
func (l *eventLoop) tokensInDoubt() bool { return now() >= time.Duration(l.tokensGoodUntil.Load()) }

// clientLag implements node.World. A renewal waits first in its socket, and then in the inbox.
func (l *eventLoop) clientLag() time.Duration {
	return max(l.poller.Lag(), l.inbox.renewalLag(now()))
}

// writeLag implements node.World.
func (l *eventLoop) writeLag() time.Duration { return max(l.poller.Lag(), l.inbox.writeLag(now())) }

// renewalLag implements node.World.
func (l *eventLoop) renewalLag() (shared, handshakes time.Duration, byTenant map[access.Tenant]time.Duration) {
	byTenant = map[access.Tenant]time.Duration{}
	for payer, lag := range l.poller.RenewalLags() {
		if payer == access.NoTenant {
			shared = lag
		} else {
			byTenant[tenantOf(payer)] = lag
		}
	}
	for _, tenant := range l.inbox.turnedAway(now()) {
		byTenant[tenant] = math.MaxInt64
	}
	return max(shared, l.inbox.renewalLag(now())), l.handshakeLag(), byTenant
}

// background implements node.World.
func (l *eventLoop) background(work, done func()) {
	go func() {
		work()
		l.inbox.post(done)
	}()
}

// timeInTurns implements node.World.
func (l *eventLoop) timeInTurns() time.Duration { return l.inTurns }

func (l *eventLoop) leave() {
	l.log.Info("handing over before stopping")
	l.leaveBy = now() + timing.LeaveLimit
	l.node.Leave()
}

func (l *eventLoop) handle(in *input) {
	switch {
	case in.envelope != nil:
		l.node.Receive(in.envelope)
		in.envelope.Recycle()
	case in.append.Encoded != nil:
		in.session.opened().HandleAppend(in.append)
	case in.session != nil:
		in.session.handle(in.request)
	default:
		in.call()
	}
}

// end stops the loop, and makes run return err. Any goroutine may call it.
func (l *eventLoop) end(err error) {
	if !l.ending.Swap(true) {
		l.ended <- err
	}
}

// status asks the node for its status. Any goroutine may call it.
func (l *eventLoop) status() (*api.NodeStatus, error) {
	return askNode(context.Background(), l, (*node.Node).Status)
}

// measures is metrics.Source.Measures.
func (l *eventLoop) measures(ctx context.Context) (*node.Measures, error) {
	return askNode(ctx, l, (*node.Node).Measures)
}

// askNode has a turn call a function, and waits for its result.
func askNode[T any](ctx context.Context, l *eventLoop, ask func(*node.Node) *T) (*T, error) {
	answer := make(chan *T, 1)
	l.inbox.post(func() { answer <- ask(l.node) })
	select {
	case result := <-answer:
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-l.stopped:
		return nil, errStopped
	}
}
