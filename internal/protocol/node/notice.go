package node

import "github.com/harborline/tideline/internal/protocol/shardmap"

// HearOf takes a notice of a history, which the caller knows to be a node's, and recent. It may set Err.
func (n *Node) HearOf(notice shardmap.Notice) { n.store.HearOf(notice) }
