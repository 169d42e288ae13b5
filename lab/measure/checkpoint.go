package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	// Small registrations cost most for their size. Each of these counts as 12 bytes beside its entry.
	mostRegistrations = api.MaxShardStateBytes / (api.StateEntryBytes + 12)
	fullShardEpochs   = 100
	// A changed shard is saved four times in each period of retention.
	fullShardRetention = 12 * time.Second
	probeGap           = 2 * time.Millisecond
)

// checkpoint starts a cluster whose one shard has all the registrations and idempotency
// keys that it can. The keys expire in two minutes, which is time enough.
func checkpoint(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tideline-checkpoint-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	config := localcluster.Config{Binary: *program, Dir: dir, Port: *firstPort}
	full := past{
		shards: 1, retention: fullShardRetention, epochs: fullShardEpochs,
		recordsEach: (mostRegistrations + api.MaxShardKeys) / fullShardEpochs, recordAt: fillingRecord,
	}
	if _, err := full.write(config); err != nil {
		return err
	}
	r, err := startRepairedRig(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()

	if err := r.timePauses(ctx, "saving", func() error { return nil }); err != nil {
		return err
	}
	last := r.cluster.Node(2)
	saved, err := os.Stat(filepath.Join(last.Dir, "checkpoints", "00000.ckpt"))
	if err != nil {
		return err
	}
	log.Printf("the checkpoint takes %d MB", saved.Size()/1e6)
	if err := r.timePauses(ctx, "restoring on node 2", func() error { return r.restart(ctx, last) }); err != nil {
		return err
	}
	return r.timePauses(ctx, "sending to an empty node 2", func() error {
		last.Kill()
		if err := os.RemoveAll(last.Dir); err != nil {
			return err
		}
		return r.cluster.Boot(ctx)
	})
}

// fillingRecord returns registrations, and after them events with idempotency keys.
func fillingRecord(_ record.ShardID, offset record.Offset) record.Record {
	sequence := uint64(offset) + 1
	origin := record.Origin{Producer: 1, Sequence: sequence, Floor: sequence}
	if offset < mostRegistrations {
		in := &api.Instance{Service: fmt.Sprintf("%07d", offset), Instance: "a", Incarnation: sequence, TtlMs: uint32(time.Hour.Milliseconds())}
		data, _ := in.MarshalVT() // It can't fail.
		return record.New(record.Registered, in.Service, origin, false, data)
	}
	hash := sha256.Sum256(fmt.Append(nil, offset))
	return record.Parts{Kind: record.Event, Name: "keyed", Origin: origin, Key: new(record.Key(hash[:]))}.Encode()
}

// timePauses does something, and appends for long enough that every node saves the
// checkpoint. Meanwhile it asks each node for its status, again and again. The answer
// is made in a turn, so the longest wait for one is about the node's longest turn.
func (r *rig) timePauses(ctx context.Context, what string, do func() error) error {
	segments, err := r.segments(ctx)
	if err != nil {
		return err
	}
	before := segments[len(segments)-1]
	writer := slices.Index(r.cluster.Addrs(), before.Replicas[0])

	longest := make([]time.Duration, len(r.cluster.Nodes()))
	probing, stop := context.WithCancel(ctx)
	var probes sync.WaitGroup
	for i, n := range r.cluster.Nodes() {
		probes.Go(func() { longest[i] = longestAnswer(probing, n) })
	}
	err = do()
	if err == nil {
		err = sample("append", 500, fullShardRetention/1000, func(int) error {
			_, err := r.client.Append(ctx, "plain", []byte("event"))
			return err
		})
	}
	stop()
	probes.Wait()
	if err != nil {
		return err
	}
	segments, err = r.segments(ctx)
	if err != nil {
		return err
	}
	var reasons []string
	for _, segment := range segments {
		if segment.Epoch > before.Epoch {
			reasons = append(reasons, segment.Reason)
		}
	}
	log.Printf("%s: each node's longest pause %v; node %d was the writer; epoch changes %q", what, longest, writer, reasons)
	return nil
}

// segments returns the newest epochs of the one shard, oldest first.
func (r *rig) segments(ctx context.Context) ([]*api.SegmentStatus, error) {
	status, err := r.cluster.Node(0).Status(ctx)
	if err != nil {
		return nil, err
	}
	return status.Shards[0].Segments, nil
}

// longestAnswer leaves out a node's first answer after it was down, which waits for it to start.
func longestAnswer(ctx context.Context, n *localcluster.Node) (longest time.Duration) {
	for wasUp := true; ctx.Err() == nil; time.Sleep(probeGap) {
		began := time.Now()
		_, err := n.Status(ctx)
		if err == nil && wasUp {
			longest = max(longest, time.Since(began).Round(time.Millisecond))
		}
		wasUp = err == nil
	}
	return longest
}
