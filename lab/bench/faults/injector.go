// Package faults does a workload's node events to a cluster of real processes.
//
// Signals and changes to a dead node's files need no help from the node, and a
// workload with only those runs plain `tideline serve`. For the rest, each node
// is the same server under a hidden command that calls Instrument, which hands
// it a file system from package baddisk and sockets behind a firewall. Clients
// get a firewall through Dialer. Nothing needs root, nothing stands between a
// client and a node, and the server has no switch for any of it.
//
//	Injector ── signals, files ───────────────► node process
//	   │                                           │
//	  hub ◄── Unix socket in the rendezvous ── agent: firewall, baddisk
//	   ▲                                       (each node on a 127.0.0.x of its own)
//	   └───────────────────────────────────── agent: Dialer's firewall (127.0.0.1)
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/faults/links"
	"github.com/harborline/tideline/lab/bench/workload"
)

// Config describes a cluster and what may happen to it.
type Config struct {
	Cluster localcluster.Config
	// Events are all that may be injected. They decide how the nodes are run.
	Events []workload.Event
	// Links, if set, limits the nodes' links. The process must be in a new network namespace.
	Links *workload.Links
	// Zones is as in a workload.
	Zones int
	// Seed decides what damage is done to disks.
	Seed uint64
	// BusiestShard is asked when an event on the busiest node begins.
	BusiestShard func() uint32
}

func (c Config) has(actions ...workload.Action) bool {
	return slices.ContainsFunc(c.Events, func(e workload.Event) bool { return slices.Contains(actions, e.Do) })
}

// hosts returns the addresses of so many nodes, and of those that events will add.
func (c Config) hosts(count int) (hosts []netip.Addr) {
	for _, e := range c.Events {
		if e.Do == workload.AddNode {
			count++
		}
	}
	for index := range count {
		hosts = append(hosts, localcluster.OwnHost(index))
	}
	return hosts
}

func (c Config) zoneOf(index int) int { return (&workload.Workload{Zones: c.Zones}).ZoneOf(index) }

func (c Config) diskMode() diskMode {
	switch {
	case slices.ContainsFunc(c.Events, func(e workload.Event) bool { return e.Disk == workload.DiskPowerCut }):
		return diskNoted
	case c.has(workload.SlowDisk, workload.FillDisk):
		return diskFaulty
	}
	return diskPlain
}

// An Injector owns a cluster. Its methods are safe for concurrent use.
type Injector struct {
	config     Config
	cluster    *localcluster.Cluster
	rendezvous string // A directory in memory; "" if the nodes are plain.
	hub        *hub
	network    io.Closer // Nil unless the links are shaped.

	mu      sync.Mutex
	targets map[*localcluster.Node]*target
}

// Start starts the cluster and returns when every shard is served.
func Start(ctx context.Context, config Config) (*Injector, error) {
	in := &Injector{config: config, targets: map[*localcluster.Node]*target{}}
	if err := in.start(ctx); err != nil {
		return nil, errors.Join(err, in.Close())
	}
	return in, nil
}

func (in *Injector) start(ctx context.Context) (err error) {
	config, mode := in.config.Cluster, in.config.diskMode()
	if in.config.Links != nil {
		var hosts []links.Host
		for index, addr := range in.config.hosts(config.Nodes) {
			hosts = append(hosts, links.Host{Addr: addr, Zone: in.config.zoneOf(index)})
		}
		if in.network, err = links.Shape(*in.config.Links, hosts); err != nil {
			return err
		}
	}
	if in.config.Zones > 0 {
		for index := range in.config.hosts(config.Nodes) {
			config.NodeArgs = append(config.NodeArgs, []string{"--zone", "zone" + strconv.Itoa(in.config.zoneOf(index))})
		}
	}
	if mode != diskPlain || in.config.Links != nil || in.config.has(workload.Isolate, workload.CutLink, workload.LosePackets) {
		// Notes on unsynced writes must not count as the nodes' writes to disk.
		if in.rendezvous, err = os.MkdirTemp("/dev/shm", "tideline-faults-"); err != nil {
			return fmt.Errorf("network and disk faults need Linux, with /dev/shm: %w", err)
		}
		if in.hub, err = newHub(filepath.Join(in.rendezvous, hubSocket), in.frozen); err != nil {
			return err
		}
		config.Command, config.OwnHosts = NodeCommand, true
		config.Env = append(slices.Clip(config.Env), rendezvousVariable+"="+in.rendezvous, diskVariable+"="+string(mode))
	}
	if in.cluster, err = localcluster.New(config); err != nil {
		return err
	}
	return in.cluster.Boot(ctx)
}

// frozen reports whether a host's node may be stopped now, by a pause or a throttle.
func (in *Injector) frozen(host netip.Addr) bool {
	return slices.ContainsFunc(in.cluster.Nodes(), func(n *localcluster.Node) bool {
		return hostOf(n) == host && (n.Paused() || in.target(n).throttler.Load() != nil)
	})
}

func hostOf(n *localcluster.Node) netip.Addr { return localcluster.OwnHost(n.Index) }

// Cluster returns the cluster.
func (in *Injector) Cluster() *localcluster.Cluster { return in.cluster }

// Rendezvous returns what NewDialer needs, in this process or another.
func (in *Injector) Rendezvous() string {
	if !in.config.has(workload.Isolate, workload.LosePackets) {
		return ""
	}
	return in.rendezvous
}

