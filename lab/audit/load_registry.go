package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/client"
)

func (l *load) newInstance(service, name string) client.Instance {
	id := l.newID()
	ttl := []time.Duration{time.Second, 3 * time.Second, 10 * time.Second}[rand.N(3)]
	return client.Instance{Service: service, Name: name, Endpoint: id + ":80", Meta: map[string]string{"id": id}, TTL: ttl}
}

// change begins the op for a change to the registry.
func (l *load) change(t client.EventType, in client.Instance) op {
	return op{Entries: []entry{instanceEntry(t, in)}, TTL: in.TTL, Linger: in.Linger, Sent: l.now()}
}

// about begins an op that names a lease.
func about(kind string, in client.Instance, sent time.Duration) op {
	return op{Kind: kind, Entries: []entry{instanceEntry(client.Expired, in)}, Sent: sent}
}

// hold lives through one lease that the client library renews. It may update the
// instance, and in the end it deregisters or falls silent.
func (l *load) hold(holder int) {
	ctx, c := context.Background(), l.anyClient()
	in := l.newInstance(serviceName(holder%services), l.newID())
	renewals := make(chan time.Time, 1000) // More than a lease of ours ever has.
	o := l.change(client.Registered, in)
	lease, err := c.Register(ctx, in, client.LeaseOptions{OnRenew: func(s client.LeaseStatus) { renewals <- s.Renewed }})
	if err != nil {
		l.finishWrite(o, client.Ack{}, err)
		return
	}
	l.finishWrite(o, lease.Ack(), nil)
	in.Incarnation = lease.Incarnation()
	renewed := func(sent time.Time) { l.finish(about(kindRenew, in, sent.Sub(l.start)), nil) }
	defer func() {
		for len(renewals) > 0 {
			renewed(<-renewals)
		}
	}()

	life, cancel := context.WithTimeout(l.running, rand.N(40*time.Second))
	defer cancel()
	for update := time.After(rand.N(40 * time.Second)); life.Err() == nil; {
		select {
		case sent := <-renewals:
			renewed(sent)
		case <-update:
			in.Endpoint, in.Draining = l.newID()+":80", true
			o := l.change(client.Updated, in)
			ack, err := lease.Update(ctx, in.Endpoint, in.Meta, in.Draining)
			l.finishWrite(o, ack, err)
		case <-lease.Done():
			l.finish(about(kindRenew, in, l.now()), lease.Status().Err)
			return
		case <-life.Done():
		}
	}
	l.finish(about(kindLetGo, in, l.now()), nil)
	if oneIn(2) {
		lease.Abandon()
		return
	}
	o = l.change(client.Deregistered, in)
	ack, err := lease.Deregister(ctx)
	l.finishWrite(o, ack, err)
}

// contend takes a name that other clients want too, and renews it by hand at about
// the moment of expiry, which is when a wrong answer is most likely.
func (l *load) contend(c *client.Client) {
	ctx := context.Background()
	in := l.newInstance(serviceName(rand.N(services)), "contended")
	in.Linger = []*time.Duration{nil, nil, new(time.Duration(0)), new(2 * time.Second)}[rand.N(4)]
	o := l.change(client.Registered, in)
	o.IfAbsent = !oneIn(3)
	ack, err := c.RegisterOnce(ctx, in, o.IfAbsent)
	l.finishWrite(o, ack, err)
	if err != nil {
		return
	}
	in.Incarnation = ack.Incarnation()
	l.finish(about(kindLetGo, in, l.now()), nil)
	l.work.Go(func() {
		for range rand.N(5) {
			sleep(l.running, in.TTL*3/4+rand.N(in.TTL/2))
			o := about(kindRenew, in, l.now())
			l.finish(o, c.Renew(ctx, in.Service, in.Name, in.Incarnation))
		}
		if oneIn(2) { // By now, another incarnation often has the name.
			in.Endpoint = l.newID() + ":80"
			o := l.change(client.Updated, in)
			ack, err := c.Update(ctx, in)
			l.finishWrite(o, ack, err)
		}
		if oneIn(2) {
			o := l.change(client.Deregistered, in)
			ack, err := c.Deregister(ctx, in.Service, in.Name, in.Incarnation)
			l.finishWrite(o, ack, err)
		}
	})
}

func (l *load) lookUp(c *client.Client) {
	f := filter{Service: serviceName(rand.N(services))}
	if oneIn(100) {
		f = filter{Prefix: "service/1/"}
	}
	l.discover(context.Background(), c, f, client.DiscoverOptions{MaxStaleness: anyStaleness(), IncludeUnheard: oneIn(4)})
}

// glance takes whatever part of a listing comes quickly.
func (l *load) glance(c *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	l.discover(ctx, c, filter{Prefix: "service/1/"}, client.DiscoverOptions{MaxStaleness: anyStaleness(), AllowPartial: true})
}

func (l *load) discover(ctx context.Context, c *client.Client, f filter, options client.DiscoverOptions) (client.Listing, error) {
	call, name := c.Discover, f.Service
	if f.Prefix != "" {
		call, name = c.DiscoverPrefix, f.Prefix
	}
	o := op{Filter: f, MaxStaleness: options.MaxStaleness, Complete: options.IncludeUnheard, Sent: l.now()}
	listing, err := call(ctx, name, options)
	covered := len(listing.Shards)
	if options.AllowPartial {
		covered += len(listing.Missing)
	}
	if err == nil && covered != len(l.shardsOf(f)) {
		err = fmt.Errorf("%w: it covers %d shards", errPartial, len(listing.Shards))
	}
	l.finishLookUp(o, listing, err)
	return listing, err
}

var errPartial = errors.New("a listing is partial, and doesn't say so")

// view samples a cached listing, whose stated staleness must hold through any fault.
func (l *load) view(c *client.Client) {
	service := serviceName(rand.N(services))
	o := op{Filter: filter{Service: service}, MaxStaleness: client.UnknownStaleness, Sent: l.now()}
	view, err := c.View(context.Background(), service)
	if err != nil {
		l.finishLookUp(o, client.Listing{}, err)
		return
	}
	defer view.Close()
	for sleep(l.running, 50*time.Millisecond) {
		o.Sent = l.now()
		l.finishLookUp(o, view.Listing(), view.Err())
	}
}

func (l *load) finishLookUp(o op, listing client.Listing, err error) {
	o.Kind, o.Entries, o.Partial = kindLookUp, l.listed(listing.Instances), len(listing.Missing) > 0
	if listing.ExpiryHeld {
		o.Held = listing.ExpiryHeldReason
	}
	for _, s := range listing.Shards {
		o.Spans = append(o.Spans, span{Shard: s.Shard, Next: s.Next, Staleness: min(s.Staleness, listing.Staleness)})
	}
	l.finish(o, err)
}

func (l *load) listed(instances []client.Instance) []entry {
	var entries []entry
	for _, in := range instances {
		e := instanceEntry(client.Registered, in)
		e.Shard = l.cluster.ShardOf(in.Service)
		entries = append(entries, e)
	}
	return entries
}

// awaitEmptyRegistry gives up in silence: the checker reports the leases that are left.
func (l *load) awaitEmptyRegistry() {
	for deadline := time.Now().Add(settleLimit); time.Now().Before(deadline); time.Sleep(time.Second) {
		listing, err := l.discover(context.Background(), l.anyClient(), filter{Prefix: "service/"}, client.DiscoverOptions{IncludeUnheard: true})
		if err == nil && len(listing.Instances) == 0 {
			return
		}
	}
}
