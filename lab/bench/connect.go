package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/floor"
)

// connect starts the cluster if need be, and fits the plan to it.
func (r *run) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	w := r.plan.Workload
	appends := fmt.Sprintf("%.0f appends/s", w.Appends.Rate)
	if w.Appends.InFlight > 0 {
		appends = fmt.Sprintf("%d appends in flight from each", w.Appends.InFlight)
	}
	r.say("%s at scale %g, seed %d: %d machines, %s, for %v after %v of warm-up",
		w.Name, r.Scale, r.plan.Seed, w.Machines, appends, w.Duration, w.Warmup)
	if len(r.Addrs) == 0 {
		if err := r.startCluster(ctx); err != nil {
			return fmt.Errorf("starting the cluster: %w", err)
		}
	} else if slices.ContainsFunc(w.Events, faults.Handles) {
		r.say("the cluster is not the bench's own, so events on nodes are left to you; their times still count as not calm")
	}
	if r.injector == nil && (w.NodeCores > 0 || w.Links != nil) {
		r.say("the cluster is not the bench's own, so node_cores and links are left to you")
	}

	if r.observer, err = r.Credentials.Connect(client.Config{Addrs: r.Addrs}); err != nil {
		return err
	}
	cluster, err := r.observer.Cluster(ctx)
	if err != nil {
		return err
	}
	status, err := r.observer.Status(ctx)
	if err != nil {
		return err
	}
	w.Shards, r.plan.Cluster = cluster.Shards, cluster.ID
	if r.injector == nil {
		w.Nodes, r.members = len(cluster.Nodes), slices.Sorted(slices.Values(cluster.Nodes))
	}
	// The bench's own cluster is held to the workload's retention, not to what it says of itself.
	if r.header.Shared || w.Retention == 0 {
		w.Retention = 0
		for _, node := range status.Nodes {
			w.Retention = max(w.Retention, workload.Duration(time.Duration(node.RetentionMs)*time.Millisecond))
		}
	}
	return nil
}

func (r *run) startCluster(ctx context.Context) (err error) {
	w := r.plan.Workload
	var args []string
	if w.Appends.Size.Max > api.DefaultMaxEventBytes {
		args = []string{"--max-event-bytes", strconv.Itoa(w.Appends.Size.Max)}
	}
	r.touchMemory()
	cpus, err := r.divideCores()
	if err != nil {
		return fmt.Errorf("node_cores: %w", err)
	}
	env, err := r.askForStamps()
	if err != nil {
		return err
	}
	command := "serve"
	if r.Floor {
		command = floor.Command
	}
	r.injector, err = faults.Start(ctx, faults.Config{
		Cluster: localcluster.Config{
			Binary: cmp.Or(r.NodeBinary, r.Binary), Args: append(args, r.NodeArgs...), Dir: r.Dir, Port: r.Port, Secure: r.Secure,
			Command: command, Nodes: w.Nodes, Shards: w.Shards, Retention: w.Retention.D(), CPUs: cpus, Env: env,
		},
		Events:       w.Events,
		Zones:        w.Zones,
		Links:        w.Links,
		Seed:         r.plan.Seed,
		BusiestShard: func() uint32 { return r.plan.BusiestShard(r.own.Clock.Now()) },
	})
	if err != nil {
		return err
	}
	cluster := r.injector.Cluster()
	r.Addrs = cluster.Addrs()
	if r.Credentials = (load.Credentials{}); r.Secure {
		r.Credentials.CA = cluster.CA()
		if r.Credentials.Token, err = cluster.CreateToken(ctx, r.plan.Namespace+"bench", client.Rights{Admin: []string{""}}); err != nil {
			return err
		}
		r.say("TLS and tokens are on")
	}
	r.say("%d nodes are serving %d shards from %s", w.Nodes, w.Shards, cluster.Dir())
	r.header.FsyncP99, err = timeFsync(cluster.Dir())
	return err
}

// divideCores returns the CPUs of each node, those that events will add included,
// and holds this process and its workers to the rest.
func (r *run) divideCores() (byNode []localcluster.CPUSet, err error) {
	w := r.plan.Workload
	if w.NodeCores == 0 {
		return nil, nil
	}
	nodes, sets := w.NodesBy(w.Duration), 1
	if !w.SharedCores {
		sets = nodes
	}
	byNode, rest, err := localcluster.DivideCores(sets, w.NodeCores)
	if err != nil {
		return nil, err
	}
	byNode = slices.Repeat(byNode, nodes/sets)
	r.say("the nodes have CPUs %v, and the clients %v", byNode, rest)
	r.releaseCores, err = localcluster.Confine(rest)
	return byNode, err
}

func (r *run) close() (err error) {
	if r.observer != nil {
		r.observer.Close()
	}
	if r.injector != nil {
		err = r.injector.Close()
	}
	err = errors.Join(err, os.RemoveAll(r.stampDir))
	if r.releaseCores != nil {
		err = errors.Join(err, r.releaseCores())
	}
	return err
}

// announceEvents says when to make each fault, in a cluster that is not the bench's own.
func (r *run) announceEvents(clock history.Clock) {
	for _, e := range r.plan.Workload.Events {
		if r.injector != nil || !faults.Handles(e) {
			continue
		}
		at, which := r.plan.Measured()+e.At.D(), ""
		if _, replicas := r.observer.Route(r.plan.BusiestShard(at)); e.Node == workload.Busiest && len(replicas) > 0 {
			which = ", which is now " + replicas[0]
		}
		r.say("at %s: %s%s", clock.Time(at).UTC().Format("15:04:05.000Z"), describe(e), which)
	}
}
