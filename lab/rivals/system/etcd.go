package system

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

// probeTimeout is how long an etcd node may take to answer from its own memory.
const probeTimeout = 100 * time.Millisecond

// Etcd keeps a stream in one key, whose revisions are the events, and a
// registration in a key with a lease of its own:
//
//	e/SHARD/STREAM
//	r/GROUP/SERVICE/INSTANCE
type Etcd struct{}

// ServeEtcd runs an etcd node in this process, for good.
func ServeEtcd(n Node) error {
	var members []string
	for _, addr := range n.Join {
		members = append(members, addr+"=http://"+peerAddr(addr))
	}
	clients, peers := "http://"+n.Listen, "http://"+peerAddr(n.Listen)
	etcdmain.Main(append([]string{
		"etcd", "--name", n.Listen, "--data-dir", n.Data, "--initial-cluster", strings.Join(members, ","),
		"--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers,
		"--quota-backend-bytes", fmt.Sprint(8 << 30),
		"--auto-compaction-retention", n.Retention.String(),
		"--log-level", "error",
	}, n.Flags...))
	return nil
}

func (Etcd) Name() string { return "etcd" }

func (Etcd) Program() localcluster.Config {
	return localcluster.Config{Command: "etcd-node", Args: []string{"--"}}
}

func (e Etcd) Prepare(ctx context.Context, c Cluster) error {
	_, err := e.Leader(ctx, c)
	return err
}

func (Etcd) Leader(ctx context.Context, c Cluster) (leader *localcluster.Node, err error) {
	conn, err := dialEtcd(c.Addrs()...)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	err = retry(ctx, setupTimeout, func(ctx context.Context) error {
		for _, leader = range c.Nodes() {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			status, err := conn.Status(ctx, leader.Addr)
			cancel()
			if err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
	return leader, err
}

func (e Etcd) Writer(ctx context.Context, c Cluster, _ string) (*localcluster.Node, error) {
	return e.Leader(ctx, c)
}

func (Etcd) Connect(ctx context.Context, c Cluster, machine int) (Client, error) {
	client := &etcdClient{cluster: c, node: machine % c.Workload.Nodes, idleSessions: make(chan *concurrency.Session, 256)}
	var err error
	if client.conn, err = dialEtcd(c.Node(client.node).Addr); err != nil {
		return nil, err
	}
	if _, err := client.conn.Get(ctx, "ready"); err != nil {
		return nil, errors.Join(err, client.conn.Close())
	}
	return client, nil
}

func dialEtcd(addrs ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop()})
}

// An etcdClient keeps to one node for as long as that answers. Given all the
// nodes, etcd's client would go on sending a share of its requests to a frozen one.
type etcdClient struct {
	cluster Cluster
	conn    *clientv3.Client
	probing atomic.Bool
	node    int // Belongs to whoever is probing.

	idleSessions chan *concurrency.Session
}

func (c *etcdClient) Close() { c.conn.Close() }

func (c *etcdClient) retry(ctx context.Context, attempt func(context.Context) error) error {
	return retry(ctx, attemptTimeout, func(limited context.Context) error {
		err := attempt(limited)
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return ErrNoLease
		}
		if err != nil && ctx.Err() == nil {
			c.leaveSilentNode(ctx)
		}
		return err
	})
}

func (c *etcdClient) leaveSilentNode(ctx context.Context) {
	if !c.probing.CompareAndSwap(false, true) {
		return
	}
	defer c.probing.Store(false)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := c.conn.MemberList(ctx, clientv3.WithSerializable()); err != nil {
		c.node = (c.node + 1) % c.cluster.Workload.Nodes
		c.conn.SetEndpoints(c.cluster.Node(c.node).Addr)
	}
}

func etcdShard(shard uint32) string { return fmt.Sprintf("e/%d/", shard) }

func etcdService(s Service) string { return "r/" + s.String() + "/" }

func (c *etcdClient) key(stream string) string { return etcdShard(c.cluster.ShardOf(stream)) + stream }

func (c *etcdClient) Append(ctx context.Context, stream string, payload []byte, done func(error)) {
	go func() { done(c.Put(ctx, stream, payload)) }()
}

func (c *etcdClient) Discover(ctx context.Context, s Service) (instances int, err error) {
	err = c.retry(ctx, func(ctx context.Context) error {
		listing, err := c.conn.Get(ctx, etcdService(s), clientv3.WithPrefix())
		if err == nil {
			instances = len(listing.Kvs)
		}
		return err
	})
	return instances, err
}

func (c *etcdClient) Watch(ctx context.Context, t Topic, got func([]byte)) error {
	key, options := "", []clientv3.OpOption{clientv3.WithPrefix()}
	switch t.Kind {
	case workload.WatchStream:
		key, options = c.key(t.Stream), nil
	case workload.WatchShard:
		key = etcdShard(t.Shard)
	case workload.WatchService:
		key = etcdService(t.Service)
	case workload.WatchGroup:
		key = "r/" + t.Service.Group + "/"
	}
	responses := c.conn.Watch(ctx, key, append(options, clientv3.WithCreatedNotify())...)
	if first := <-responses; !first.Created {
		return errors.Join(fmt.Errorf("etcd did not watch %s", key), first.Err())
	}
	go func() {
		for response := range responses {
			for _, e := range response.Events {
				if e.Type == mvccpb.PUT {
					got(e.Kv.Value)
				}
			}
		}
	}()
	return nil
}

func (c *etcdClient) Register(ctx context.Context, s Service, instance string, meta []byte, ttl time.Duration) (Lease, error) {
	lease := etcdLease{client: c}
	err := c.retry(ctx, func(ctx context.Context) error {
		granted, err := c.conn.Grant(ctx, int64(math.Ceil(ttl.Seconds())))
		if err != nil {
			return err
		}
		lease.id = granted.ID
		_, err = c.conn.Put(ctx, etcdService(s)+instance, string(meta), clientv3.WithLease(lease.id))
		return err
	})
	return lease, err
}

type etcdLease struct {
	client *etcdClient
	id     clientv3.LeaseID
}

func (l etcdLease) Renew(ctx context.Context) error {
	return l.client.retry(ctx, func(ctx context.Context) error {
		_, err := l.client.conn.KeepAliveOnce(ctx, l.id)
		return err
	})
}

func (l etcdLease) Deregister(ctx context.Context) error {
	return l.client.retry(ctx, func(ctx context.Context) error {
		_, err := l.client.conn.Revoke(ctx, l.id)
		return err
	})
}
