package peer

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// HealthMessages is the part of an envelope for the failure detector, for placement by load, and for quotas.
type HealthMessages struct {
	Heartbeat *Heartbeat  `cbor:"1,keyasint,omitempty"`
	Pong      *Ping       `cbor:"2,keyasint,omitempty"`
	Loads     *LoadReport `cbor:"3,keyasint,omitempty"`
	Uses      *UseReport  `cbor:"30,keyasint,omitempty"`
	UseTotals *UseTotals  `cbor:"31,keyasint,omitempty"`
}

// A Heartbeat goes to near members many times a second, and to the others seldom.
type Heartbeat struct {
	// Sequence orders one boot's heartbeats.
	Sequence   uint64 `cbor:"1,keyasint"`
	MapVersion uint64 `cbor:"2,keyasint"`
	// Unheard is the members that the sender suspects.
	Unheard []shardmap.NodeID `cbor:"3,keyasint,omitempty"`
	Health  Health            `cbor:"4,keyasint"`
	Echo    Echo              `cbor:"5,keyasint"`
	// Key 56 is taken: release 0.4.0 sends it.

	// Far means that the sender can do with few heartbeats from the receiver.
	Far bool `cbor:"6,keyasint,omitempty"`
	// Streaming promises the receiver a steady stream of envelopes, until a heartbeat says otherwise. See Keepalives.
	Streaming bool `cbor:"20,keyasint,omitempty"`
	// Brisk promises shorter gaps in that stream. Release 0.4.0 doesn't know it, and waits longer than it need.
	Brisk bool `cbor:"80,keyasint,omitempty"`
	// Slow is the partners whose work the sender finds slow.
	Slow []Lateness `cbor:"7,keyasint,omitempty"`
	Ping *Ping      `cbor:"8,keyasint,omitempty"`
	// Syncing is how long the sender's syncs take, and Paused the longest that it has
	// lately gone without running.
	Syncing time.Duration `cbor:"9,keyasint,omitempty"`
	Paused  time.Duration `cbor:"10,keyasint,omitempty"`
	// Use is the share of its time that the sender's turns take.
	Use float32 `cbor:"12,keyasint,omitempty"`
	// DiskClock is the Clock of the sender's disk.
	DiskClock time.Duration `cbor:"11,keyasint,omitempty"`
	// Queueing is how long the receiver's replication lane has lately waited on its way to the sender.
	Queueing time.Duration `cbor:"13,keyasint,omitempty"`
	// Filling means that the sender's bulk flows take what a link can spare, so a short queue may be theirs.
	Filling bool `cbor:"70,keyasint,omitempty"`
	// Packets is set if some of those that the sender has lately sent the receiver were lost.
	Packets *Packets `cbor:"14,keyasint,omitempty"`
	// DeadLanes is the lanes on which nothing comes from the receiver.
	DeadLanes []Lane `cbor:"19,keyasint,omitempty"`
	// UnixMs is the sender's time of day.
	UnixMs int64 `cbor:"18,keyasint,omitempty"`
}

// Health is what a node says of itself in its heartbeats.
type Health struct {
	// Stuck means that a sync is long overdue.
	Stuck   bool `cbor:"1,keyasint,omitempty"`
	Full    bool `cbor:"2,keyasint,omitempty"`
	Leaving bool `cbor:"3,keyasint,omitempty"`
	// Term is the sender's Raft term, or 0 until it may take part in Raft.
	Term uint64 `cbor:"4,keyasint,omitempty"`
	// Leads means that the sender leads the epoch store and has a quorum.
	Leads bool `cbor:"5,keyasint,omitempty"`
	// Led means that the sender is linked to a node that Leads.
	Led bool `cbor:"6,keyasint,omitempty"`
	// Hops is how many links the sender's way to such a node has, at least 1, or 0 if it knows of none.
	Hops int `cbor:"17,keyasint,omitempty"`
	// Voting means that the sender has no leader, and its part in an election waits for a slow sync.
	Voting bool `cbor:"7,keyasint,omitempty"`
	// Busy and Overloaded are as in health.Load.
	Busy       bool `cbor:"8,keyasint,omitempty"`
	Overloaded bool `cbor:"9,keyasint,omitempty"`
	// Rationing means that the sender has more appends than it can take. See package flow.
	Rationing bool `cbor:"10,keyasint,omitempty"`
	// Congested is as in health.Load.
	Congested bool `cbor:"19,keyasint,omitempty"`
	// BeyondLimit is as in disk.Usage.
	BeyondLimit bool `cbor:"83,keyasint,omitempty"`
	// NewestVersion is the newest cluster version that the sender's binary knows.
	NewestVersion api.ClusterVersion `cbor:"180,keyasint,omitempty"`
	// HoldsUpgrade means that only an operator may raise the cluster version.
	HoldsUpgrade bool `cbor:"188,keyasint,omitempty"`
	// Margin is the last room of a sender that wants it shared among the tenants, or 0. It is
	// that of its limit on retained bytes, or else of its disk. Low is as in disk.Usage.
	Margin        uint64 `cbor:"84,keyasint,omitempty"`
	MarginOfLimit bool   `cbor:"130,keyasint,omitempty"`
	Low           bool   `cbor:"131,keyasint,omitempty"`
	// MarginUsed is how much of the Margin is gone, which may be more than all.
	MarginUsed uint64 `cbor:"132,keyasint,omitempty"`
}

// An Echo names the last heartbeat that the sender has had from the receiver. It
// proves that the sender's boot was alive after that one was sent.
type Echo struct {
	_        struct{} `cbor:",toarray"`
	Boot     shardmap.Boot
	Sequence uint64
}

// A Ping comes back unchanged, as an envelope's Pong.
type Ping struct {
	_ struct{} `cbor:",toarray"`
	// Stamp is the sender's clock, in this boot.
	Boot  shardmap.Boot
	Stamp time.Duration
}

// Packets counts those that were sent, and those of them that were sent again.
type Packets struct {
	_            struct{} `cbor:",toarray"`
	Sent, Resent float32
}

// An Outflow has the running totals of Packets, on the control and replication lanes to one node.
type Outflow struct{ Sent, Resent uint64 }

// A Lateness is how long a slow node has lately taken over the sender's work.
type Lateness struct {
	_     struct{} `cbor:",toarray"`
	Node  shardmap.NodeID
	Delay time.Duration
}

// A LoadReport tells the epoch store's leader what a writer's shards have served in some time.
type LoadReport struct {
	Over   time.Duration `cbor:"1,keyasint"`
	Shards []ShardLoad   `cbor:"2,keyasint"`
}

// A ShardLoad counts one shard's requests.
type ShardLoad struct {
	_        struct{} `cbor:",toarray"`
	Shard    record.ShardID
	Requests uint64
}
