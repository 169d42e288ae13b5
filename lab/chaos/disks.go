package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	disksInTurn  = 3
	eventsAtOnce = 100
	// thirdCopyTakes is left for events to reach the replica that their commit didn't wait for.
	thirdCopyTakes = time.Second
)

// A relay harms one disk after another, each the moment that `tideline status --check`
// passes. Each time, it first looks on the disks for three copies of every record.
type relay struct {
	*faults.Injector
	random *rand.Rand
	client *client.Client
	// saved counts the events that have been acknowledged.
	saved int
}

// runRelay plays a relay on a cluster of its own.
func runRelay(ctx context.Context, binary, dir string, w *workload.Workload) error {
	in, err := faults.Start(ctx, faults.Config{
		// Repair is slow, so that a status that passed too early would be caught at it.
		Cluster: localcluster.Config{Binary: binary, Args: append(nodeFlags(w), "--repair-rate=256KiB"), Dir: filepath.Join(dir, "relay"), Nodes: w.Nodes, Shards: 4},
		Events:  []workload.Event{{Do: workload.Kill, Node: workload.All, Disk: workload.DiskOld}},
		Seed:    *w.Seed,
	})
	if err != nil {
		return err
	}
	defer in.Close()
	r := &relay{Injector: in, random: rand.New(rand.NewPCG(*w.Seed, 2))}
	if r.client, err = client.New(client.Config{Addrs: in.Cluster().Addrs()}); err != nil {
		return err
	}
	defer r.client.Close()

	err = errors.Join(r.save(ctx), r.Snapshot(), r.awaitCopies(ctx, nil))
	for turn := 0; turn < disksInTurn && err == nil; turn++ {
		err = r.harmDisk(ctx)
	}
	if err = errors.Join(err, crashes(in.Cluster())); err != nil {
		return fmt.Errorf("relay: %w", err)
	}
	return nil
}

func (r *relay) save(ctx context.Context) error {
	for range eventsAtOnce {
		if _, err := r.client.Append(ctx, fmt.Sprint("stream-", r.saved%16), make([]byte, 1024)); err != nil {
			return err
		}
		r.saved++
	}
	return nil
}

func (r *relay) running() []*localcluster.Node {
	return slices.DeleteFunc(r.Cluster().Nodes(), func(n *localcluster.Node) bool { return !n.Running() })
}

// harmDisk harms a disk, saves more events while its node is down, and returns when the next may follow.
func (r *relay) harmDisk(ctx context.Context) error {
	nodes := r.running()
	n, disk := pick(r.random, nodes...), pick(r.random, workload.DiskEmpty, workload.DiskEmpty, workload.DiskOld, workload.DiskCorrupt)
	fault, err := r.Begin(ctx, workload.Event{Do: workload.Kill, Node: workload.NodeAt(n.Index), Disk: disk})
	if err == nil {
		err = r.save(ctx)
	}
	if err != nil {
		return err
	}
	saved := r.Cluster().Statuses(ctx)
	time.Sleep(thirdCopyTakes)
	if err = fault.Lift(); err == nil && disk == workload.DiskEmpty && len(nodes) > 3 {
		err = r.killWhileJoining(ctx, n)
	}
	if err == nil {
		err = r.awaitCopies(ctx, saved)
	}
	if err != nil {
		return fmt.Errorf("node %d, disk %s: %w", n.Index, disk, err)
	}
	return nil
}

// killWhileJoining kills a node with a new disk once the old one has been dropped. It
// stays down, unless the kill came too late.
func (r *relay) killWhileJoining(ctx context.Context, n *localcluster.Node) error {
	witness := slices.DeleteFunc(r.running(), func(other *localcluster.Node) bool { return other == n })[0]
	mayBeMember := func() bool {
		status, err := witness.Status(ctx)
		return err != nil || slices.ContainsFunc(status.Members, func(m *api.MemberStatus) bool { return m.Address == n.Addr })
	}
	for end := time.Now().Add(2 * time.Second); mayBeMember() && time.Now().Before(end); {
		time.Sleep(5 * time.Millisecond)
	}
	n.Kill()
	if time.Sleep(2 * time.Second); mayBeMember() {
		return n.Start()
	}
	return nil
}

// awaitCopies waits until status passes, and then wants three copies of the records that had been
// saved by an earlier status. Status can't know of damage that the scrub has yet to find.
func (r *relay) awaitCopies(ctx context.Context, saved []*api.NodeStatus) error {
	var waiting any
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		check := exec.CommandContext(ctx, r.Cluster().Binary(), "status", "--check", "--addr", strings.Join(r.Cluster().Addrs(), ","))
		if said, err := check.CombinedOutput(); err != nil {
			if ctx.Err() == nil {
				waiting = string(said)
			}
			continue
		}
		copies, err := r.Count(ctx, saved)
		switch {
		case err != nil:
			return err
		case copies.Hidden > 0:
			waiting = copies.Problems
			time.Sleep(time.Second)
		case copies.Short > 0 || (saved != nil && copies.Records < uint64(r.saved)):
			return fmt.Errorf("status passes, but %d of %d records lack a copy, and %d were saved: %q", copies.Short, copies.Records, r.saved, copies.Problems)
		default:
			return nil
		}
	}
	return fmt.Errorf("%w, waiting for: %v", ctx.Err(), waiting)
}
