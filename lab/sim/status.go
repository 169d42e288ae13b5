package sim

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// thirdCopyWithin is how long a committed record of an open epoch may be on its way to the
// third disk. A commit waits for two, so under load some records always are.
const thirdCopyWithin = timing.KeepForFollower + timing.StuckAfter

// StatusProblems returns what `tideline status` would list now.
func (c *Cluster) StatusProblems() []string {
	var status client.Status
	for _, n := range c.Nodes {
		if _, member := c.newest.MemberAt(n.Addr); member && n.Running() && !n.Paused() {
			status.Nodes = append(status.Nodes, n.Status())
		}
	}
	if len(status.Nodes) == 0 {
		return []string{"no node answers"}
	}
	return overview.Summarize(status).Problems
}

// MayLoseDisk reports whether `tideline status --check` passes, and no disk has damage that
// its scrub has yet to find. If so, it fails the test unless three disks have each retained record.
func (c *Cluster) MayLoseDisk() bool {
	c.t.Helper()
	if slices.ContainsFunc(c.Nodes, func(n *Node) bool { return c.newest.Has(n.ID()) && n.Disk.HasHiddenDamage() }) || len(c.StatusProblems()) > 0 {
		return false
	}
	for id := range c.newest.Shards {
		if err := c.shortOfCopies(record.ShardID(id)); err != nil {
			c.Failf("status lists no problem, but %v\n%s", err, c.Describe())
		}
	}
	return true
}

// CheckProbes fails the test if a node passes /readyz, and its disk lacks closed records that by its own map it should keep.
func (c *Cluster) CheckProbes() {
	c.t.Helper()
	for _, n := range c.Nodes {
		if !n.Running() || n.Paused() || n.Disk.HasHiddenDamage() {
			continue
		}
		if status := n.Status(); !overview.Complete(status) || len(status.Losses) > 0 {
			continue
		}
		for id, s := range n.Map().Shards {
			if !slices.Contains(s.Homes, n.ID()) || s.IsTemporaryHome(n.ID()) {
				continue
			}
			if err := n.lacks(record.ShardID(id), record.Range{From: c.newest.Shards[id].OnDisksFrom(), To: s.Open().PreviousEnd()}); err != nil {
				c.Failf("a node is ready, but %v\n%s", err, c.Describe())
			}
		}
	}
}

// AwaitCleanStatus waits, as an operator does, until the cluster MayLoseDisk.
func (c *Cluster) AwaitCleanStatus() {
	c.t.Helper()
	c.Await("a clean status", func() error {
		if c.MayLoseDisk() {
			return nil
		}
		return fmt.Errorf("status lists %q", c.StatusProblems())
	})
}

// shortOfCopies looks on the members' disks for a retained record that fewer than three have.
func (c *Cluster) shortOfCopies(id record.ShardID) error {
	s := c.newest.Shards[id]
	due := max(s.Open().Start, c.checker.NextAt(id, c.Now()-thirdCopyWithin))
	for segment, span := range c.epochs(id).Backward(shardmap.NoEnd) {
		span = record.Range{From: max(span.From, s.OnDisksFrom()), To: min(span.To, due)}
		var held []record.Ranges
		for _, n := range c.Nodes {
			if c.newest.Has(n.ID()) {
				held = append(held, n.Disk.Intact(id, segment.Epoch))
			}
		}
		for _, retained := range s.Lost.Gaps(span) {
			if offset, copies := fewestCopies(held, retained); copies < shardmap.Copies {
				return fmt.Errorf("%d disks have offset %d of epoch %d of shard %d", copies, offset, segment.Epoch, id)
			}
		}
	}
	return nil
}

// fewestCopies returns an offset in r that the fewest disks hold. The count falls only where one's range ends.
func fewestCopies(disks []record.Ranges, r record.Range) (offset record.Offset, fewest int) {
	fewest = len(disks) + 1
	for _, before := range append(slices.Concat(disks...), record.Range{To: r.From}) {
		at, copies := before.To, 0
		for _, held := range disks {
			if len(held.Gaps(record.Range{From: at, To: at + 1})) == 0 {
				copies++
			}
		}
		if r.From <= at && at < r.To && copies < fewest {
			offset, fewest = at, copies
		}
	}
	return offset, fewest
}
