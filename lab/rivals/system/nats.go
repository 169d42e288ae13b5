package system

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	natsReplicas = 3
	// natsPing has a client leave a frozen node in about 1.5 s, long before an election ends.
	natsPing = 500 * time.Millisecond
)

// NATS deals the shards to a number of JetStream streams, here called partitions,
// in which an event has the subject e.PARTITION.SHARD.STREAM. natsregistry.go has
// the registry.
type NATS struct{ Partitions int }

// ServeNATS runs a NATS node in this process, until a signal ends it.
func ServeNATS(n Node) error {
	var routes []string
	for _, addr := range n.Join {
		routes = append(routes, `"nats://`+peerAddr(addr)+`"`)
	}
	config := fmt.Sprintf(`
		server_name: %[1]q
		listen: %[1]q
		jetstream { store_dir: %q, sync_interval: always }
		cluster { name: rivals, listen: %q, routes: [%s] }
		accounts { $SYS { users: [{user: system, password: system}] } }
	`, n.Listen, n.Data, peerAddr(n.Listen), strings.Join(routes, ", "))
	if err := os.WriteFile(n.Data+".conf", []byte(config), 0o644); err != nil {
		return err
	}
	args := append([]string{"--config", n.Data + ".conf"}, n.Flags...)
	options, err := server.ConfigureOptions(flag.NewFlagSet("nats", flag.ExitOnError), args, nil, nil, nil)
	if err != nil {
		return err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	s.WaitForShutdown()
	return nil
}

func (NATS) Name() string { return "nats" }

func (NATS) Program() localcluster.Config {
	return localcluster.Config{Command: "nats-node", Args: []string{"--"}}
}

func (n NATS) Prepare(ctx context.Context, c Cluster) error {
	client, err := n.dial(ctx, c, 0)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := n.Leader(ctx, c); err != nil {
		return err
	}
	var tasks errgroup.Group
	for partition := range n.Partitions {
		tasks.Go(func() error {
			return retry(ctx, setupTimeout, func(ctx context.Context) error {
				_, err := client.js.CreateStream(ctx, jetstream.StreamConfig{
					Name: natsPartition(partition), Subjects: []string{fmt.Sprintf("e.%d.>", partition)},
					Storage: jetstream.FileStorage, Replicas: natsReplicas, MaxAge: c.Workload.Retention.D(),
				})
				return err
			})
		})
	}
	for _, group := range c.Workload.Registrations {
		tasks.Go(func() error { return client.createBucket(ctx, group) })
	}
	return tasks.Wait()
}

func (n NATS) Leader(ctx context.Context, c Cluster) (*localcluster.Node, error) {
	// Only the system account may ask who leads the metadata.
	return n.findNode(ctx, c, func(ctx context.Context, client *natsClient) (string, error) {
		answer, err := client.conn.RequestWithContext(ctx, "$SYS.REQ.SERVER.PING.JSZ", nil)
		if err != nil {
			return "", err
		}
		var jsz server.ServerAPIJszResponse
		if err := json.Unmarshal(answer.Data, &jsz); err != nil || jsz.Data == nil || jsz.Data.Meta == nil {
			return "", err
		}
		return jsz.Data.Meta.Leader, nil
	}, nats.UserInfo("system", "system"))
}

func (n NATS) Writer(ctx context.Context, c Cluster, stream string) (*localcluster.Node, error) {
	return n.findNode(ctx, c, func(ctx context.Context, client *natsClient) (string, error) {
		partition, err := client.js.Stream(ctx, natsPartition(client.partitionOf(c.ShardOf(stream))))
		if err != nil {
			return "", err
		}
		return partition.CachedInfo().Cluster.Leader, nil
	})
}

// findNode asks until it is given the name of a node, which is its address.
func (n NATS) findNode(
	ctx context.Context, c Cluster, ask func(context.Context, *natsClient) (string, error), options ...nats.Option,
) (*localcluster.Node, error) {
	client, err := n.dial(ctx, c, 0, options...)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	var index int
	err = retry(ctx, attemptTimeout, func(ctx context.Context) error {
		name, err := ask(ctx, client)
		if index = slices.Index(c.Addrs(), name); index < 0 {
			return errors.Join(errors.New("NATS has no leader"), err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return c.Node(index), nil
}

func (n NATS) Connect(ctx context.Context, c Cluster, machine int) (Client, error) {
	client, err := n.dial(ctx, c, machine)
	if err != nil {
		return nil, err
	}
	if err := client.openBuckets(ctx); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

func (n NATS) dial(ctx context.Context, c Cluster, machine int, options ...nats.Option) (*natsClient, error) {
	addrs := c.Addrs()
	first := machine % len(addrs)
	options = append(options,
		nats.DontRandomize(), nats.MaxReconnects(-1), nats.ReconnectWait(retryPause), nats.Timeout(attemptTimeout),
		nats.PingInterval(natsPing), nats.MaxPingsOutstanding(2),
		nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}), // What matters shows in the figures.
	)
	client := &natsClient{cluster: c, partitions: n.Partitions}
	err := retry(ctx, setupTimeout, func(context.Context) (err error) {
		client.conn, err = nats.Connect(strings.Join(slices.Concat(addrs[first:], addrs[:first]), ","), options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	client.js, err = jetstream.New(client.conn)
	return client, err
}

type natsClient struct {
	cluster    Cluster
	partitions int
	conn       *nats.Conn
	js         jetstream.JetStream
	buckets    map[string]jetstream.KeyValue // By group.
}

func (c *natsClient) Close() { c.conn.Close() }

func natsPartition(partition int) string { return fmt.Sprint("events", partition) }

func (c *natsClient) partitionOf(shard uint32) int { return int(shard) % c.partitions }

func (c *natsClient) subject(shard uint32, stream string) string {
	return fmt.Sprintf("e.%d.%d.%s", c.partitionOf(shard), shard, stream)
}

func (c *natsClient) Append(ctx context.Context, stream string, payload []byte, done func(error)) {
	go func() {
		done(retry(ctx, attemptTimeout, func(ctx context.Context) error {
			_, err := c.js.Publish(ctx, c.subject(c.cluster.ShardOf(stream), stream), payload, jetstream.WithRetryAttempts(0))
			return err
		}))
	}()
}

func (c *natsClient) Watch(ctx context.Context, t Topic, got func([]byte)) error {
	switch t.Kind {
	case workload.WatchStream:
		return c.watchEvents(ctx, c.cluster.ShardOf(t.Stream), t.Stream, got)
	case workload.WatchShard:
		return c.watchEvents(ctx, t.Shard, "*", got)
	case workload.WatchService:
		return c.watchRegistry(ctx, t.Service.Group, natsKey(t.Service, "*"), got)
	}
	return c.watchRegistry(ctx, t.Service.Group, ">", got)
}

func (c *natsClient) watchEvents(ctx context.Context, shard uint32, stream string, got func([]byte)) error {
	return retry(ctx, setupTimeout, func(limited context.Context) error {
		consumer, err := c.js.OrderedConsumer(limited, natsPartition(c.partitionOf(shard)), jetstream.OrderedConsumerConfig{
			FilterSubjects: []string{c.subject(shard, stream)},
		})
		if err != nil {
			return err
		}
		consuming, err := consumer.Consume(func(m jetstream.Msg) { got(m.Data()) })
		if err == nil {
			context.AfterFunc(ctx, consuming.Stop)
		}
		return err
	})
}
