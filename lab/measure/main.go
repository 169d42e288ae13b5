// Command measure times, on real processes, what a workload file can't express:
// `make measure WHAT=name`. It prints figures, and fails only if an operation does.
//
//	lone        one append at a time on an idle cluster, against a bare sync
//	callers     appends a second when each caller waits for its answer
//	operations  each operation, small and large, by Go, gRPC, HTTP and the command line
//	idle        what a node costs with no clients, at two sizes of cluster
//	churn       a look-up, a new watch and a restart, before and after much churn
//	history     a restart and reads of cold streams, with many gigabytes retained
//	day         packing a day's log, and then restarts, first appends, cold reads and a refill
//	epochs      a planned restart under load, and memory, with and without many closed epochs
//	checkpoint  how long nodes pause to save, restore and send the largest checkpoint
//	groups      a consumer group's deliveries beside watchers', while members leave and die
//	archive     what archiving costs, and cold reads and a refill once the disks have given the records up
//	timers      what a million pending timers cost, how late others fire, and the waits while the million do
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

var (
	program      = flag.String("tideline", "bin/tideline", "the program to measure")
	gigabytes    = flag.Int64("gb", 20, "for history, what each node retains; the disk needs three times that")
	dayFiles     = flag.Int("files", 50_000, "for day, how many log files each node has, with 1,037 streams in each")
	dayGB        = flag.Float64("day-gb", 4, "for day, the payloads of real size that each node has; the disk needs four times that")
	dayDir       = flag.String("keep", "", "for day, a directory to keep the fixture in, and to use again")
	closedEpochs = flag.Int("epochs", 3400, "for epochs, how many closed ones each shard has")
	workloadFile = flag.String("workload", "workloads/limits/big-map.json", "for epochs, the load and its events")
	crowd        = flag.Int("crowd", 1_000_000, "for timers, how many are pending")
	crowdDue     = flag.Duration("crowd-due", 2*time.Minute, "for timers, how long after the first is set they fall due")
	firstPort    = flag.Int("port", 7450, "for day, epochs and checkpoint, the first of six free ports")
)

const startTimeout = 2 * time.Minute

var measurements = map[string]func(context.Context) error{
	"lone": lone, "callers": callers, "operations": operations, "idle": idle, "churn": churn, "history": history, "day": day, "epochs": epochs, "checkpoint": checkpoint, "groups": groups, "archive": archive,
	"timers": timers,
}

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	measure := measurements[flag.Arg(0)]
	if measure == nil {
		log.Fatal("name one of: lone, callers, operations, idle, churn, history, day, epochs, checkpoint, groups, archive, timers")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := measure(ctx); err != nil {
		log.Fatal(err)
	}
}

// A rig is a cluster and a client of it.
type rig struct {
	cluster *localcluster.Cluster
	client  *client.Client
}

func startRig(ctx context.Context, nodes, shards int) (*rig, error) {
	return startRigWith(ctx, localcluster.Config{Binary: *program, Nodes: nodes, Shards: shards})
}

func startRigWith(ctx context.Context, config localcluster.Config) (*rig, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	c, err := client.New(client.Config{Addrs: cluster.Addrs()})
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return &rig{cluster, c}, nil
}

// startRepairedRig is startRigWith for directories that have data. It waits until no node lacks any.
func startRepairedRig(ctx context.Context, config localcluster.Config) (*rig, error) {
	r, err := startRigWith(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := r.cluster.WaitRepaired(ctx); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *rig) close() {
	if err := errors.Join(r.client.Close(), r.cluster.Close()); err != nil {
		log.Print(err)
	}
}

// restart kills nodes, and prints how long it takes from starting them again until
// they are ready and every shard is served. That is polled for, every 50 ms.
func (r *rig) restart(ctx context.Context, nodes ...*localcluster.Node) error {
	localcluster.Kill(nodes...)
	for _, n := range nodes {
		if err := evict(n.Dir); err != nil {
			return err
		}
	}
	began := time.Now()
	if err := r.cluster.Boot(ctx); err != nil {
		return err
	}
	log.Printf("restart of %d of %d nodes: %v", len(nodes), len(r.cluster.Nodes()), time.Since(began).Round(time.Millisecond))
	return r.cluster.WaitRepaired(ctx)
}

// sample does something n times, with a pause before each, and prints how long it takes.
func sample(what string, n int, pause time.Duration, do func(i int) error) error {
	took := make([]time.Duration, n)
	for i := range took {
		time.Sleep(pause)
		began := time.Now()
		if err := do(i); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		took[i] = time.Since(began).Round(time.Microsecond)
	}
	printWaits(what, took)
	return nil
}

func printWaits(what string, took []time.Duration) {
	slices.Sort(took)
	n := len(took)
	log.Printf("%s: p50 %v, p99 %v, longest %v of %d", what, took[n/2], took[n*99/100], took[n-1], n)
}
