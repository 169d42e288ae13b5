package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/thin"
	"github.com/harborline/tideline/lab/bench/workload"
)

// CheckThin explains why thin clients can't play the plan, if they can't.
func (p *Plan) CheckThin() error {
	w := p.Workload
	hangsUp := func(e workload.Event) bool { return e.Do == workload.CutWatchers || e.Do == workload.CutMachines }
	switch {
	case p.Followers || p.MaxStaleness > 0:
		return errors.New("thin clients read only at writers: leave out --followers and --max-staleness")
	case w.Replays.Rate > 0:
		return errors.New("thin clients make no replays: take them out of the workload")
	case slices.ContainsFunc(w.Watchers, func(set workload.Watchers) bool { return set.Slow > 0 }):
		return errors.New("thin clients have no slow watchers: take them out of the workload")
	case slices.ContainsFunc(w.Events, hangsUp):
		return errors.New("thin clients never hang up: take cut_watchers and cut_machines out of the workload")
	}
	return nil
}

// newThinLoop returns the loop in which the pacer's goroutine runs its machines' thin clients.
func (p *pacer) newThinLoop() (*thin.Loop, error) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1) // The pacer keeps a processor even while it sleeps.
	config := thin.Config{Addrs: p.Addrs, Shards: p.workload.Shards, Dial: p.Dial, Timeout: Timeout, Post: p.post}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return thin.NewLoop(p.ctx, config)
}

// A thinCaller is a thin client, which belongs to its pacer's goroutine. Only that one
// calls AppendAsync. The other methods hand their requests to it.
type thinCaller struct {
	thin  *thin.Client
	pacer *pacer
	// phase is the time from which all the machine's renewals are counted. The Go
	// client renews its leases together too, and the nodes' cost depends on that.
	phase time.Time
}

func (p *pacer) newThinCaller() *thinCaller {
	const longestInterval = api.MaxTTL
	return &thinCaller{p.thin.NewClient(), p, time.Now().Add(-time.Duration(p.extra.Int64N(int64(longestInterval))))}
}

// Cluster only waits for the routes.
func (c *thinCaller) Cluster(ctx context.Context) (client.Cluster, error) {
	select {
	case <-c.thin.Routed():
		return client.Cluster{}, nil
	case <-ctx.Done():
		return client.Cluster{}, ctx.Err()
	}
}

func (c *thinCaller) AppendAsync(_ context.Context, stream string, done func(client.Ack, error), events ...[]byte) error {
	shard := c.pacer.shardOf(stream)
	c.thin.Append(stream, events[0], func(r *api.Response, err error) { done(thinAck(shard, r), thinError(err)) })
	return nil
}

func (c *thinCaller) RenewAsync(_ context.Context, service, instance string, incarnation uint64, done func(error)) error {
	c.pacer.post(func() {
		renew := &api.Renew{Service: service, Instance: instance, Incarnation: incarnation}
		c.thin.Renew(renew, func(_ *api.Response, err error) { done(thinError(err)) })
	})
	return nil
}

