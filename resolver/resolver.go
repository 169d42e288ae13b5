// Package resolver lets a gRPC client dial a service by its name in the registry.
//
//	conn, err := grpc.NewClient("tideline:///payments/api",
//		grpc.WithResolvers(resolver.New(c)),
//		grpc.WithTransportCredentials(creds))
//
// The connection follows a watch, so it moves off an instance as soon as that
// expires, deregisters or starts to drain. Calls under way there may finish. While
// the registry can't be reached, the connection keeps the last list that it had.
// So does one that gRPC had put to sleep for being idle. To that end, a service stays
// watched after its connections have gone, until the client is closed. Beyond the 1,024
// services that the process left last, a connection has the list with which it fell asleep.
//
// Calls go to the instances in turn. For another policy, give both
// grpc.WithDisableServiceConfig and grpc.WithDefaultServiceConfig.
package resolver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/resolver"

	"github.com/harborline/tideline/client"
)

// Scheme is the scheme of the targets that New resolves.
const Scheme = "tideline"

const (
	roundRobin = `{"loadBalancingConfig": [{"round_robin": {}}]}`
	// retryInterval is the pause before a watch that failed is started again.
	retryInterval = time.Second
	// firstListWait is how long a connection waits for a new view, if there is a kept one.
	firstListWait = 200 * time.Millisecond
)

// New returns a builder of resolvers that use c, which must outlive them.
func New(c *client.Client) resolver.Builder { return builder{client: c} }

// NewSubset is New for large services. Each connection uses only a share of its service's instances.
func NewSubset(c *client.Client, subset client.Subset) resolver.Builder { return builder{c, subset} }

type builder struct {
	client *client.Client
	subset client.Subset
}

func (builder) Scheme() string { return Scheme }

func (b builder) Build(target resolver.Target, conn resolver.ClientConn, options resolver.BuildOptions) (resolver.Resolver, error) {
	if target.URL.Host != "" || target.Endpoint() == "" {
		return nil, fmt.Errorf("the target is %q: use %s:///SERVICE, with three slashes", target.String(), Scheme)
	}
	if target.URL.Fragment != "" || target.URL.RawQuery != "" {
		return nil, fmt.Errorf("the target is %q: in a service's name, write # as %%23 and ? as %%3F", target.URL.String())
	}
	ctx, cancel := context.WithCancel(context.Background())
	f := &follower{source: source{b.client, target.Endpoint(), b.subset}, conn: conn, cancel: cancel, done: make(chan struct{})}
	f.last = lastListOf(f.source, options)
	go f.run(ctx)
	return f, nil
}

// A follower tells one gRPC connection about one service.
type follower struct {
	source
	conn   resolver.ClientConn
	cancel context.CancelFunc
	done   chan struct{}
	// told says that the connection has had a list.
	told bool
	last *lastList
}

func (f *follower) run(ctx context.Context) {
	defer close(f.done)
	for ctx.Err() == nil {
		if err := f.follow(ctx); ctx.Err() == nil {
			f.conn.ReportError(fmt.Errorf("watching service %s: %w", f.service, err))
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
}

// follow passes on each list of instances, until the view or ctx ends.
func (f *follower) follow(ctx context.Context) error {
	view, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer kept.add(f.source, view)
	for view.Err() == nil {
		changed := view.Changed()
		f.tell(endpointsOf(view))
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return view.Err()
}

// open returns a new view, which unlike a kept one has every registration that was made before
// the connection. If it is slow to come, the connection has the kept one's list meanwhile, or else its own last.
func (f *follower) open(ctx context.Context) (*client.View, error) {
	if old := kept.find(f.source); (old != nil || f.last.Load() != nil) && !f.told {
		soon, cancel := context.WithTimeout(ctx, firstListWait)
		defer cancel()
		if view, err := f.client.ViewSubset(soon, f.service, f.subset); err == nil || ctx.Err() != nil {
			return view, err
		}
		endpoints := f.last.Load()
		if old != nil {
			endpoints = new(endpointsOf(old))
		}
		// An empty list would fail calls that can wait for a registration which it lacks.
		if len(*endpoints) > 0 {
			f.tell(*endpoints)
		}
	}
	return f.client.ViewSubset(ctx, f.service, f.subset)
}

func endpointsOf(view *client.View) (endpoints []resolver.Endpoint) {
	for _, in := range view.Listing().Instances {
		if !in.Draining && in.Endpoint != "" {
			endpoints = append(endpoints, resolver.Endpoint{Addresses: []resolver.Address{{Addr: in.Endpoint}}})
		}
	}
	return endpoints
}

func (f *follower) tell(endpoints []resolver.Endpoint) {
	f.last.Store(&endpoints)
	// An error only asks for a new list, and the view will bring one when there is one.
	_ = f.conn.UpdateState(resolver.State{Endpoints: slices.Clone(endpoints), ServiceConfig: f.conn.ParseServiceConfig(roundRobin)})
	f.told = true
}

// ResolveNow has nothing to do, since the list is always current.
func (*follower) ResolveNow(resolver.ResolveNowOptions) {}

func (f *follower) Close() {
	f.cancel()
	<-f.done
}
