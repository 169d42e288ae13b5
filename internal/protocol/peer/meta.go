package peer

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// MetaMessages is the part of an envelope about the cluster's metadata: the epoch store's Raft
// group, its members, and tokens.
type MetaMessages struct {
	StatusRequest *StatusRequest `cbor:"1,keyasint,omitempty"`
	RaftStatus    *RaftStatus    `cbor:"2,keyasint,omitempty"`
	Join          *Join          `cbor:"3,keyasint,omitempty"`
	Raft          [][]byte       `cbor:"4,keyasint,omitempty"`
	Proposals     []Proposal     `cbor:"5,keyasint,omitempty"`
	// Map is for a writer that may have no way to ask for it, or for the members of a new history.
	Map []byte `cbor:"6,keyasint,omitempty"`
	// Notice is for the fellow members of a node that it has stopped. It needs api.ClusterVersion4.
	Notice *shardmap.Notice `cbor:"201,keyasint,omitempty"`
	// Tokens comes with records and confirmations, for a node whose map may lack a revocation.
	Tokens *LiveTokens `cbor:"7,keyasint,omitempty"`
	// Thawing says that the sender has been paused, and takes no token yet.
	Thawing bool `cbor:"8,keyasint,omitempty"`
	// A TokenQuestion is answered at once, with Tokens if the asker lacks a revocation. See auth/authority.go.
	TokenQuestion *TokenQuestion `cbor:"12,keyasint,omitempty"`
	TokenAnswer   *TokenAnswer   `cbor:"13,keyasint,omitempty"`
	// Word comes with the Raft messages of a node that takes part only by it.
	Word *Word `cbor:"211,keyasint,omitempty"`
}

// A Word is an operator's for a disk, which stood in for absent voters in a restart check. See epochstore/forgotten.go.
type Word struct {
	// Term is the one that the node then started in.
	Term        uint64 `cbor:"1,keyasint"`
	UnixSeconds int64  `cbor:"2,keyasint"`
}

// A StatusRequest wants a node's RaftStatus. It is sent to found or join a cluster, after
// a restart, and to catch up with the map.
type StatusRequest struct {
	MapVersion uint64 `cbor:"1,keyasint"`
	// Addr is where the question was sent, which may be another name for the node.
	Addr string `cbor:"2,keyasint"`
	// Farewell is set by a voter that is stopping, for the receiver to keep.
	Farewell *Farewell `cbor:"65,keyasint,omitempty"`
	// Fence is a Raft term that the receiver must move to and sync: see epochstore/check.go.
	Fence uint64 `cbor:"3,keyasint,omitempty"`
	// First says that the receiver has yet to answer this boot. A map with leaps is then sent whatever its version.
	First bool `cbor:"211,keyasint,omitempty"`
	// Brief asks the receiver to leave out a map that is only newer. The asker then makes no use of that answer.
	Brief bool `cbor:"291,keyasint,omitempty"`
	// Survey asks which shards the receiver has whole, since an operator wants a member removed.
	Survey bool `cbor:"4,keyasint,omitempty"`
	// Order asks the receiver to pledge itself to an operator's order: see epochstore/order.go.
	Order *Order `cbor:"7,keyasint,omitempty"`
}

// An Order names an operator's order, and the boot of the receiver that it is meant for.
type Order struct {
	ID   uint64        `cbor:"1,keyasint"`
	Boot shardmap.Boot `cbor:"2,keyasint"`
	// HeldFrom has an epoch for each shard, if the order is to recover.
	HeldFrom []record.Epoch `cbor:"3,keyasint,omitempty"`
}

