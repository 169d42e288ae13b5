package peer

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// HistoryMessages is the part of an envelope that reads and repairs stored records and checkpoints.
type HistoryMessages struct {
	Fetches []Fetch   `cbor:"1,keyasint,omitempty"`
	Fetched []Fetched `cbor:"2,keyasint,omitempty"`
	// HistoryAsks asks a home whether it has all that is retained before an epoch, and HistoryHeld returns it as a yes.
	HistoryAsks []HistoryAsk `cbor:"3,keyasint,omitempty"`
	HistoryHeld []HistoryAsk `cbor:"4,keyasint,omitempty"`
}

// A Fetch asks for records or, with Checkpoint, for a checkpoint of the query's
// shard that is past the start of its range.
type Fetch struct {
	ID         uint64       `cbor:"1,keyasint"`
	Query      record.Query `cbor:"2,keyasint"`
	Checkpoint bool         `cbor:"3,keyasint,omitempty"`
	// Beyond is where a search goes on if nothing in the query's range matches.
	Beyond []record.Stretch `cbor:"72,keyasint,omitempty"`
	// Lacks is what repair has yet to copy. The answer may offer a pack that has nothing else, in place of a page.
	Lacks []record.Stretch `cbor:"4,keyasint,omitempty"`
	// FirstPiece is the most of a checkpoint that the answer should have, or 0 for all. An older release sends all.
	FirstPiece int `cbor:"291,keyasint,omitempty"`
	// Piece asks for part of a pack that was offered, and for no records. With Checkpoint it
	// is part of a KeptCheckpoint, and an empty one says that no more of that is wanted.
	Piece *PackPiece `cbor:"5,keyasint,omitempty"`
	// Streams asks for the names of the streams that the query picks which come after this one, and for no records.
	Streams *string `cbor:"40,keyasint,omitempty"`
	// Stretches asks which of the shard's records the disk holds, and for none of them. With Streams, it asks about those records, however few.
	Stretches bool `cbor:"113,keyasint,omitempty"`
	// Sizes asks how many bytes the namespace with the filter's name has in the query's range. It needs cluster version 5.
	Sizes *SizesAsk `cbor:"87,keyasint,omitempty"`
}

// A SizesAsk says which namespaces and trims a node must know of to answer. The rest is as in disk.StreamQuery.
type SizesAsk struct {
	TableRevision  uint64
	TrimsEnd       record.Offset
	Rough, RoundUp bool
}

// A SizedPart says that a namespace has so many bytes from an offset up to that of the next part.
type SizedPart struct {
	From  record.Offset
	Bytes uint64
}

// StreamNames is what disk.History's Streams gives.
type StreamNames struct {
	Names   []string
	Through string
}

// A PackOffer describes a file that a node has, as disk.Pack does.
type PackOffer struct {
	Node      shardmap.NodeID
	ID        uint64
	Size      int
	Stretches []record.Stretch
}

// A PackPiece is some bytes of an offered pack.
type PackPiece struct {
	Pack     uint64
	At, Size int
}

// A KeptCheckpoint is one that a node has begun to send.
type KeptCheckpoint struct {
	Node shardmap.NodeID
	ID   uint64
	Size int
}

// Fetched answers a Fetch.
type Fetched struct {
	ID         uint64      `cbor:"1,keyasint"`
	Page       record.Page `cbor:"2,keyasint"`
	Checkpoint codec.Blob  `cbor:"3,keyasint,omitempty"`
	// Kept is set if Checkpoint is only the first piece.
	Kept *KeptCheckpoint `cbor:"291,keyasint,omitempty"`
	// Held and MapVersion let the asker judge a no.
	Held       record.Ranges `cbor:"4,keyasint,omitempty"`
	MapVersion uint64        `cbor:"5,keyasint"`
	// Age is how long ago, at least, the page's last entry was first written. It is
	// set only for a query with WholeWrites, which is what repair asks.
	Age time.Duration `cbor:"30,keyasint,omitempty"`
	// Query is that of the Fetch. A page or a checkpoint is of use even after its Fetch was given up.
	Query record.Query `cbor:"46,keyasint"`
	// Passed counts the stretches at the front of the Fetch's Beyond that have no match either.
	Passed int `cbor:"72,keyasint,omitempty"`
	// Offer stands in for the page, and Age is then the pack's. Piece answers a Fetch's Piece, and may be shorter.
	Offer *PackOffer `cbor:"6,keyasint,omitempty"`
	Piece codec.Blob `cbor:"7,keyasint,omitempty"`
	// Streams answers a Fetch's Streams, if the node holds all of that range.
	Streams *StreamNames `cbor:"40,keyasint,omitempty"`
	// Stretches answers a Fetch's Stretches.
	Stretches []record.Stretch `cbor:"113,keyasint,omitempty"`
	// Sizes answers a Fetch's Sizes, if the node holds all of that range.
	Sizes []SizedPart `cbor:"87,keyasint,omitempty"`
	// Thinned says that some of the records are below a namespace's floor, by the map of MapVersion.
	Thinned bool `cbor:"41,keyasint,omitempty"`
	// InPack tells repair that its next page is in the same pack, which the peer has just had to load whole.
	InPack bool `cbor:"8,keyasint,omitempty"`
	// MayHaveStrays says that the peer has yet to refill the shard (history/refill.go).
	MayHaveStrays bool `cbor:"222,keyasint,omitempty"`
}

// A HistoryAsk has the time at which it was asked, on the clock of the boot that asked.
type HistoryAsk struct {
	At    At
	Boot  shardmap.Boot
	Stamp time.Duration
	// Below, if set, also asks whether the home has the stubs below it, and room to keep them.
	Below record.Offset `cbor:",omitempty"`
}
