package peer

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A UseReport tells the epoch store's leader what the namespaces with limits use of one writer's shards. See package quota.
type UseReport struct {
	// Revision is that of the table of namespaces, and At the sender's clock. The answer repeats both.
	Revision uint64           `cbor:"1,keyasint"`
	At       time.Duration    `cbor:"2,keyasint"`
	Shards   []record.ShardID `cbor:"3,keyasint,omitempty"`
	// Uses has one for each namespace with a quota or a rate, in order.
	Uses []Use `cbor:"4,keyasint"`
	// InRounds is always set. Only a leader of release 0.4.0 reads it, and without it would take a ladder for the last round's.
	InRounds bool `cbor:"5,keyasint,omitempty"`
}

// A Use is one namespace's part of a UseReport.
type Use struct {
	Bytes uint64 `cbor:"1,keyasint,omitempty"`
	// Counting says that some shard's bytes are not known yet.
	Counting bool `cbor:"2,keyasint,omitempty"`
	// Wanted is how empty the writer's token bucket is, from 0 to 1.
	Wanted float32 `cbor:"3,keyasint,omitempty"`
	// Newer, if the leader asked for it, has the bytes that are newer than each of a ladder of ages.
	Newer []uint64 `cbor:"4,keyasint,omitempty"`
	// Round is the one that Newer is for, and Recounting says that more shards are about to be added to it.
	Round      uint64 `cbor:"5,keyasint,omitempty"`
	Recounting bool   `cbor:"6,keyasint,omitempty"`
	// Uncounted is how many shards Counting is about.
	Uncounted int `cbor:"7,keyasint,omitempty"`
	// Believed is one more than what the writer takes the namespace to hold in all, or 0 if it has yet to learn that.
	Believed uint64 `cbor:"8,keyasint,omitempty"`
}

// UseTotals answers a UseReport.
type UseTotals struct {
	Revision uint64        `cbor:"1,keyasint"`
	At       time.Duration `cbor:"2,keyasint"`
	Totals   []UseTotal    `cbor:"3,keyasint"`
}

// A UseTotal is what one namespace uses of the whole cluster.
type UseTotal struct {
	Bytes uint64 `cbor:"1,keyasint,omitempty"`
	// Partial says that Bytes lacks some shards.
	Partial bool `cbor:"2,keyasint,omitempty"`
	// Wanted is the sum of the writers'.
	Wanted float32 `cbor:"3,keyasint,omitempty"`
	// Survey asks for Newer in the next report.
	Survey bool `cbor:"4,keyasint,omitempty"`
	// Keep, unless it is 0, is the place on the ladder from which older events are to be trimmed. It may lie between two rungs.
	Keep float64 `cbor:"5,keyasint,omitempty"`
	// Round names the Survey. It began after the leader had heard the receiver's report whose At is Before.
	Round  uint64        `cbor:"6,keyasint,omitempty"`
	Before time.Duration `cbor:"7,keyasint,omitempty"`
	// Lacking is for a Partial total of a namespace that refuses.
	Lacking Lacking `cbor:"8,keyasint,omitzero"`
	// Generation is the one that the Round counts in, and Firm says that no removal is to call it off. Both need api.ClusterVersion4.
	Generation uint64 `cbor:"9,keyasint,omitempty"`
	Firm       bool   `cbor:"10,keyasint,omitempty"`
}

// Lacking describes the shards that a total lacks.
type Lacking struct {
	// Which is the same in two totals that lack the same shards.
	Which uint64 `cbor:"1,keyasint"`
	// Shards counts those whose writers don't report. The others' new appends are in the total.
	Shards int `cbor:"2,keyasint"`
	// Believed is the highest of the writers'.
	Believed uint64 `cbor:"3,keyasint,omitempty"`
}
