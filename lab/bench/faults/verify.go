package faults

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/workload"
)

const wantCopies = 3

// Copies is what Verify found on the disks.
type Copies struct {
	// Records counts the retained records. Short counts those that have fewer
	// than three good copies, or copies that differ.
	Records, Short uint64
	// Hidden counts the files with damage that their nodes have yet to find.
	Hidden int
	// Problems describes the short records, and damage that nodes have yet to find.
	Problems []string
}

// NeedsVerify reports whether any of the events damages a disk or moves data.
func NeedsVerify(events []workload.Event) bool {
	return slices.ContainsFunc(events, func(e workload.Event) bool {
		return e.Do == workload.AddNode || e.Do == workload.RemoveNode || e.Do == workload.Kill && e.Disk != workload.DiskSame
	})
}

// Verify waits until the nodes say that repair is done, kills them, and reads
// their directories to count the copies of each retained record. A node that was
// already down is left out, since the cluster may not count on it.
func (in *Injector) Verify(ctx context.Context) (Copies, error) {
	if err := in.cluster.WaitRepaired(ctx); err != nil {
		return Copies{}, fmt.Errorf("wait for repair: %w", err)
	}
	// Leases are still expiring, and retention still trimming. So take the ends
	// early enough for every replica to have reached them, and the horizons late.
	early := in.cluster.Statuses(ctx)
	time.Sleep(time.Second)
	nodes := slices.DeleteFunc(in.cluster.Nodes(), func(n *localcluster.Node) bool { return !n.Running() })
	late := in.cluster.Statuses(ctx)
	localcluster.Kill(nodes...)
	return in.count(nodes, retained(early, late), func(t *target) string { return t.Dir })
}

// Count counts the copies, as they are now, of the records that had been committed by some
// earlier statuses. It freezes the running nodes while it copies their disks.
func (in *Injector) Count(ctx context.Context, early []*api.NodeStatus) (Copies, error) {
	nodes := slices.DeleteFunc(in.cluster.Nodes(), func(n *localcluster.Node) bool { return !n.Running() })
	late, copyOf := in.cluster.Statuses(ctx), func(t *target) string { return t.Dir + ".counted" }
	resume := in.pause(nodes)
	err := in.each(nodes, func(t *target) error { return errors.Join(os.RemoveAll(copyOf(t)), baddisk.Copy(t.Dir, copyOf(t))) })
	if err = errors.Join(err, resume()); err != nil {
		return Copies{}, err
	}
	return in.count(nodes, retained(early, late), copyOf)
}

func (in *Injector) count(nodes []*localcluster.Node, shards []*census, dir func(*target) string) (Copies, error) {
	if len(nodes) > 64 {
		return Copies{}, fmt.Errorf("can count the copies on 64 nodes, not %d", len(nodes))
	}
	if len(shards) == 0 {
		return Copies{}, fmt.Errorf("none of %d nodes gave its status", len(nodes))
	}
	var copies Copies
	var mu sync.Mutex
	err := in.each(nodes, func(t *target) error {
		holder := uint64(1) << slices.Index(nodes, t.Node)
		damage, err := storage.Verify(dir(t), nil, func(shard record.ShardID, e record.Entry) { shards[shard].count(holder, e) })
		mu.Lock()
		defer mu.Unlock()
		copies.Hidden += len(damage)
		for _, d := range damage {
			copies.Problems = append(copies.Problems, d.String())
		}
		return err
	})
	for _, s := range shards {
		s.report(&copies)
	}
	return copies, err
}

// A census counts the copies of one shard's retained records.
type census struct {
	*api.ShardStatus

	// offsets has the retained ones, without those that were skipped.
	offsets record.Ranges

	mu      sync.Mutex
	records []tally // One for each of the offsets.
}

// index returns the place of an offset in records, if it has one.
func (c *census) index(offset record.Offset) (i int, ok bool) {
	for _, r := range c.offsets {
		if r.From <= offset && offset < r.To {
			return i + int(offset-r.From), true
		}
		i += int(r.To - r.From)
	}
	return 0, false
}

// offsetAt is the inverse of index.
func (c *census) offsetAt(i int) record.Offset {
	left := record.Offset(i)
	for _, r := range c.offsets {
		if left < r.To-r.From {
			return r.From + left
		}
		left -= r.To - r.From
	}
	return c.offsets.End()
}

// A tally counts the copies of the record that one epoch has at an offset.
type tally struct {
	epoch   uint64
	holders uint64 // A bit for each node.
	hash    uint32
	differ  bool
}

func retained(early, late []*api.NodeStatus) (shards []*census) {
	ends := map[uint32]uint64{}
	for _, status := range early {
		for _, s := range status.GetShards() {
			ends[s.Shard] = max(ends[s.Shard], s.Applied)
		}
	}
	newest := slices.MaxFunc(late, func(a, b *api.NodeStatus) int { return int(a.GetMapVersion() - b.GetMapVersion()) })
	for i, s := range newest.GetShards() {
		// Only the nodes that hold a shard list its older epochs.
		for _, status := range late {
			if status.GetMapVersion() == newest.GetMapVersion() && len(status.Shards[i].Segments) > len(s.Segments) {
				s = status.Shards[i]
			}
		}
		var skipped record.Ranges
		for _, r := range s.Skipped {
			skipped = skipped.Add(record.Range{From: record.Offset(r.From), To: record.Offset(r.To)})
		}
		from := max(s.Horizon, s.Evicted)
		offsets := skipped.Gaps(record.Range{From: record.Offset(from), To: record.Offset(max(ends[s.Shard], from))})
		shards = append(shards, &census{ShardStatus: s, offsets: offsets, records: make([]tally, offsets.Count())})
	}
	return shards
}

func (c *census) count(holder uint64, e record.Entry) {
	epoch := uint64(e.Epoch)
	i, isRetained := c.index(e.Offset)
	if !isRetained || !c.mayBeIn(uint64(e.Offset), epoch) {
		return // Trimmed, too new, or past the end of a closed epoch.
	}
	hash := crc32.ChecksumIEEE(e.Record)
	c.mu.Lock()
	defer c.mu.Unlock()
	t := &c.records[i]
	switch {
	case epoch > t.epoch:
		*t = tally{epoch: epoch, holders: holder, hash: hash}
	case epoch == t.epoch:
		t.holders, t.differ = t.holders|holder, t.differ || t.hash != hash
	}
}

// mayBeIn reports whether an offset can belong to an epoch. A status lists only a shard's
// newest epochs. Below those, count goes by the newest epoch that any disk has at the offset,
// since an older one had ended by then. That misses a record of which every copy is lost,
// if three disks have kept a record from past an older epoch's end in its place.
func (c *census) mayBeIn(offset, epoch uint64) bool {
	for _, segment := range slices.Backward(c.Segments) {
		if segment.Start <= offset {
			return epoch == segment.Epoch
		}
	}
	return epoch < c.Segments[0].Epoch
}

func (c *census) report(copies *Copies) {
	short := func(t tally) bool { return t.differ || bits.OnesCount64(t.holders) < wantCopies }
	n := 0
	for _, t := range c.records {
		if short(t) {
			n++
		}
	}
	copies.Records += uint64(len(c.records))
	copies.Short += uint64(n)
	if i := slices.IndexFunc(c.records, short); i >= 0 {
		t, offset := c.records[i], c.offsetAt(i)
		copies.Problems = append(copies.Problems, fmt.Sprintf(
			"shard %d has %d short records; the first, offset %d, has %d copies (of epoch %d; differing: %v)",
			c.Shard, n, offset, bits.OnesCount64(t.holders), t.epoch, t.differ))
	}
}
