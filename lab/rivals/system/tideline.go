package system

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

const metaKey = "data"

// Tideline is the program at Binary, with its default settings.
type Tideline struct{ Binary string }

func (Tideline) Name() string { return "tideline" }

func (t Tideline) Program() localcluster.Config { return localcluster.Config{Binary: t.Binary} }

func (Tideline) Prepare(ctx context.Context, c Cluster) error {
	if err := c.Init(ctx); err != nil {
		return err
	}
	return c.WaitServing(ctx)
}

func (Tideline) Leader(ctx context.Context, c Cluster) (*localcluster.Node, error) {
	return c.Leader(ctx)
}

func (Tideline) Writer(ctx context.Context, c Cluster, stream string) (*localcluster.Node, error) {
	return c.Writer(ctx, c.ShardOf(stream))
}

func (Tideline) Connect(ctx context.Context, c Cluster, _ int) (Client, error) {
	conn, err := client.New(client.Config{Addrs: c.Addrs()})
	if err != nil {
		return nil, err
	}
	if _, err := conn.Cluster(ctx); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return tidelineClient{conn}, nil
}

type tidelineClient struct{ conn *client.Client }

func (c tidelineClient) Close() { c.conn.Close() }

func (c tidelineClient) Append(ctx context.Context, stream string, payload []byte, done func(error)) {
	if err := c.conn.AppendAsync(ctx, stream, func(_ client.Ack, err error) { done(err) }, payload); err != nil {
		done(err)
	}
}

func (c tidelineClient) Discover(ctx context.Context, s Service) (int, error) {
	listing, err := c.conn.Discover(ctx, s.String(), client.DiscoverOptions{})
	return len(listing.Instances), err
}

func (c tidelineClient) Watch(ctx context.Context, t Topic, got func([]byte)) (err error) {
	var watcher *client.Watcher
	switch t.Kind {
	case workload.WatchStream:
		watcher, err = c.conn.WatchStream(ctx, t.Stream, client.WatchOptions{})
	case workload.WatchShard:
		watcher, err = c.conn.WatchShard(ctx, t.Shard, client.WatchOptions{})
	case workload.WatchService:
		watcher, err = c.conn.WatchService(ctx, t.Service.String(), client.WatchOptions{})
	case workload.WatchGroup:
		watcher, err = c.conn.WatchPrefix(ctx, t.Service.Group+"/", client.WatchOptions{})
	}
	if err != nil {
		return err
	}
	go func() {
		defer watcher.Close()
		ctx, cancel := context.WithCancel(ctx) // Or all watchers would queue for the lock of one channel.
		defer cancel()
		for {
			switch e, err := watcher.Next(ctx); {
			case err != nil:
				return
			case e.Type == client.Appended:
				got(e.Data)
			case e.Type == client.Registered && t.Kind != workload.WatchShard:
				got([]byte(e.Instance.Meta[metaKey]))
			}
		}
	}()
	return nil
}

func (c tidelineClient) Register(ctx context.Context, s Service, instance string, meta []byte, ttl time.Duration) (Lease, error) {
	in := client.Instance{Service: s.String(), Name: instance, Meta: map[string]string{metaKey: string(meta)}, TTL: ttl}
	ack, err := c.conn.RegisterOnce(ctx, in, false)
	return tidelineLease{c.conn, in.Service, instance, ack.Incarnation()}, err
}

type tidelineLease struct {
	conn              *client.Client
	service, instance string
	incarnation       uint64
}

func (l tidelineLease) Renew(ctx context.Context) error {
	err := l.conn.Renew(ctx, l.service, l.instance, l.incarnation)
	if errors.Is(err, client.ErrNoLease) {
		return ErrNoLease
	}
	return err
}

func (l tidelineLease) Deregister(ctx context.Context) error {
	_, err := l.conn.Deregister(ctx, l.service, l.instance, l.incarnation)
	return err
}
