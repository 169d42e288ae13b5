package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A SavedState is the part of a checkpoint that outlives its cluster. The archive keeps it, so its keys never change.
type SavedState struct {
	Next     record.Offset      `cbor:"1,keyasint"`
	Sections []Section          `cbor:"2,keyasint"`
	Index    history.EpochIndex `cbor:"-"`
}

// ReadCheckpoint decodes one without a node. If a replica would not use it, the result is the state before the first record.
func ReadCheckpoint(data []byte, info *shardmap.Shard) SavedState {
	var c checkpoint
	if codec.Decode(data, &c) != nil || c.Format != checkpointFormat || info.Fork.Overrules(c.Next, c.ForkedIn) {
		return SavedState{}
	}
	if c.Undivided != nil {
		c.Sections = []Section{{Data: c.Undivided}}
	}
	return SavedState{c.Next, c.Sections, c.Index}
}
