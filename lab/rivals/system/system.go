// Package system puts Tideline, etcd and NATS JetStream behind one interface, so
// that one generator can load them all. Each has a file that says how it is
// started and tuned, and what each operation becomes. docs/comparison.md gives
// the reasons.
package system

import (
	"context"
	"errors"
	"net"
	"strconv"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

// A System is a kind of cluster.
type System interface {
	// Name is what flags and results call it.
	Name() string
	// Program says how to start a node.
	Program() localcluster.Config
	// Prepare returns when the nodes, which have been started, can serve the workload.
	Prepare(ctx context.Context, c Cluster) error
	// Connect returns the client of the machine with this number.
	Connect(ctx context.Context, c Cluster, machine int) (Client, error)
	// Leader returns the node that leads the cluster's metadata.
	Leader(ctx context.Context, c Cluster) (*localcluster.Node, error)
	// Writer returns the node that orders a stream's events.
	Writer(ctx context.Context, c Cluster, stream string) (*localcluster.Node, error)
}

// A Cluster is some node processes, and the workload that they are for.
type Cluster struct {
	*localcluster.Cluster
	Workload *workload.Workload
}

// A Client is one machine's connection. It is safe for concurrent use, and its
// calls keep trying until they have an answer or their context ends.
type Client interface {
	// Append doesn't wait. It calls done once: without an error only if the event
	// is synced on a majority of its copies. It keeps the payload.
	Append(ctx context.Context, stream string, payload []byte, done func(error))
	Register(ctx context.Context, s Service, instance string, meta []byte, ttl time.Duration) (Lease, error)
	// Discover fetches a service's live instances, and returns how many there are.
	Discover(ctx context.Context, s Service) (int, error)
	// Watch returns once the watch is in place. Until ctx ends, it then calls got
	// with each new event's payload or each new registration's metadata.
	Watch(ctx context.Context, t Topic, got func([]byte)) error
	Close()
}

// A Lease is a registration. It is for one goroutine.
type Lease interface {
	// Renew returns ErrNoLease if the registration has expired.
	Renew(ctx context.Context) error
	Deregister(ctx context.Context) error
}

// ErrNoLease says that a registration has expired.
var ErrNoLease = errors.New("no such lease")

// A Service is one service of a group.
type Service struct {
	Group string
	Index int
}

func (s Service) String() string { return s.Group + "/" + strconv.Itoa(s.Index) }

// A Topic is what a watcher follows. Kind says which other field is set; for a
// whole group, that is Service.Group.
type Topic struct {
	Kind    workload.WatchKind
	Stream  string
	Shard   uint32
	Service Service
}

// ShardOf returns a stream's shard, which is the same in every system.
func (c Cluster) ShardOf(stream string) uint32 { return api.ShardOf(stream, c.Workload.Shards) }

// A Node is the command line that localcluster gives to a node process.
type Node struct {
	Data, Listen string
	Join         []string
	Retention    time.Duration
	// Flags are more of the server's own flags.
	Flags []string
}

// peerAddr returns where the node that serves clients at addr meets other nodes.
// Each node has a loopback address of its own, so the next port is free.
func peerAddr(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+1))
}
