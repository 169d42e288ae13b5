package node

import stamps "github.com/harborline/tideline/internal/protocol/stamp"

// StampTo has the node give its stamps to a sink. They change nothing that it decides.
func (n *Node) StampTo(sink stamps.Sink) { n.host.Stamps = sink }
