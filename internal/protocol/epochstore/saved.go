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

// HasEndOfRestore reports whether a disk's log has that beyond its map. A disk notes that an entry is committed only with the next one.
func HasEndOfRestore(d disk.Disk) bool {
	l := readLog(d)
	for index := must(l.LastIndex()); l.applied != nil && index > l.applied.Version; index-- {
		if c := commandOf(must(l.Entries(index, index+1, math.MaxUint64))[0]); c.Restore != nil && c.Restore.Ended {
			return true
		}
	}
	return false
}
