package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// changeTimeout is how long after the end of the load a change of members may go on.
const changeTimeout = 2 * time.Minute

// injectEvents carries out the events on nodes, each at its time, and returns
// when the load has ended and all are over.
func (r *run) injectEvents(ctx context.Context) (problems []error) {
	var (
		tasks sync.WaitGroup
		mu    sync.Mutex
		blows []blow
	)
	note := func(err error, b ...blow) {
		mu.Lock()
		defer mu.Unlock()
		if blows = append(blows, b...); err != nil {
			problems = append(problems, err)
		}
	}
	clock := r.own.Clock
	// The copy that an "old" disk needs is taken just before any event can strike.
	if clock.SleepUntil(ctx, max(r.plan.Begin(), r.plan.Measured()-time.Second)) {
		note(r.injector.Snapshot())
	}
	for i, e := range r.plan.Workload.Events {
		tasks.Go(func() {
			if at := r.plan.Measured() + e.At.D(); at >= r.plan.End() || !clock.SleepUntil(ctx, at) {
				return
			}
			r.say("%6.0fs  %s", e.At.D().Seconds(), describe(e))
			if faults.Handles(e) {
				b, err := r.inject(ctx, i, e)
				note(err, b...)
			}
		})
	}
	for clock.Now() < r.plan.End() && clock.SleepUntil(ctx, min(clock.Now()+time.Second, r.plan.End())) {
		for _, crash := range r.crashes() {
			note(crash)
		}
	}
	tasks.Wait()

	nodes := r.injector.Cluster().Nodes()
	for _, o := range outages(blows, len(nodes)) {
		record := history.Record{Op: history.Outage, Sent: o.from, Got: o.to, Text: "every node"}
		if o.node != everyNode {
			record.Node, record.Text = history.NodeID(nodes[o.node].Addr), fmt.Sprintf("node %d", o.node)
		}
		r.own.Recorder.Lane(0).Add(&record)
	}
	return problems
}

// inject carries out one event. A fault that would outlast the load is lifted when that ends.
func (r *run) inject(ctx context.Context, index int, e workload.Event) ([]blow, error) {
	clock, lane := r.own.Clock, r.own.Recorder.Lane(0)
	deadline := r.plan.End()
	if e.For == 0 {
		deadline += changeTimeout
	}
	ctx, cancel := context.WithDeadline(ctx, clock.Time(deadline))
	defer cancel()

	before := r.routes()
	lane.Add(&history.Record{Op: history.EventBegan, Offset: uint64(index), Got: clock.Now()})
	outcome, err := r.injector.Inject(ctx, e)
	ended := history.Record{Op: history.EventEnded, Offset: uint64(index), Sent: clock.At(outcome.Began), Got: clock.Now()}
	if e.For == 0 {
		clock.SleepUntil(ctx, ended.Got+2*time.Second) // For the shards to move.
	}
	ended.Text = r.describeOutcome(outcome, before)
	for _, node := range outcome.Nodes {
		ended.Members = append(ended.Members, uint64(node))
	}
	lane.Add(&ended)
	r.say("%6.0fs  %s is over: %s", (ended.Got - r.plan.Measured()).Seconds(), e.Do, ended.Text)
	if err != nil {
		return nil, err
	}
	return blowsOf(e, outcome, clock), nil
}

func describe(e workload.Event) string {
	words := []string{string(e.Do)}
	add := func(is bool, format string, value any) {
		if is {
			words = append(words, fmt.Sprintf(format, value))
		}
	}
	add(e.Node != "", "node %s", e.Node)
	if e.Zone != nil {
		words = append(words, fmt.Sprint("zone ", *e.Zone))
	}
	add(e.Peer != "", "to node %s", e.Peer)
	add(e.From != "", "from %s", e.From)
	add(e.Share != 0 && e.Do != workload.Throttle, "of a share of %g", e.Share)
	add(e.Do == workload.Throttle, "to %g", e.Share)
	add(e.Period != 0, "of every %v", e.Period)
	add(e.OverBytes != 0, "over %d bytes", e.OverBytes)
	add(e.Factor != 0, "times %g", e.Factor)
	add(e.Delay != 0, "by %v", e.Delay)
	add(e.For != 0, "for %v", e.For)
	add(e.Disk != "" && e.Disk != workload.DiskSame, "(disk: %s)", e.Disk)
	return strings.Join(words, " ")
}

// A route is a shard's epoch and the index of its writer, or -1.
type route struct {
	epoch  uint64
	writer int
}

func (r *run) routes() []route {
	addrs := r.injector.Cluster().Addrs()
	routes := make([]route, r.plan.Workload.Shards)
	for shard := range routes {
		epoch, replicas := r.observer.Route(uint32(shard))
		if routes[shard] = (route{epoch, -1}); len(replicas) > 0 {
			routes[shard].writer = slices.Index(addrs, replicas[0])
		}
	}
	return routes
}

// describeOutcome says whom an event struck, and what became of the shards meanwhile.
func (r *run) describeOutcome(outcome faults.Outcome, before []route) string {
	after, changed, example := r.routes(), 0, ""
	busiest := int(r.plan.BusiestShard(r.own.Clock.At(outcome.Began)))
	for shard, now := range after {
		was := before[shard]
		if now.epoch == was.epoch {
			continue
		}
		changed++
		if now.writer != was.writer && now.writer >= 0 && (example == "" || shard == busiest) {
			example = fmt.Sprintf("; shard %d went from epoch %d on node %d to epoch %d on node %d",
				shard, was.epoch, was.writer, now.epoch, now.writer)
		}
	}
	return fmt.Sprintf("node %s; %d shards have a new epoch%s", strings.Trim(fmt.Sprint(outcome.Nodes), "[]"), changed, example)
}
