package epochstore

import (
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ReadMap returns the newest map that a disk knows to be committed, or nil. It needs no node.
func ReadMap(d disk.Disk) *shardmap.Map {
	h := &host.Host{Disk: d}
	h.From.Node = shardmap.NodeID(d.Identity().Node)
	return openLog(h).applied
}
