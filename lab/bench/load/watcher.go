package load

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// auditMargin is how long an auditor overlaps with the watcher that it stands in for.
const auditMargin = 5 * time.Second

// errCurrent ends a watch: the run is over, and the watcher has had everything.
var errCurrent = errors.New("the watcher is current")

// A watcher follows one topic, through its cuts.
type watcher struct {
	*generator
	id      uint64
	role    history.Role
	machine *machine
	topic   history.Topic
	shard   uint32 // If topic is Everything.
	slow    bool
	life    period
	cuts    []period

	cursor client.Cursor
	// current has the shards in which it has had all that was written by quiet.
	current map[uint32]bool
}

// startWatchers starts this share's part of the workload's watchers and of the auditors,
// whose machine gets the pacer p.
func (g *generator) startWatchers(ctx context.Context, p *pacer) error {
	watchers := g.planWatchers()
	for number, w := range watchers {
		if w.machine = g.machines[number%g.workload.Machines]; w.machine != nil {
			w.start(ctx)
		}
	}

	auditors := g.planAuditors(watchers)
	if len(auditors) == 0 {
		return nil
	}
	m, err := g.startMachine(ctx, p, g.workload.Machines+g.Share.Index, nil, nil)
	if err != nil {
		return err
	}
	for _, w := range auditors {
		w.machine = m
		w.start(ctx)
	}
	return nil
}

// planWatchers returns the watchers of all shares, since each must draw the same.
func (g *generator) planWatchers() (watchers []*watcher) {
	shardWatchers := 0
	for i, set := range g.workload.Watchers {
		random, group := g.Plan.random(drawsOfWatchers, i), g.workload.GroupIndex(set.Group)
		ranks := draw.NewZipf(g.workload.Appends.Streams, set.Zipf)
		if set.Kind == workload.WatchService {
			ranks = draw.NewZipf(g.workload.Registrations[group].Services, set.Zipf)
		}
		for _, turn := range random.Perm(set.Count) {
			w := &watcher{generator: g, id: uint64(len(watchers) + 1), role: history.Watcher}
			if w.slow = turn < portion(set.Slow, set.Count); w.slow {
				w.role = history.Auditor
			}
			ramp := float64(g.Plan.ramp())
			w.life = period{g.Plan.Begin() + time.Duration(ramp+random.Float64()*ramp/2), history.Never}
			switch set.Kind {
			case workload.WatchService:
				w.topic = history.Service(group, ranks.Draw(random))
			case workload.WatchGroup:
				w.topic = history.Group(group)
			case workload.WatchStream:
				w.topic = history.Stream(ranks.Draw(random))
			case workload.WatchShard:
				w.topic, w.shard, w.life.from = history.Everything, uint32(shardWatchers%g.workload.Shards), 0
				shardWatchers++
			}
			watchers = append(watchers, w)
		}
	}

	machineCuts := g.Plan.cuts(workload.CutMachines, g.workload.Machines)
	for number, cuts := range g.Plan.cuts(workload.CutWatchers, len(watchers)) {
		watchers[number].cuts = union(cuts, machineCuts[number%g.workload.Machines])
	}
	return watchers
}

// planAuditors returns extra watchers for the shards that would otherwise have
// entries which nobody reads before retention removes them, or expiries which
// nobody sees when they happen. A closed load has none, since they would
// take some of the capacity that it measures.
func (g *generator) planAuditors(watchers []*watcher) (auditors []*watcher) {
	if g.workload.Appends.InFlight > 0 {
		return nil
	}
	unwatched := make([][]period, g.workload.Shards)
	for shard := range unwatched {
		unwatched[shard] = []period{{0, history.Never}}
	}
	for _, w := range watchers {
		if w.topic != history.Everything || w.slow {
			continue
		}
		unwatched[w.shard] = nil
		for _, cut := range w.cuts {
			if cut.to-cut.from+auditMargin > g.workload.Retention.D() {
				unwatched[w.shard] = append(unwatched[w.shard], period{cut.from - auditMargin, cut.to + auditMargin})
			}
		}
	}
	for shard, periods := range unwatched {
		for i, life := range periods {
			if g.Share.has(shard) {
				auditors = append(auditors, &watcher{
					generator: g, id: firstAuditor | uint64(i)<<32 | uint64(shard), role: history.Auditor,
					topic: history.Everything, shard: uint32(shard), life: life,
				})
			}
		}
	}
	return auditors
}

