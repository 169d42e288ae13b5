package load

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/grpcclient"
)

// A caller is a machine's way to the cluster: the Go client, gRPC, or a thin client.
type caller interface {
	Cluster(context.Context) (client.Cluster, error)
	AppendAsync(ctx context.Context, stream string, done func(client.Ack, error), events ...[]byte) error
	RenewAsync(ctx context.Context, service, instance string, incarnation uint64, done func(error)) error
	Deregister(ctx context.Context, service, instance string, incarnation uint64) (client.Ack, error)
	Discover(ctx context.Context, service string, o client.DiscoverOptions) (client.Listing, error)
	ReadLast(ctx context.Context, stream string, count int, maxStaleness time.Duration) (client.Page, error)
	Close() error
	// register and resume are like the Go client's Register and Resume.
	register(context.Context, client.Instance, client.LeaseOptions) (keeper, client.Ack, error)
	resume(context.Context, client.Instance, client.LeaseOptions) (keeper, error)
	// watch starts w's topic from w's cursor. ctx covers only the start.
	watch(ctx context.Context, w *watcher) (watch, error)
}

// A keeper renews one lease. Of its Status, only whether it has Ended and why are used.
type keeper interface {
	Status() client.LeaseStatus
	Abandon()
}

type watch interface {
	Next(context.Context) (client.Event, error)
	Cursor() client.Cursor
	Close()
}

// A machineClient gives a caller the one type that an atomic.Pointer needs.
type machineClient struct{ caller }

func (c *Config) newMachineClient(p *pacer) (*machineClient, error) {
	if c.Plan.Thin {
		return &machineClient{p.newThinCaller()}, nil
	}
	if c.Plan.Balancer {
		c = c.behindBalancer()
	}
	if !c.Plan.GRPC {
		goClient, err := c.newClient()
		return &machineClient{goCaller{goClient, c.Plan.Workload.Appends.ShedAfter.D()}}, err
	}
	w := c.Plan.Workload
	config := grpcclient.Config{
		Sheds: w.SharedCores || w.Links != nil && w.Links.Queue > 0,
		Addrs: c.Addrs, Dial: c.Dial, Timeout: Timeout, Token: c.Credentials.Token,
		Cluster: client.Cluster{ID: c.Plan.Cluster, Shards: c.Plan.Workload.Shards},
	}
	if c.Credentials.CA != "" {
		trust, err := client.TrustFile(c.Credentials.CA)
		if err != nil {
			return nil, err
		}
		config.TLS = trust()
	} else if config.Token != "" {
		config.TLS = new(tls.Config) // The system's authorities.
	}
	return &machineClient{grpcCaller{grpcclient.New(config), time.Now().Add(-rand.N(time.Minute))}}, nil
}

type goCaller struct {
	*client.Client
	shedAfter time.Duration
}

func (c goCaller) AppendAsync(ctx context.Context, stream string, done func(client.Ack, error), events ...[]byte) error {
	return c.AppendAsyncWith(ctx, stream, client.AppendOptions{ShedAfter: c.shedAfter}, done, events...)
}

func (c goCaller) register(ctx context.Context, in client.Instance, o client.LeaseOptions) (keeper, client.Ack, error) {
	l, err := c.Register(ctx, in, o)
	if err != nil {
		return nil, client.Ack{}, err
	}
	return l, l.Ack(), nil
}

func (c goCaller) resume(ctx context.Context, in client.Instance, o client.LeaseOptions) (keeper, error) {
	return c.Resume(ctx, in, o)
}

func (c goCaller) watch(ctx context.Context, w *watcher) (watch, error) {
	options := client.WatchOptions{After: w.cursor, Follower: w.Plan.Followers}
	switch {
	case w.topic.IsStream():
		return c.WatchStream(ctx, w.names.of(w.topic), options)
	case w.topic.IsService():
		return c.WatchService(ctx, w.names.of(w.topic), options)
	case w.topic.IsGroup():
		return c.WatchPrefix(ctx, w.names.of(w.topic), options)
	}
	return c.WatchShard(ctx, w.shard, options)
}

type grpcCaller struct {
	*grpcclient.Client
	// phase is a time at which it would have renewed.
	phase time.Time
}

func (c grpcCaller) watch(ctx context.Context, w *watcher) (watch, error) {
	request := &api.WatchRequest{After: string(w.cursor)}
	switch {
	case w.topic.IsStream():
		request.Source = &api.WatchRequest_Stream{Stream: w.names.of(w.topic)}
	case w.topic.IsService():
		request.Source = &api.WatchRequest_Service{Service: w.names.of(w.topic)}
	case w.topic.IsGroup():
		request.Source = &api.WatchRequest_Prefix{Prefix: w.names.of(w.topic)}
	default:
		request.Source = &api.WatchRequest_Shard{Shard: w.shard}
	}
	return c.Watch(ctx, request)
}