// RaftStatus is a node's place in the epoch store. Key 22 is taken: a2e46cfa sends it.
type RaftStatus struct {
	// Asker is the boot that asked, which proves that this was said after it began.
	Asker shardmap.Boot `cbor:"1,keyasint"`
	// Stamp is the sender's clock, for a Join to quote.
	Stamp time.Duration `cbor:"2,keyasint"`
	// Zone is how the sender was started.
	Zone string `cbor:"3,keyasint,omitempty"`
	// Join is the sender's --join list, if the asker is in another cluster.
	Join []string `cbor:"201,keyasint,omitempty"`
	// MapVersion and History are those of the sender's map, or 0 if it has none.
	MapVersion uint64 `cbor:"4,keyasint,omitempty"`
	History    uint64 `cbor:"17,keyasint,omitempty"`
	// Term, LastTerm and LastIndex are the sender's synced Raft term and its last entry.
	Term      uint64 `cbor:"5,keyasint,omitempty"`
	LastTerm  uint64 `cbor:"6,keyasint,omitempty"`
	LastIndex uint64 `cbor:"7,keyasint,omitempty"`
	// Checked means that the sender is past the check that follows a restart.
	Checked bool `cbor:"8,keyasint,omitempty"`
	// Map is the sender's map, if that is newer than the asker's, or of another history.
	Map []byte `cbor:"9,keyasint,omitempty"`
	// Withheld says that Map would be set, had the question not been brief.
	Withheld bool `cbor:"291,keyasint,omitempty"`
	// Handovers are those by which the sender is ahead of the epoch store.
	Handovers []shardmap.Handover `cbor:"21,keyasint,omitempty"`
	// Asked is the StatusRequest's Addr.
	Asked string `cbor:"10,keyasint,omitempty"`
	// Promoting has the members that the sender's log makes voters, in entries
	// that the sender doesn't know to be committed.
	Promoting []shardmap.NodeID `cbor:"65,keyasint,omitempty"`
	// Farewell is what the asker's previous boot left with the sender, if anything.
	Farewell *Farewell `cbor:"66,keyasint,omitempty"`
	// Ticket and HoldsFarewell answer a StatusRequest that had a farewell. The sender takes
	// only one that quotes Ticket, and none at all if that is 0.
	Ticket        uint64 `cbor:"67,keyasint,omitempty"`
	HoldsFarewell bool   `cbor:"68,keyasint,omitempty"`
	// Damaged means that the sender knows its disk to have lost something, so
	// that an operator can't vouch for it.
	Damaged bool `cbor:"69,keyasint,omitempty"`
	// Blank means that the sender has lost its Raft log, and has yet to make up for it.
	Blank bool `cbor:"16,keyasint,omitempty"`
	// SavedMap is the version of a map whose voters are those on the sender's disk.
	SavedMap uint64 `cbor:"11,keyasint,omitempty"`
	// Order is the id of the request's order, and Pledged says that the sender takes part in it.
	// KnownCluster then says, for people, which cluster the sender is in or is about to join, if any.
	Order        uint64 `cbor:"19,keyasint,omitempty"`
	Pledged      bool   `cbor:"20,keyasint,omitempty"`
	KnownCluster string `cbor:"12,keyasint,omitempty"`
	// Moved means that the sender's map has it at another address, so that it takes part in nothing yet.
	Moved bool `cbor:"202,keyasint,omitempty"`
	// Available, in the answer to an order, says that the sender reaches a leader.
	Available bool `cbor:"200,keyasint,omitempty"`
	// Surveyed answers a Survey, once the sender has the asker's map. WholeShards are
	// then those that it is a home of, and lacks nothing of.
	Surveyed    bool             `cbor:"13,keyasint,omitempty"`
	WholeShards []record.ShardID `cbor:"14,keyasint,omitempty"`
	// Held has, for each epoch in the order's HeldFrom, what the sender's disk holds of that shard from there on.
	Held [][]record.Stretch `cbor:"18,keyasint,omitempty"`
}

// A Farewell is a voter's Raft term and last entry at the moment when it left Raft
// to stop. Another voter keeps it for the next boot: see epochstore/farewell.go.
type Farewell struct {
	// Ticket quotes the keeper's RaftStatus.
	Ticket    uint64 `cbor:"1,keyasint,omitempty"`
	Term      uint64 `cbor:"2,keyasint"`
	LastTerm  uint64 `cbor:"3,keyasint"`
	LastIndex uint64 `cbor:"4,keyasint"`
}

// Join asks a member to add the sender or, if that is a member, to give it its new address. It quotes that member's boot and Stamp,
// so that a late one from a dead node can't evict a live one at its address.
type Join struct {
	Zone  string        `cbor:"1,keyasint,omitempty"`
	Boot  shardmap.Boot `cbor:"2,keyasint"`
	Stamp time.Duration `cbor:"3,keyasint"`
	// HeedsUnconfirmed is always set. Only release 0.4.0 reads it, and without it adds no node until a recovery is confirmed.
	HeedsUnconfirmed bool `cbor:"210,keyasint,omitempty"`
}

// A Proposal is a command on its way to the epoch store's leader.
type Proposal struct {
	Command shardmap.Command `cbor:"1,keyasint"`
	// Relays counts the times that it was sent to a node other than the leader, which keeps it from circling.
	Relays int `cbor:"3,keyasint,omitempty"`
}
