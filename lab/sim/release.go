package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// A node that is no home, and has been near its limit on retained bytes, may drop a record that three
// homes hold. The checker looks on their disks at that moment. It forgives only what no node can know
// of: damage that nothing has met yet, and harm to a home that had the record when it said so just now.

// trusted is how long a node may act on a home's word: 5 s, by a clock that may be slow.
const trusted = 5*time.Second + 5*time.Millisecond

type homeOf struct {
	node  *Node
	shard record.ShardID
}

// An assurance is the state of a home's disk when it said that it had a shard's history before an epoch.
type assurance struct {
	at          time.Duration
	before      record.Epoch
	disk        *memdisk.Image
	held        map[record.Epoch]record.Ranges
	damageFound int
}

func (n *Node) harmedSince(a assurance) bool {
	return n.Disk != a.disk || n.Disk.DamageFound() != a.damageFound
}

func (p *process) noteAssurances(addr string, e *peer.Envelope) {
	for _, ask := range e.HistoryHeld {
		at := ask.At
		if asker, d := p.cluster.nodeAt(addr), p.machine.Disk; asker != nil && asker.process != nil {
			asker.process.assured[homeOf{p.machine, at.Shard}] = assurance{p.cluster.Now(), at.Epoch, d, d.HeldOfShard(at.Shard), d.DamageFound()}
		}
	}
}

// heldAtHomes returns what each other home holds of a run's epoch, if this node has had a reason to release
// it. A home that has answered this node counts even if the map has moved on since, for as long as it has the records.
func (p *process) heldAtHomes(run record.Run) (held []record.Ranges) {
	c := p.cluster
	if c.checker.Waived() || !p.disk.WasNearLimit() && c.newest.Shards[run.Shard].Purged == 0 {
		return nil
	}
	for _, n := range c.Others(p.machine) {
		said := p.assured[homeOf{n, run.Shard}]
		switch answered := run.Epoch < said.before; {
		case answered && c.Now()-said.at <= trusted && n.harmedSince(said):
			held = append(held, said.held[run.Epoch])
		case answered || slices.Contains(c.newest.Shards[run.Shard].Homes, n.ID()):
			held = append(held, n.Disk.Held(run.Shard, run.Epoch))
		}
	}
	return held
}
