package system

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

const ttl = 4 * time.Second

// TestContract needs the programs that `make build` makes.
func TestContract(t *testing.T) {
	for _, s := range []System{Tideline{Binary: "../../../bin/tideline"}, Etcd{}, NATS{Partitions: 2}} {
		t.Run(s.Name(), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			cluster := start(ctx, t, s)
			_, err := s.Leader(ctx, cluster)
			must(t, err)
			_, err = s.Writer(ctx, cluster, "orders")
			must(t, err)
			client, err := s.Connect(ctx, cluster, 0)
			must(t, err)
			defer client.Close()
			testEvents(ctx, t, cluster, client)
			testLeases(ctx, t, client)
			if c, ok := client.(Consumer); ok {
				testGroup(ctx, t, c)
			}
			if c, ok := client.(Coordinator); ok {
				testValuesAndLocks(ctx, t, c)
			}
		})
	}
}

func testEvents(ctx context.Context, t *testing.T, cluster Cluster, client Client) {
	expect := watch(ctx, t, client,
		Topic{Kind: workload.WatchStream, Stream: "orders"}, Topic{Kind: workload.WatchShard, Shard: cluster.ShardOf("orders")})
	for _, event := range []string{"first", "second"} {
		done := make(chan error, 1)
		client.Append(ctx, "orders", []byte(event), func(err error) { done <- err })
		must(t, <-done)
	}
	expect("first")
	expect("second")
}

func testLeases(ctx context.Context, t *testing.T, client Client) {
	service := Service{Group: "worker", Index: 1}
	expect := watch(ctx, t, client,
		Topic{Kind: workload.WatchService, Service: service}, Topic{Kind: workload.WatchGroup, Service: Service{Group: "worker"}})
	register := func(name string) Lease {
		lease, err := client.Register(ctx, service, name, []byte(name), ttl)
		must(t, err)
		expect(name)
		must(t, lease.Renew(ctx))
		return lease
	}
	kept, silent, leaving := register("kept"), register("silent"), register("leaving")
	must(t, leaving.Deregister(ctx))

	for instances := 0; instances != 1; time.Sleep(ttl / 20) {
		must(t, kept.Renew(ctx))
		var err error
		instances, err = client.Discover(ctx, service)
		must(t, err)
	}
	must(t, kept.Renew(ctx))
	if err := silent.Renew(ctx); !errors.Is(err, ErrNoLease) {
		t.Errorf("renewing an expired lease: %v", err)
	}
}

// testGroup expects the events of testEvents.
func testGroup(ctx context.Context, t *testing.T, c Consumer) {
	got := make(chan string, 16)
	for member := range 2 {
		must(t, c.Consume(ctx, member, func(b []byte) { got <- string(b) }))
	}
	for missing := map[string]bool{"first": true, "second": true}; len(missing) > 0; {
		select {
		case event := <-got:
			delete(missing, event)
		case <-ctx.Done():
			t.Fatalf("the group never got %v", missing)
		}
	}
}

func testValuesAndLocks(ctx context.Context, t *testing.T, c Coordinator) {
	for _, want := range []string{"", "set"} {
		if got, err := c.Get(ctx, "key"); err != nil || string(got) != want {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
		must(t, c.Put(ctx, "key", []byte("set")))
	}
	unlock, err := c.Lock(ctx, "lock")
	must(t, err)
	taken := make(chan error, 1)
	go func() {
		_, err := c.Lock(ctx, "lock")
		taken <- err
	}()
	select {
	case err := <-taken:
		t.Fatalf("a second caller didn't wait for the lock: %v", err)
	case <-time.After(time.Second):
	}
	must(t, unlock(ctx))
	must(t, <-taken)
}

// watch returns a function that checks what each of the topics yields next.
func watch(ctx context.Context, t *testing.T, client Client, topics ...Topic) (expect func(string)) {
	got := map[Topic]chan string{}
	for _, topic := range topics {
		next := make(chan string, 16)
		got[topic] = next
		must(t, client.Watch(ctx, topic, func(b []byte) { next <- string(b) }))
	}
	return func(want string) {
		for topic, next := range got {
			select {
			case text := <-next:
				if text != want {
					t.Fatalf("the %s watcher got %q, want %q", topic.Kind, text, want)
				}
			case <-ctx.Done():
				t.Fatalf("the %s watcher never got %q", topic.Kind, want)
			}
		}
	}
}

func start(ctx context.Context, t *testing.T, s System) Cluster {
	w := &workload.Workload{Nodes: 3, Shards: 8, Registrations: []workload.Group{{Name: "worker", TTL: workload.Duration(ttl)}}}
	program := s.Program()
	program.Binary, program.Shards, program.OwnHosts = cmp.Or(program.Binary, "../../../bin/rivals"), w.Shards, true
	nodes, err := localcluster.New(program)
	must(t, err)
	t.Cleanup(func() { must(t, nodes.Close()) })
	for _, node := range nodes.Nodes() {
		must(t, node.Start())
	}
	cluster := Cluster{nodes, w}
	must(t, s.Prepare(ctx, cluster))
	return cluster
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
