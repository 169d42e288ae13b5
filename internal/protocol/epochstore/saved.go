package epochstore

import (
	"math"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ReadMap returns the newest map that a disk knows to be committed, or nil. It needs no node.
func ReadMap(d disk.Disk) *shardmap.Map { return readLog(d).applied }

func readLog(d disk.Disk) *raftLog {
	h := &host.Host{Disk: d}
	h.From.Node = shardmap.NodeID(d.Identity().Node)
	return openLog(h)
}

// EndOfRestore returns the one that a disk's log has beyond its map, or nil. A disk notes that an entry is committed only with the next one.
func EndOfRestore(d disk.Disk) *shardmap.Restore {
	l := readLog(d)
	for index := must(l.LastIndex()); l.applied != nil && index > l.applied.Version; index-- {
		if c := commandOf(must(l.Entries(index, index+1, math.MaxUint64))[0]); c.Restore != nil && c.Restore.Ended {
			return c.Restore
		}
	}
	return nil
}
