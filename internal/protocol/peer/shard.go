package peer

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ShardMessages is the part of an envelope that replicates shards' open epochs, and changes epochs.
type ShardMessages struct {
	// An open epoch. Deposed tells a writer that its epoch is sealed, and no more.
	Replicates    []Replicate    `cbor:"-"`
	Acks          []Ack          `cbor:"-"`
	ReadIndexes   []ReadIndex    `cbor:"-"`
	ReadIndexAcks []ReadIndexAck `cbor:"-"`
	Deposed       []At           `cbor:"1,keyasint,omitempty"`

	// Changing the epoch.
	Seals     []At                `cbor:"2,keyasint,omitempty"`
	Sealed    []Sealed            `cbor:"3,keyasint,omitempty"`
	Copies    []Copy              `cbor:"4,keyasint,omitempty"`
	Copied    []Copy              `cbor:"5,keyasint,omitempty"`
	Handovers []shardmap.Handover `cbor:"10,keyasint,omitempty"`
	// Tails are a follower's uncommitted records, which go with its seals and its answers to them.
	Tails []record.Run `cbor:"11,keyasint,omitempty"`

	// A takeover by agreement, which needs api.ClusterVersion4. Grants go from a writer to its followers, and come back as
	// confirmations. Agreements pass between the followers. Claims go to the witness, and its Verdicts repeat the first that it got.
	Grants     []Grant     `cbor:"20,keyasint,omitempty"`
	Agreements []Agreement `cbor:"21,keyasint,omitempty"`
	Claims     []Claim     `cbor:"22,keyasint,omitempty"`
	Verdicts   []Claim     `cbor:"23,keyasint,omitempty"`
}

// At names an epoch of a shard.
type At struct {
	_     struct{} `cbor:",toarray"`
	Shard record.ShardID
	Epoch record.Epoch
}

// Replicate carries a writer's records, and how far they are committed. One
// without records still shows the follower whether it has missed any.
type Replicate struct {
	Run    record.Run
	Commit record.Offset
	// Poll wants an Ack even though there is nothing to sync.
	Poll bool
}

// An Ack tells the writer how far an unsealed follower has synced.
type Ack struct {
	At     At
	Synced record.Offset
	// Gap says that the follower missed the records from Tail on.
	Gap  bool
	Tail record.Offset
}

// A ReadIndex from a writer asks whether an epoch is still unsealed. From a
// follower, it asks how far the epoch is committed.
type ReadIndex struct {
	At At
	// Stamp is the sender's clock when it sent the probe.
	Stamp time.Duration
}

// A ReadIndexAck is a yes to a ReadIndex.
type ReadIndexAck struct {
	ReadIndex ReadIndex
	// Applied and Saved are how far the sender's state and checkpoint have got.
	Applied, Saved record.Offset
	// Ready means that the sender could take over without catching up.
	Ready bool
	// ForkedIn is the epoch of the shard's fork in the sender's map. A follower whose
	// map lacks that can't tell whether its state is the writer's.
	ForkedIn record.Epoch
}

// Sealed answers a seal, once everything that the sender took before it is synced.
type Sealed struct {
	At At `cbor:"1,keyasint"`
	// Tail is the first offset that the sender never took in this boot.
	Tail record.Offset `cbor:"2,keyasint,omitempty"`
	Held record.Ranges `cbor:"3,keyasint,omitempty"`
	// Commit is an offset below which the sender knows all to be committed.
	Commit record.Offset `cbor:"4,keyasint,omitempty"`
	// Ready is as in ReadIndexAck.
	Ready bool `cbor:"5,keyasint,omitempty"`
	// Trusted means that the sender's disk has all that the epoch's replica synced, by its machine's note or an operator's word.
	Trusted bool `cbor:"6,keyasint,omitempty"`
	// DoubtedAt is a Unix time of this boot, in seconds, if the replica has restarted, and its disk has no proof. Only 0.4.0 goes by its value.
	DoubtedAt int64 `cbor:"211,keyasint,omitempty"`
	// Damaged is as in RaftStatus, and LostRecords means that the sender's log of records was hit.
	Damaged     bool `cbor:"65,keyasint,omitempty"`
	LostRecords bool `cbor:"16,keyasint,omitempty"`
	// Sure means that Commit is known not to be from a later epoch, which a rebuild has
	// forgotten. Otherwise the records that this epoch has below it may have been dropped.
	Sure bool `cbor:"66,keyasint,omitempty"`
	// Checkpointed then has the records of this epoch and later ones that the sender's checkpoint has applied, in order.
	Checkpointed []record.Stretch `cbor:"212,keyasint,omitempty"`
	// Accepted is the takeover that the sender has accepted, if any. It will accept no other.
	Accepted *shardmap.Takeover `cbor:"240,keyasint,omitempty"`
	// Granted is from the writer, and means that its followers may have taken over, or may yet.
	Granted bool `cbor:"241,keyasint,omitempty"`
	// Copied is from a follower, and means that a recovery, and not the writer, may have given it its last record. It needs api.ClusterVersion4.
	Copied bool `cbor:"271,keyasint,omitempty"`
	// NextFrom is the first offset of the next epoch that the sender's disk has, or 0.
	NextFrom record.Offset `cbor:"288,keyasint,omitempty"`
}

// A Grant lets an epoch's followers take over, in the place of any with a lower number.
type Grant struct {
	At     At     `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
	// Witness is zero if no node outside the epoch is well.
	Witness shardmap.Replica `cbor:"3,keyasint,omitzero"`
	// Revoked means that it lets them do nothing, and is the last.
	Revoked bool `cbor:"4,keyasint,omitempty"`
}

// A Claim is for the right to end an epoch: by its followers, or by a recovery that hears only its writer.
type Claim struct {
	At       At   `cbor:"1,keyasint"`
	ByWriter bool `cbor:"2,keyasint,omitempty"`
}

// An Agreement says how far a follower has come in a takeover. See shardmap/takeover.go.
type Agreement struct {
	At At `cbor:"1,keyasint"`
	// Writer is the follower that has asked, and will write the next epoch.
	Writer shardmap.NodeID `cbor:"2,keyasint"`
	// Grant is the number of the one that it has asked by.
	Grant uint64 `cbor:"6,keyasint,omitempty"`
	// Tail is the sender's when it sealed the epoch.
	Tail record.Offset `cbor:"3,keyasint,omitempty"`
	// Saved means that the sender has synced its acceptance, and all the records up to the end.
	Saved bool `cbor:"4,keyasint,omitempty"`
	// Declined means that the sender takes no further part, so that a recovery must end the epoch.
	Declined bool `cbor:"5,keyasint,omitempty"`
}

// A Copy asks a node to get and sync a range of a sealed epoch. It comes back
// unchanged as the answer.
type Copy struct {
	At    At           `cbor:"1,keyasint"`
	Range record.Range `cbor:"2,keyasint"`
	// Lone says that perhaps only the writer had the last record. It needs api.ClusterVersion4.
	Lone bool `cbor:"271,keyasint,omitempty"`
}
