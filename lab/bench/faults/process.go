package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/workload"
)

// stopTimeout is how long a node may take to exit after SIGTERM.
const stopTimeout = 30 * time.Second

// A target is a node, with the events that hold it down, frozen or throttled.
type target struct {
	*localcluster.Node

	mu     sync.Mutex // Also held while the node's files are changed.
	downs  int
	pauses int
	cycles []*dutyCycle
	random *rand.Rand

	// throttler is the process that carries out the cycles, or nil. It can be read without the lock.
	throttler atomic.Pointer[exec.Cmd]
}

// each runs do on the nodes side by side, with each one's lock held.
func (in *Injector) each(nodes []*localcluster.Node, do func(*target) error) error {
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		t := in.target(n)
		wg.Go(func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			errs[i] = do(t)
		})
	}
	wg.Wait()
	return errors.Join(errs...)
}

func (in *Injector) target(n *localcluster.Node) *target {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.targets[n] == nil {
		in.targets[n] = &target{Node: n, random: rand.New(rand.NewPCG(in.config.Seed, uint64(n.Index)))}
	}
	return in.targets[n]
}

// holdDown keeps other events from starting the nodes, and returns what restarts them.
func (in *Injector) holdDown(nodes []*localcluster.Node) (lift func() error) {
	_ = in.each(nodes, func(t *target) error {
		t.downs++
		return nil
	})
	return func() error {
		return in.each(nodes, func(t *target) error {
			if t.downs--; t.downs > 0 {
				return nil
			}
			if err := t.Start(); err != nil {
				return err
			}
			return in.pace(t)
		})
	}
}

func (in *Injector) kill(nodes []*localcluster.Node, disk workload.Disk) (lift func() error, err error) {
	lift = in.holdDown(nodes)
	if disk == workload.DiskPowerCut {
		localcluster.CutPower(nodes...)
	} else {
		localcluster.Kill(nodes...)
	}
	return lift, in.each(nodes, func(t *target) error { return in.changeDisk(t, disk) })
}

func (in *Injector) stop(nodes []*localcluster.Node) (lift func() error, err error) {
	lift = in.holdDown(nodes)
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = n.Terminate(ctx) }) // Without its lock: a kill may cut the handover short.
	}
	wg.Wait()
	return lift, errors.Join(errs...)
}

func (in *Injector) pause(nodes []*localcluster.Node) (lift func() error) {
	change := func(by int) error {
		return in.each(nodes, func(t *target) error {
			t.pauses += by
			return in.pace(t)
		})
	}
	_ = change(+1) // Only waking a node can fail, if its throttler won't start.
	return func() error { return change(-1) }
}

// changeDisk does its damage to a dead node's files, and says so in the node's log.
func (in *Injector) changeDisk(t *target, disk workload.Disk) error {
	undo := ""
	if in.config.diskMode() == diskNoted {
		undo = undoDir(in.rendezvous, hostOf(t.Node))
	}
	switch disk {
	case workload.DiskPowerCut:
		if undo == "" {
			return errUnannounced
		}
		unsynced, err := baddisk.PowerCut(t.Dir, undo, t.random)
		return errors.Join(err, t.note("cut the power, with %d writes unsynced", unsynced))
	case workload.DiskCorrupt:
		flipped, err := baddisk.Corrupt(t.Dir, t.random)
		return errors.Join(err, t.note("flipped a bit at each of %v", flipped))
	case workload.DiskEmpty:
		return errors.Join(os.RemoveAll(undo), os.RemoveAll(t.Dir), t.note("emptied the disk"))
	case workload.DiskOld:
		err := errors.Join(os.RemoveAll(undo), os.RemoveAll(t.Dir), t.note("put back the old disk"))
		if _, missing := os.Stat(t.oldDir()); missing != nil {
			return err // The node was added later, and its disk was empty then.
		}
		return errors.Join(err, baddisk.Copy(t.oldDir(), t.Dir))
	}
	return t.note("killed the node")
}

func (t *target) oldDir() string { return t.Dir + ".old" }

func (t *target) note(format string, args ...any) error {
	log, err := os.OpenFile(t.Log, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(log, "%s bench: %s\n", time.Now().Format(time.RFC3339Nano), fmt.Sprintf(format, args...))
	return errors.Join(err, log.Close())
}

// Snapshot copies the disks that an event may put back. The nodes go on running.
func (in *Injector) Snapshot() error {
	nodes := slices.DeleteFunc(in.cluster.Nodes(), func(n *localcluster.Node) bool {
		return !slices.ContainsFunc(in.config.Events, func(e workload.Event) bool {
			index, fixed := e.Node.Index()
			return e.Disk == workload.DiskOld && (!fixed || index == n.Index)
		})
	})
	return in.each(nodes, func(t *target) error { return baddisk.Copy(t.Dir, t.oldDir()) })
}
