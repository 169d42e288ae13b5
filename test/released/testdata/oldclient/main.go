// Oldclient uses a cluster as a service would, and exits 1 at the first wrong answer. A test
// builds it with the client of a released version. It does one round of work for each line of
// standard input, on the same lease and watches, and prints a line after each.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

var ctx = context.Background()

type service struct {
	*client.Client
	lease           *client.Lease
	events, changes *client.Watcher
	last            client.Cursor
}

func main() {
	addrs := flag.String("addr", "", "the nodes")
	only := flag.Bool("only", false, "have those nodes forward every request")
	ca := flag.String("ca", "", "the authority to trust")
	token := flag.String("token", "", "the token to present")
	flag.Parse()
	log.SetFlags(0)

	c := must(client.New(client.Config{Addrs: strings.Split(*addrs, ","), OnlyAddrs: *only, TLS: must(client.TrustFile(*ca)), Token: *token, Timeout: time.Minute}))
	s := service{Client: c}
	s.events = must(c.WatchStream(ctx, "app/orders", client.WatchOptions{}))
	s.changes = must(c.WatchService(ctx, "app/api", client.WatchOptions{}))
	expect("the first event of a watch of a service", next(s.changes).Type, client.Snapshot)

	renewed := make(chan struct{}, 1)
	self := client.Instance{Service: "app/api", Name: "one", Endpoint: "10.0.0.7:80"}
	s.lease = must(c.Register(ctx, self, client.LeaseOptions{IfAbsent: true, RenewEvery: 100 * time.Millisecond, OnRenew: func(client.LeaseStatus) {
		select {
		case renewed <- struct{}{}:
		default:
		}
	}}))
	expect("the change after registering", next(s.changes).Type, client.Registered)
	_, err := c.RegisterOnce(ctx, self, true)
	expectError("taking a lock that is held", err, client.ErrConflict)
	_, err = c.Append(ctx, "other/orders", nil)
	expectError("appending beyond the token's prefix", err, client.ErrDenied)

	for round, lines := 0, bufio.NewScanner(os.Stdin); lines.Scan(); round++ {
		s.appendAndWatch(round)
		s.saveAndResume(round)
		s.updateTwice(round)
		<-renewed // This one may be from before the round.
		<-renewed
		fmt.Println("round", round)
	}

	must(s.lease.Deregister(ctx))
	expect("the change after deregistering", next(s.changes).Type, client.Deregistered)
	expect("the instances at the end", len(must(c.Discover(ctx, "app/api", client.DiscoverOptions{})).Instances), 0)
	expectError("renewing an ended lease", c.Renew(ctx, self.Service, self.Name, s.lease.Incarnation()), client.ErrNoLease)
}

func (s *service) appendAndWatch(round int) {
	event := func(i int) []byte { return fmt.Append(nil, round, "/", i) }
	const pipelined = 50
	first := must(s.AppendIf(ctx, "app/orders", s.last, event(0), event(1)))
	_, err := s.AppendIf(ctx, "app/orders", s.last, []byte("refused"))
	expectError("appending on an old view", err, client.ErrConflict)

	acks := make(chan error, pipelined)
	for i := range pipelined {
		check(s.AppendAsync(ctx, "app/orders", func(_ client.Ack, err error) { acks <- err }, event(2+i)))
	}
	for range pipelined {
		check(<-acks)
	}
	keyed := client.AppendOptions{IdempotencyKey: fmt.Sprint("round-", round)}
	last := must(s.AppendWith(ctx, "app/orders", keyed, event(2+pipelined)))
	expect("the offset of a repeated append", must(s.AppendWith(ctx, "app/orders", keyed, event(2+pipelined))).Offset, last.Offset)

	var read []client.Event
	for page := (client.Page{More: true}); page.More; s.last = page.Cursor() {
		page = must(s.Read(ctx, "app/orders", client.ReadOptions{After: s.last, Limit: 20}))
		read = append(read, page.Events...)
	}
	expect("the number of events read", len(read), pipelined+3)
	expect("the first event's offset", read[0].Offset, first.Offset)
	for i, e := range read {
		watched := next(s.events)
		expect("an event that was read", string(e.Data), string(event(i)))
		expect("an event that was watched", string(watched.Data), string(event(i)))
		expect("its offset", watched.Offset, e.Offset)
	}
	expect("the last event", must(s.ReadLast(ctx, "app/orders", 1, 0)).Events[0].Offset, last.Offset)
	s.last = last.Cursor()
}

func (s *service) saveAndResume(round int) {
	for _, data := range []string{"first", "second"} {
		ack := must(s.Append(ctx, "app/jobs", []byte(data)))
		must(s.SaveCursor(ctx, "app/consumer", ack.Cursor()))
		expect("the saved cursor", must(s.LoadCursor(ctx, "app/consumer")), ack.Cursor())
	}
	must(s.Append(ctx, "app/jobs", fmt.Append(nil, round)))
	resumed := must(s.WatchStream(ctx, "app/jobs", client.WatchOptions{After: must(s.LoadCursor(ctx, "app/consumer")), Follower: true}))
	defer resumed.Close()
	expect("the event after the saved cursor", string(next(resumed).Data), fmt.Sprint(round))
}

func (s *service) updateTwice(round int) {
	for _, draining := range []bool{true, false} {
		endpoint, meta := fmt.Sprint("10.0.0.7:", 1000+round), map[string]string{"draining": fmt.Sprint(draining)}
		must(s.lease.Update(ctx, endpoint, meta, draining))
		want := fmt.Sprint([]client.Instance{{
			Service: "app/api", Name: "one", Incarnation: s.lease.Incarnation(), Endpoint: endpoint, Meta: meta, Draining: draining, TTL: client.DefaultTTL,
		}})
		change := next(s.changes)
		expect("the change after an update", change.Type, client.Updated)
		expect("the watched instance", fmt.Sprint([]client.Instance{*change.Instance}), want)
		expect("the discovered instances", fmt.Sprint(must(s.Discover(ctx, "app/api", client.DiscoverOptions{Meta: meta})).Instances), want)
		expect("the instances under a prefix", fmt.Sprint(must(s.DiscoverPrefix(ctx, "app/", client.DiscoverOptions{})).Instances), want)
	}
}

func next(w *client.Watcher) client.Event {
	for {
		if e := must(w.Next(ctx)); e.Type != client.Progress {
			return e
		}
	}
}

func expect[T comparable](what string, got, want T) {
	if got != want {
		log.Panicf("%s is %v, want %v", what, got, want)
	}
}

func expectError(doing string, err, want error) {
	if !errors.Is(err, want) {
		log.Panicf("%s gave %v, want %v", doing, err, want)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
