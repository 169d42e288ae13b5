package shard

import (
	"encoding/binary"
	"slices"

	"github.com/harborline/tideline/internal/protocol/streams"
)

// This file writes the records of streams/commits.go.

func (s *shard) oweCommitNote() {
	if set := s.set; s.Serving() && !slices.Contains(set.unnoted, s) {
		set.unnoted = append(set.unnoted, s)
	}
}

// WriteCommitNotes appends the notes that applying has made due.
func (set *Set) WriteCommitNotes() {
	for _, s := range set.unnoted {
		if log := (machineLog{s, streams.CommitNotes, s.Epoch()}); log.Open() {
			log.Append("", binary.AppendUvarint(nil, uint64(s.Applied())))
		}
	}
	set.unnoted = set.unnoted[:0]
}
