package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Await runs until pending, which it asks now and then, returns nil. If that
// takes longer than Patience it fails the test with what pending says.
func (c *Cluster) Await(what string, pending func() error) {
	c.t.Helper()
	c.awaitUntil(c.Now()+Patience, what, pending)
}

func (c *Cluster) awaitUntil(limit time.Duration, what string, pending func() error) {
	c.t.Helper()
	for ; pending() != nil; c.Run(50 * time.Millisecond) {
		if c.Now() > limit {
			c.Failf("L4: waiting for %s: %v\n%s", what, pending(), c.Describe())
		}
	}
}

// Settle waits until the cluster is at full strength and at rest: it is not
// Exposed, and every shard is served by its homes.
func (c *Cluster) Settle() {
	c.t.Helper()
	c.Await("the cluster to settle", func() error { return c.unsettled(noShard) })
}

func noShard(int) bool { return false }

func (c *Cluster) unsettled(mayBeAway func(shard int) bool) error {
	if err := c.exposed(mayBeAway); err != nil {
		return err
	}
	statuses := map[*Node]*api.NodeStatus{}
	for id, s := range c.newest.Shards {
		open := s.Open()
		writer := c.NodeOf(open.Writer().Node)
		if statuses[writer] == nil {
			statuses[writer] = writer.Status()
		}
		if !statuses[writer].Shards[id].Serving {
			return fmt.Errorf("shard %d is not served", id)
		}
		if mayBeAway(id) {
			continue
		}
		for _, home := range s.Homes {
			if r, _ := open.On(home); r != c.NodeOf(home).process.node.Self() {
				return fmt.Errorf("home %v is no replica of shard %d", c.NodeOf(home), id)
			}
		}
		if open.Writer().Node != s.Homes[0] {
			return fmt.Errorf("shard %d is not served by its first home", id)
		}
	}
	return nil
}

// Exposed says what the cluster has yet to repair before it may lose another
// disk, or returns nil: every member must run and have the map, the epoch store
// must have its voters, and each home must hold all of its shards.
func (c *Cluster) Exposed() error { return c.exposed(noShard) }

// exposed is Exposed, but lets stand-ins hold the open epoch of a shard that may be away from its homes.
func (c *Cluster) exposed(mayBeAway func(shard int) bool) error {
	m := c.newest
	if m == nil {
		return fmt.Errorf("the cluster is not founded")
	}
	if voters := len(m.VoterList()); voters != shardmap.Voters {
		return fmt.Errorf("the epoch store has %d voters", voters)
	}
	for _, n := range c.Nodes {
		if _, gone := m.Tombstone(n.ID()); n.Running() && !m.Has(n.ID()) && !gone {
			return fmt.Errorf("%v has not joined", n)
		}
	}
	for _, member := range m.Members {
		n := c.NodeOf(member.ID)
		if !n.Running() || n.process.leaving || n.ID() != member.ID || member.State == shardmap.Away {
			return fmt.Errorf("the member at %v is absent", n)
		}
		if status := n.Status(); !status.Ready || status.DiskDamaged || status.MapVersion != m.Version || status.RepairShards > 0 {
			return fmt.Errorf("%v has ready = %t, damaged = %t, map %d of %d and %d to repair",
				n, status.Ready, status.DiskDamaged, status.MapVersion, m.Version, status.RepairShards)
		}
	}
	for id, s := range m.Shards {
		if len(s.Homes) < shardmap.Copies || len(s.Open().Replicas) < shardmap.Copies {
			return fmt.Errorf("shard %d has too few homes or replicas", id)
		}
		for _, r := range s.Open().Replicas {
			if n := c.NodeOf(r.Node); !n.Running() || n.process.node.Self() != r {
				return fmt.Errorf("the open epoch of shard %d names an earlier boot of %v", id, n)
			}
		}
		if err := c.lacksCopies(record.ShardID(id), mayBeAway(id)); err != nil {
			return err
		}
	}
	return nil
}

// lacksCopies says what the disks of a shard's homes lack. If the shard may be away from
// them, it is the replicas that must have the open epoch.
func (c *Cluster) lacksCopies(id record.ShardID, mayBeAway bool) error {
	s := c.newest.Shards[id]
	ofHomes := record.Range{From: s.OnDisksFrom(), To: c.checker.Next(id)}
	if mayBeAway {
		open := record.Range{From: max(s.Open().Start, s.OnDisksFrom()), To: ofHomes.To}
		for _, n := range c.Replicas(id) {
			if err := n.lacks(id, open); err != nil {
				return err
			}
		}
		ofHomes.To = min(ofHomes.To, open.From)
	}
	for _, home := range s.Homes {
		n := c.NodeOf(home)
		if saved := n.Disk.IntactCheckpoint(id); saved < s.ReplayFrom() {
			return fmt.Errorf("%v has a checkpoint of shard %d at %d, but can replay only from %d", n, id, saved, s.ReplayFrom())
		}
		if err := n.lacks(id, ofHomes); err != nil {
			return err
		}
	}
	return nil
}

// lacks looks on the disk itself for what is missing of some of a shard's records.
func (n *Node) lacks(id record.ShardID, want record.Range) error {
	s := n.cluster.newest.Shards[id]
	for segment, span := range n.cluster.epochs(id).Backward(shardmap.NoEnd) {
		span = record.Range{From: max(span.From, want.From), To: min(span.To, want.To)}
		for _, gap := range n.Disk.Intact(id, segment.Epoch).Gaps(span) {
			if len(s.Lost.Gaps(gap)) > 0 {
				return fmt.Errorf("%v lacks %v of epoch %d of shard %d", n, gap, segment.Epoch, id)
			}
		}
	}
	return nil
}

// recovery is how long a cluster may take to serve again after its last fault.
const recovery = 5 * time.Second

// disturb tells the checkers that a fault is under way.
func (c *Cluster) disturb() { c.checker.Disturbed(c.Now() + recovery) }

// patrol runs the checks that depend on time passing. A node that was stopped
// in good order is no fault.
func (c *Cluster) patrol() {
	w := c.Weather
	faulty := len(c.cuts) > 0 || len(c.unplugged) > 0 || len(c.rules) > 0 || w.Lost > 0 || w.Late > 0 || w.Slow > 0
	down, inDoubt := 0, false
	for _, n := range c.Nodes {
		faulty = faulty || n.Paused() || n.Overloaded() || n.diskStalled || n.diskDelay > 0
		// A node whose disk was wiped is a member under its old identity until it has joined again.
		if !n.Running() && c.newest != nil && slices.ContainsFunc(n.identities, c.newest.Has) {
			faulty, down = faulty || !n.stoppedCleanly, down+1
			n.stopInDoubt = n.stopInDoubt || !n.powered || !c.checker.IsCalm()
			inDoubt = inDoubt || n.stopInDoubt
		}
	}
	if faulty || down > 1 {
		c.disturb()
	} else if inDoubt {
		c.checker.MemberStopped(c.awayAfter())
	}
	c.checkArchive()
	c.checker.Tick(c.newest)
}
