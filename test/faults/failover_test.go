//go:build linux

package faults_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/linear"
)

func TestWriterKilledFrozenAndCutOffThenAllKilled(t *testing.T) {
	c := start(t, 3)
	l := c.load()
	for _, action := range []workload.Action{workload.Kill, workload.Pause, workload.Isolate} {
		c.during(workload.Event{Do: action, Node: workload.Busiest}, l.progress)
		c.must(c.Cluster().WaitServing(c.ctx))
		l.progress()
	}
	c.during(workload.Event{Do: workload.Kill, Node: workload.All}, func() {})
	l.progress()
	l.audit()
	c.wantThreeCopies()
}

// A frozen writer wakes with appends waiting in its sockets. It has been cut off
// from its peers too, so nothing has told it that its epoch is over.
func TestDeposedWriterAddsNothing(t *testing.T) {
	c := start(t, 3)
	l, writer := c.load(), c.writer()
	loyal := c.client(writer)
	before := l.append(c.ctx, loyal, 0)
	c.must(before.err)

	var wg sync.WaitGroup
	late := make([]attempt, 10)
	c.during(workload.Event{Do: workload.Isolate, Node: workload.NodeAt(writer.Index), From: workload.FromPeers}, func() {
		c.during(workload.Event{Do: workload.Pause, Node: workload.NodeAt(writer.Index)}, func() {
			l.progress()
			for i := range late {
				wg.Go(func() { late[i] = l.append(c.ctx, loyal, 0) })
			}
			l.progress()
		})
		l.progress()
	})
	wg.Wait()

	for _, a := range late {
		if a.err == nil && a.ack.Epoch <= before.ack.Epoch {
			t.Errorf("the deposed writer got an append in: %+v", a.ack)
		}
	}
	l.audit()
}

func TestMinorityTakesNoWrite(t *testing.T) {
	c := start(t, 3)
	l, cl := c.load(), c.client()
	holder, err := cl.RegisterOnce(c.ctx, client.Instance{Service: "s", Name: "i", Endpoint: "127.0.0.1:1", TTL: time.Hour}, false)
	c.must(err)

	c.during(workload.Event{Do: workload.Isolate, Node: workload.All, From: workload.FromPeers}, func() {
		cut := time.Now()
		ctx, cancel := context.WithTimeout(c.ctx, 1500*time.Millisecond)
		defer cancel()
		var wg sync.WaitGroup
		wantFailure := func(what string, write func() error) {
			wg.Go(func() {
				if err := write(); !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Errorf("%s to a minority: %v", what, err)
				}
			})
		}
		for shard := range uint32(shards) {
			wantFailure("an append", func() error { return l.append(ctx, cl, shard).err })
		}
		wantFailure("a renewal", func() error { return cl.Renew(ctx, "s", "i", holder.Incarnation()) })
		wantFailure("a registration", func() error {
			_, err := cl.RegisterOnce(ctx, client.Instance{Service: "s", Name: "j", Endpoint: "127.0.0.1:1"}, false)
			return err
		})
		wg.Wait()
		if acked := l.acked(cut); slices.Max(acked) > 0 {
			t.Errorf("appends to each shard that a minority acknowledged: %v", acked)
		}
	})
	l.progress()
	c.must(cl.Renew(c.ctx, "s", "i", holder.Incarnation()))
	l.audit()
}

func TestNodeThatClientsCannotReach(t *testing.T) {
	c := start(t, 3)
	l := c.load()
	c.during(workload.Event{Do: workload.Isolate, Node: workload.Busiest, From: workload.FromClients}, l.progress)
	l.audit()
}

func TestConditionalWritesAreLinearizable(t *testing.T) {
	c := start(t, 3)
	l, clients := c.load(), []*client.Client{c.client(), c.client(), c.client()}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	recorded := make(chan *linear.History, 1)
	go func() { recorded <- linear.Record(ctx, clients, false) }()

	for _, e := range []workload.Event{
		{Do: workload.Isolate, Node: workload.Busiest, From: workload.FromPeers},
		{Do: workload.Kill, Node: workload.Leader, Disk: workload.DiskPowerCut},
	} {
		c.during(e, l.progress)
		c.must(c.Cluster().WaitServing(c.ctx))
		l.progress()
	}
	stop()
	counts, err := (<-recorded).Check(c.ctx, c.client(), filepath.Join(t.ArtifactDir(), "history.html"))
	t.Logf("%+v", counts)
	c.must(err)
}

func TestGrowAndShrink(t *testing.T) {
	c := start(t, 3)
	l := c.load()
	c.during(workload.Event{Do: workload.AddNode}, l.progress)
	c.during(workload.Event{Do: workload.RemoveNode, Node: workload.Leader}, l.progress)
	l.audit()
	c.wantThreeCopies()
}