// Close kills the nodes and cleans up.
func (in *Injector) Close() (err error) {
	if in.cluster != nil {
		for _, n := range in.cluster.Nodes() {
			in.target(n).endThrottler()
		}
		err = in.cluster.Close()
	}
	if in.network != nil {
		err = errors.Join(err, in.network.Close())
	}
	if in.hub != nil {
		err = errors.Join(err, in.hub.listener.Close())
	}
	return errors.Join(err, os.RemoveAll(in.rendezvous))
}

// Handles reports whether e is for Inject, and not for the load generator.
func Handles(e workload.Event) bool { return !e.Do.OnClients() }

// An Outcome says whom an event struck, and when.
type Outcome struct {
	// Nodes are indexes. For cut_link the peers follow; for add_node it is the new one.
	Nodes []int
	// The fault was wholly in force from Holds to Lifts, and not at all before
	// Began or after Ended. A kill has ended when the process is started again.
	// An event that is never undone has Holds, Lifts and Ended alike.
	Began, Holds, Lifts, Ended time.Time
	// Late is the exception to Holds: a node that is frozen when a cut begins puts
	// up its end of it only once it wakes. This has when, by the node's index.
	Late map[int]time.Time
}

// Inject begins e now, and returns when it is over. If ctx ends first, the fault
// is lifted early. An event without a duration is never lifted.
func (in *Injector) Inject(ctx context.Context, e workload.Event) (Outcome, error) {
	f, err := in.Begin(ctx, e)
	if err == nil && e.For > 0 {
		select {
		case <-time.After(time.Until(f.Began.Add(e.For.D()))):
		case <-ctx.Done():
		}
		err = f.Lift()
	}
	if err != nil {
		err = fmt.Errorf("%s at %v: %w", e.Do, e.At, err)
	}
	return f.Outcome, err
}

// A Fault is an event that has begun.
type Fault struct {
	Outcome
	lift func() error // Nil if there is nothing to undo.
}

// Lift ends the fault. Faults may overlap: a node stays down, frozen or cut off
// until the last of those that want it so is lifted.
func (f *Fault) Lift() (err error) {
	if f.lift != nil {
		f.Lifts = time.Now()
		err = f.lift()
		f.Ended, f.lift = time.Now(), nil
	}
	return err
}

// Begin returns once e is in force, and leaves it so, whatever its duration.
func (in *Injector) Begin(ctx context.Context, e workload.Event) (f Fault, err error) {
	nodes, err := in.resolve(ctx, e.Node)
	if err != nil {
		return f, err
	}
	if e.Zone != nil {
		nodes = slices.DeleteFunc(in.cluster.Nodes(), func(n *localcluster.Node) bool { return in.config.zoneOf(n.Index) != *e.Zone })
	}
	peers, err := in.resolve(ctx, e.Peer)
	if err != nil {
		return f, err
	}

	f.Began = time.Now()
	switch e.Do {
	case workload.Kill:
		f.lift, err = in.kill(nodes, e.Disk)
	case workload.Stop:
		f.lift, err = in.stop(nodes)
	case workload.Pause:
		f.lift = in.pause(nodes)
	case workload.Throttle:
		f.lift, err = in.throttle(nodes, e.Share, e.Period.D())
	case workload.Isolate:
		f.Late = map[int]time.Time{}
		f.lift, err = in.cut(in.isolation(nodes, e.From), f.Late)
	case workload.CutLink:
		f.Late = map[int]time.Time{}
		f.lift, err = in.cut(cutLinks(nodes, peers, e.OneWay), f.Late)
	case workload.LosePackets:
		f.lift, err = in.impose(in.losses(nodes, e.Share, e.OverBytes))
	case workload.SlowDisk:
		f.lift, err = in.BreakDisks(baddisk.Fault{SyncDelay: e.Delay.D()}, nodes...)
	case workload.FillDisk:
		f.lift, err = in.fillDisks(nodes)
	case workload.AddNode:
		nodes, err = in.addNode()
	case workload.RemoveNode:
		err = in.removeNodes(ctx, nodes)
	default:
		err = errors.New("not an event on nodes")
	}
	f.Holds = time.Now()
	f.Lifts, f.Ended = f.Holds, f.Holds
	for _, n := range slices.Concat(nodes, peers) {
		f.Nodes = append(f.Nodes, n.Index)
	}
	return f, err
}

// resolve finds the nodes that an event names. It waits for a leader or a writer
// if, because of other events, there is none yet.
func (in *Injector) resolve(ctx context.Context, name workload.Node) ([]*localcluster.Node, error) {
	switch name {
	case "":
		return nil, nil
	case workload.All:
		return in.cluster.Nodes(), nil
	case workload.Leader:
		n, err := in.cluster.Leader(ctx)
		return []*localcluster.Node{n}, err
	case workload.Busiest:
		n, err := in.cluster.Writer(ctx, in.config.BusiestShard())
		return []*localcluster.Node{n}, err
	}
	nodes := in.cluster.Nodes()
	if index, ok := name.Index(); ok && index < len(nodes) {
		return nodes[index : index+1], nil
	}
	return nil, fmt.Errorf("there is no node %s: the cluster has had %d", name, len(nodes))
}
