package sim

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/sim/memdisk"
)

// A node that is no home may drop a record that three homes hold, and the checker looks on their
// disks at that moment. It forgives only what no node can know of: damage that nothing has met yet,
// and harm to a disk since its node last said that it had the records.

type homeOf struct {
	node  *Node
	shard record.ShardID
}

// An assurance is the state of a home's disk when it said that it had a shard's history before an epoch.
type assurance struct {
	before      record.Epoch
	disk        *memdisk.Image
	damageFound int
}

func (n *Node) harmedSince(a assurance) bool {
	return n.Disk != a.disk || n.Disk.DamageFound() != a.damageFound
}

func (p *process) noteAssurances(addr string, e *peer.Envelope) {
	for _, at := range e.HistoryHeld {
		if asker := p.cluster.nodeAt(addr); asker != nil && asker.process != nil {
			asker.process.assured[homeOf{p.machine, at.Shard}] = assurance{at.Epoch, p.machine.Disk, p.machine.Disk.DamageFound()}
		}
	}
}

// heldAtHomes returns what each other home holds of a run's epoch. A home that has
// answered this node counts even if the map has moved on since, for as long as it has the records.
func (p *process) heldAtHomes(run record.Run) (held []record.Ranges) {
	c := p.cluster
	if c.checker.Waived() {
		return nil
	}
	for _, n := range c.Others(p.machine) {
		said := p.assured[homeOf{n, run.Shard}]
		switch answered := run.Epoch < said.before; {
		case answered && n.harmedSince(said):
			held = append(held, record.Ranges{{From: run.First, To: run.End()}})
		case answered || slices.Contains(c.newest.Shards[run.Shard].Homes, n.ID()):
			held = append(held, n.Disk.Held(run.Shard, run.Epoch))
		}
	}
	return held
}