func (w *watcher) start(ctx context.Context) {
	w.lagging.Add(1)
	w.tasks.Go(func() {
		defer w.lagging.Add(-1)
		from, returning := w.life.from, false
		for _, cut := range w.cuts {
			if from < cut.from && !w.follow(ctx, period{from, cut.from}, returning) {
				return
			}
			if from < cut.to {
				from, returning = cut.to, true
			}
		}
		w.follow(ctx, period{from, w.life.to}, returning)
	})
}

// follow watches for one period. It reports whether the watcher was then cut off.
func (w *watcher) follow(run context.Context, during period, returning bool) bool {
	if !w.Clock.SleepUntil(run, during.from) {
		return false
	}
	ctx, cancel := context.WithTimeout(run, during.to-w.Clock.Now())
	defer cancel()

	attach := history.Record{Op: history.Attach, Role: w.role, Topic: w.topic, Got: w.Clock.Now()}
	if returning {
		attach.Due = during.from
	}
	w.record(&attach)
	watch, err := w.open(ctx)
	if err == nil && w.slow {
		context.AfterFunc(run, watch.Close)
		return false
	}
	if err == nil {
		err = w.read(ctx, watch, attach.Got, during.to)
		w.cursor = watch.Cursor()
		watch.Close()
	}

	now := w.Clock.Now()
	switch {
	case errors.Is(err, errCurrent) || run.Err() != nil:
		return false
	case now < during.to && errors.Is(err, client.ErrClosed): // Its machine was late in hanging up for a cut.
		return w.follow(run, during, returning)
	case now < during.to && ctx.Err() == nil:
		w.record(&history.Record{Op: history.Failure, Got: now, Text: err.Error()})
		return false
	}
	w.record(&history.Record{Op: history.Detach, Got: now})
	return true
}

func (w *watcher) open(ctx context.Context) (watch, error) {
	for {
		c := w.machine.awaitClient(ctx)
		if c == nil {
			return nil, ctx.Err()
		}
		watch, err := c.watch(ctx, w)
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return watch, err
		}
	}
}

// read records what the watcher gets, until it fails or is current.
func (w *watcher) read(ctx context.Context, watch watch, asked, until time.Duration) error {
	backlog := backlogReader{turns: w.backlogTurns, lane: w.machine.lane}
	for asked < until {
		e, err := watch.Next(ctx)
		if err != nil {
			return err
		}
		got := w.Clock.Now()
		if err := w.take(&e, asked, got); err != nil {
			return err
		}
		if backlog.took(got - asked) {
			got = w.Clock.Now()
		}
		asked = got
	}
	return context.DeadlineExceeded
}

// take records one event, and returns errCurrent or nil.
func (w *watcher) take(e *client.Event, asked, got time.Duration) error {
	r := history.Record{Got: got}
	switch e.Type {
	case client.Progress:
		r.Op = history.Progress
	case client.Snapshot:
		r.Op = history.Snapshot
	case client.Resync:
		r.Op = history.Resync
	default:
		w.names.describe(&r, e)
	}
	if r.Op != history.Entry {
		r.Shard, r.Offset, r.Sent, r.Staleness = e.Shard, e.Offset, asked, e.Staleness
		describeListing(&r, e.Instances)
	}
	w.record(&r)
	if r.Op == history.Progress && w.isCurrent(e.Shard, got-e.Staleness) {
		return errCurrent
	}
	return nil
}

// isCurrent notes that the watcher has had all of a shard as of some time, and
// reports whether it has now had everything that the run wrote.
func (w *watcher) isCurrent(shard uint32, asOf time.Duration) bool {
	if asOf < time.Duration(w.quiet.Load()) {
		return false
	}
	if !w.topic.IsGroup() {
		return true
	}
	if w.current == nil {
		w.current = map[uint32]bool{}
	}
	w.current[shard] = true
	return len(w.current) == w.workload.Shards
}

func (w *watcher) record(r *history.Record) {
	r.Reader = w.id
	w.machine.lane.Add(r)
}
