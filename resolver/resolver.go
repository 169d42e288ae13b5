// Package resolver lets a gRPC client dial a service by its name in the registry.
//
//	conn, err := grpc.NewClient("tideline:///payments/api",
//		grpc.WithResolvers(resolver.New(c)),
//		grpc.WithTransportCredentials(creds))
//
// The connection follows a watch, so it moves off an instance as soon as that
// expires, deregisters or starts to drain. Calls under way there may finish. While
// the registry can't be reached, the connection keeps the last list that it had.
//
// Calls go to the instances in turn. For another policy, give both
// grpc.WithDisableServiceConfig and grpc.WithDefaultServiceConfig.
package resolver

import (
	"context"
	"fmt"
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
)

// New returns a builder of resolvers that use c, which must outlive them.
func New(c *client.Client) resolver.Builder { return builder{c} }

type builder struct{ client *client.Client }

func (builder) Scheme() string { return Scheme }

func (b builder) Build(target resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	if target.URL.Host != "" || target.Endpoint() == "" {
		return nil, fmt.Errorf("the target is %q: use %s:///SERVICE, with three slashes", target.String(), Scheme)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f := &follower{client: b.client, service: target.Endpoint(), conn: conn, cancel: cancel, done: make(chan struct{})}
	go f.run(ctx)
	return f, nil
}

// A follower tells one gRPC connection about one service.
type follower struct {
	client  *client.Client
	service string
	conn    resolver.ClientConn
	cancel  context.CancelFunc
	done    chan struct{}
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
	view, err := f.client.View(ctx, f.service)
	if err != nil {
		return err
	}
	defer view.Close()
	for view.Err() == nil {
		changed := view.Changed()
		state := resolver.State{ServiceConfig: f.conn.ParseServiceConfig(roundRobin)}
		for _, in := range view.Listing().Instances {
			if !in.Draining && in.Endpoint != "" {
				state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{{Addr: in.Endpoint}}})
			}
		}
		// An error only asks for a new list, and the view will bring one when there is one.
		_ = f.conn.UpdateState(state)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return view.Err()
}

// ResolveNow has nothing to do, since the list is always current.
func (*follower) ResolveNow(resolver.ResolveNowOptions) {}

func (f *follower) Close() {
	f.cancel()
	<-f.done
}