// await has the pacer make a request, and returns what convert makes of its answer.
func await[T any](ctx context.Context, c *thinCaller, request func(thin.Done), convert func(*api.Response) (T, error)) (T, error) {
	var outcome struct {
		value T
		err   error
	}
	ended := make(chan struct{})
	c.pacer.post(func() {
		request(func(r *api.Response, err error) {
			if outcome.err = thinError(err); err == nil {
				outcome.value, outcome.err = convert(r)
			}
			close(ended)
		})
	})
	select {
	case <-ended:
		return outcome.value, outcome.err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

func (c *thinCaller) change(ctx context.Context, how func(*api.Instance, thin.Done), in *api.Instance) (client.Ack, error) {
	return await(ctx, c, func(done thin.Done) { how(in, done) }, func(r *api.Response) (client.Ack, error) {
		ack := thinAck(c.pacer.shardOf(in.Service), r)
		ack.Writer = strings.Clone(ack.Writer)
		return ack, nil
	})
}

func (c *thinCaller) Deregister(ctx context.Context, service, instance string, incarnation uint64) (client.Ack, error) {
	return c.change(ctx, c.thin.Deregister, &api.Instance{Service: service, Instance: instance, Incarnation: incarnation})
}

func (c *thinCaller) register(ctx context.Context, in client.Instance, o client.LeaseOptions) (keeper, client.Ack, error) {
	first := c.nextRenewal(o)
	ack, err := c.change(ctx, c.thin.Register, &api.Instance{
		Service: in.Service, Instance: in.Name, Endpoint: in.Endpoint, Meta: in.Meta, TtlMs: uint32(in.TTL.Milliseconds()),
	})
	if err != nil {
		return nil, client.Ack{}, err
	}
	in.Incarnation = ack.Incarnation()
	return keep(c, in, o, first), ack, nil
}

func (c *thinCaller) resume(_ context.Context, in client.Instance, o client.LeaseOptions) (keeper, error) {
	k := keep(c, in, o, c.nextRenewal(o))
	k.renew(time.Now())
	return k, nil
}

func (c *thinCaller) nextRenewal(o client.LeaseOptions) time.Time {
	return c.phase.Add(time.Since(c.phase).Truncate(o.RenewEvery) + o.RenewEvery)
}

func (c *thinCaller) Discover(ctx context.Context, service string, _ client.DiscoverOptions) (client.Listing, error) {
	return await(ctx, c, func(done thin.Done) { c.thin.Lookup(service, done) }, func(r *api.Response) (client.Listing, error) {
		instances, err := thinSnapshot(r)
		return client.Listing{Instances: instances, Shards: []client.ShardState{{Shard: c.pacer.shardOf(service), Next: r.Next}}}, err
	})
}

func (c *thinCaller) ReadLast(context.Context, string, int, time.Duration) (client.Page, error) {
	return client.Page{}, errors.ErrUnsupported // CheckThin refuses replays.
}

// Close does nothing: the pacer closes its whole loop.
func (c *thinCaller) Close() error { return nil }

// A thinWatch records each delivery on the pacer's goroutine, as it arrives. The watcher's
// own goroutine sleeps in Next until the watch is over, and gets no event.
type thinWatch struct {
	*watcher
	// asked is when it subscribed. A thin client doesn't know how long a mark was on
	// its way, so that is all that the checker can hold a mark's staleness to.
	asked time.Duration
	over  bool
	ended chan error
}

func (c *thinCaller) watch(_ context.Context, w *watcher) (watch, error) {
	filter, shards := &api.Filter{Kind: api.Filter_SHARD}, []uint32{w.shard}
	if w.topic != history.Everything {
		filter.Name = w.names.of(w.topic)
		shards[0] = w.shardOf(filter.Name)
	}
	switch {
	case w.topic.IsStream():
		filter.Kind = api.Filter_STREAM
	case w.topic.IsService():
		filter.Kind = api.Filter_SERVICE
	case w.topic.IsGroup():
		filter.Kind, shards = api.Filter_PREFIX, nil
		for shard := range uint32(w.workload.Shards) {
			shards = append(shards, shard)
		}
	}
	t := &thinWatch{watcher: w, asked: w.Clock.Now(), ended: make(chan error, 1)}
	c.pacer.post(func() {
		for _, shard := range shards {
			c.thin.Subscribe(shard, filter, func(r *api.Response, err error) { t.onAnswer(shard, r, err) })
		}
	})
	return t, nil
}

func (t *thinWatch) onAnswer(shard uint32, r *api.Response, err error) {
	if t.over {
		return
	}
	if err == nil {
		err = t.deliver(shard, r)
	}
	if t.over = err != nil; t.over {
		t.ended <- err
	}
}

// deliver returns errCurrent once the watcher has had everything.
func (t *thinWatch) deliver(shard uint32, r *api.Response) (err error) {
	got := t.Clock.Now()
	if r.Restart != api.Restart_RESTART_NONE || len(r.Entries) == 0 {
		e := client.Event{Type: client.Progress, Shard: shard, Offset: r.Next, Staleness: time.Duration(r.StalenessUs) * time.Microsecond}
		switch r.Restart {
		case api.Restart_RESTART_FIRST:
			e.Type = client.Snapshot
		case api.Restart_RESTART_RESYNC:
			e.Type = client.Resync
		}
		if e.Instances, err = thinSnapshot(r); err == nil {
			err = t.take(&e, t.asked, got)
		}
		return err
	}
	for _, entry := range r.Entries {
		e := client.Event{Type: client.EventType(entry.Kind), Shard: shard, Epoch: entry.Epoch, Offset: entry.Offset, Name: entry.Name, Data: entry.Data}
		if entry.Kind != api.Entry_EVENT {
			var in api.Instance
			if err := in.UnmarshalVTUnsafe(entry.Data); err != nil {
				return err
			}
			e.Instance = new(thinInstance(&in))
		}
		_ = t.take(&e, t.asked, got) // Only a mark can end a watch.
	}
	return nil
}

func (t *thinWatch) Next(ctx context.Context) (client.Event, error) {
	select {
	case err := <-t.ended:
		return client.Event{}, err
	case <-ctx.Done():
		return client.Event{}, ctx.Err()
	}
}

// Cursor and Close have nothing to do, since a thin watch is never cut off.
func (t *thinWatch) Cursor() client.Cursor { return "" }
func (t *thinWatch) Close()                {}

// thinAck's Writer points into r, which is nil if the write failed.
func thinAck(shard uint32, r *api.Response) client.Ack {
	return client.Ack{Shard: shard, Epoch: r.GetEpoch(), Offset: r.GetOffset(), Count: 1, Writer: r.GetWriter(), WriterBoot: r.GetWriterBoot()}
}

// thinError tells a lease that is gone. The outcome of any other failure counts as unknown.
func thinError(err error) error {
	if answer, ok := errors.AsType[*thin.Error](err); ok && (answer.Code == api.Code_NO_LEASE || answer.Code == api.Code_REPLACED) {
		return fmt.Errorf("%w: %w", client.ErrNoLease, err)
	}
	return err
}

// thinSnapshot keeps no reference to r.
func thinSnapshot(r *api.Response) (all []client.Instance, err error) {
	for _, encoded := range r.Snapshot {
		var service api.Instances
		if err := service.UnmarshalVTUnsafe(slices.Clone(encoded)); err != nil {
			return nil, err
		}
		all = slices.Grow(all, len(service.Instances))
		for _, in := range service.Instances {
			all = append(all, thinInstance(in))
		}
	}
	return all, nil
}

// thinInstance has the fields that the bench records.
func thinInstance(in *api.Instance) client.Instance {
	return client.Instance{
		Service: in.Service, Name: in.Instance, Incarnation: in.Incarnation, Endpoint: in.Endpoint, Meta: in.Meta,
		Draining: in.Draining, Unheard: in.Unheard, TTL: time.Duration(in.TtlMs) * time.Millisecond,
	}
}
