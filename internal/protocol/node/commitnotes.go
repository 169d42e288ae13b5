package node

import (
	"encoding/binary"
	"slices"

	"github.com/harborline/tideline/internal/protocol/streams"
)

// This file writes the records of streams/commits.go.

func (s *shard) oweCommitNote() {
	if n := s.node; s.Serving() && !slices.Contains(n.unnoted, s) {
		n.unnoted = append(n.unnoted, s)
	}
}

func (n *Node) writeCommitNotes() {
	for _, s := range n.unnoted {
		if log := (machineLog{s, streams.CommitNotes, s.Epoch()}); log.Open() {
			log.Append("", binary.AppendUvarint(nil, uint64(s.Applied())))
		}
	}
	n.unnoted = n.unnoted[:0]
}
