// Package history is what the bench's clients sent and got, and how that
// travels from the load generator to the checker.
//
// Each generator process gives its Records to a Recorder, which writes them to
// a pipe or a file in frames. Merge reads any number of such streams as one.
// Only the records of one reader keep their order; the checker needs no more.
//
// All times count from the start of the run, on a Clock.
package history

import (
	"math"
	"time"
)

// Never is the time of something that has not happened.
const Never = time.Duration(math.MaxInt64 / 2)

// An Op says what a Record is about, and so which of its fields are set.
type Op uint8

// What clients write.
const (
	// Write is an append, a registration or a deregistration that has ended.
	// It has Kind, Topic, Shard, Hash, Outcome and the three times; if acked,
	// Offset, Epoch, Node and Boot. A registration has TTL, and a
	// deregistration Incarnation.
	Write Op = iota + 1
	// Renewal is one try at renewing. It has Topic, Shard, Incarnation, Outcome and the
	// three times. Sent is of the request that was answered, and the try began Held before.
	Renewal
	// Silence says that from Sent to Got, which may be Never, nobody tried to
	// renew the lease with this Shard and Incarnation.
	Silence
	// Lookup has Topic, Shard, Outcome and the three times; if acked, a listing:
	// Offset, Staleness, Members, Unheard and Hash, the sum of the members' hashes.
	// Unlike a Snapshot, it may leave out instances that are unheard.
	Lookup
	// Replay is the Outcome and the three times of a read of a stream. What it
	// returned is recorded as a reader.
	Replay
	// WrongVerdict says in Text how a conditional append to Topic, from its only writer, was misjudged.
	WrongVerdict
)

// What a reader gets. A reader is a watcher, a replay or the read-back of a
// shard. These records have Reader and Got.
const (
	// Attach begins a reader, with a Role and the Topic that it follows. If it
	// has Due, a watcher that was cut off may return at that time.
	Attach Op = iota + 16
	// Detach says that a watcher was cut off, or that another reader is done.
	Detach
	// Entry has Kind, Topic, Shard, Epoch, Offset and Hash, and for a registry
	// change Incarnation.
	Entry
	// Progress says that the reader has had everything of Shard below Offset,
	// and that this reflects all that was acked Staleness before Sent.
	Progress
	// Snapshot is Progress with a listing, as in a Lookup.
	Snapshot
	// Resync is a Snapshot that may skip entries. Only the registry's has a listing.
	Resync
	// Seek puts a replay or a read-back at Offset of Shard.
	Seek
	// Horizon says that Shard has dropped everything below Offset.
	Horizon
	// Failure says in Text why a watcher or a read-back can't go on.
	Failure
	// Thinned says that a read-back's next entries may lack some below Offset, which Shard has removed.
	Thinned
)

// IsReaders reports whether op is one of those.
func (op Op) IsReaders() bool { return Attach <= op && op < EventBegan }

// What the bench itself does and measures.
const (
	// EventBegan and EventEnded say when, in Got, the workload's event with the
	// index in Offset was carried out. Text says what it did, and Members
	// has the indexes of the nodes that it struck.
	EventBegan Op = iota + 32
	EventEnded
	// Outage says that from Sent to Got, Node could reach no other node. Without
	// Node, that was true of every node.
	Outage
	// Tally counts, in Offset, requests that fell due and had no outcome when the
	// generator gave up.
	Tally
	// Usage is what the clients or, by Role, the servers used from Due to
	// Got: Members has the numbers, indexed by UsedCPU and so on.
	Usage
	// Member says that the node with the index in Offset has the address in Text.
	// The records come in the order of the indexes.
	Member
	// Collecting says that from Sent to Got, a worker's garbage collection may delay requests. It is
	// recorded before Sent, with a Got of Never, and again with the same Sent once it is over.
	Collecting
	// Machine is what a whole machine did from Due to Got: Members has the numbers, indexed by MachineSteal and so on.
	Machine
	// Work is what the node with the index in Offset, and the address in Text, did from Due to Got:
	// Members has the numbers, indexed by WorkRan and so on.
	Work
)

// Indexes into the Members of a Work record. All but WorkSyncs are nanoseconds.
const (
	WorkRan      = iota
	WorkInKernel // Part of WorkRan.
	WorkQueued   // Its threads were ready, and the kernel ran others.
	WorkSyncs    // Of its log, or 0 if that is not known.
	WorkSyncing
	WorkFields
)

// Indexes into the Members of a Machine record.
const (
	MachineSteal    = iota // Nanoseconds that the host withheld from the run's CPUs.
	MachineIdle            // Nanoseconds in which they had nothing to run.
	MachineSegments        // TCP segments sent, or 0 if that is not known.
	MachineFields
)

// Indexes into the Members of a Usage record.
const (
	UsedCPU     = iota // Nanoseconds.
	UsedWritten        // Bytes written to disk.
	UsedRSS            // Bytes held, at Got.
	UsedDisk           // Bytes held, at Got.
	UsedFields
)

// A Kind is a kind of log entry.
type Kind uint8

// The kinds.
const (
	Event Kind = iota + 1
	Registered
	// Marked and Revived set and remove the mark "unheard". The bench makes no other update.
	Marked
	Revived
	Deregistered
	Expired
)

func (k Kind) String() string {
	return [...]string{"nothing", "event", "registration", "mark", "revival", "deregistration", "expiry"}[k]
}

// An Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	Acked Outcome = iota + 1
	Refused
	Unknown
	// NoLease is a refusal because the lease is gone.
	NoLease
)

// A Role says who made a record.
type Role uint8

// The roles.
const (
	// Watcher is one of the workload's. It is the only reader whose waits count.
	Watcher Role = iota + 1
	// Auditor is a watcher whose waits don't count: a slow one, or one that the
	// bench adds so that every shard is seen whole.
	Auditor
	Replayer
	ReadBack
	// Silenced marks a request that was under way when the workload cut its machine off.
	Silenced
	// Servers marks the Usage of the nodes.
	Servers
	// Unfinished marks a try at a renewal that its client will repeat, or that its holder
	// gave up, or an append that is meant to be refused. It is checked like any other,
	// but is no failure and has no wait of its own.
	Unfinished
	// Probe marks an append of the probe, which is not part of the workload.
	Probe
	// FirstStep marks the conditional append that begins an execution, and Step each later one.
	FirstStep
	Step
)

// A Record is one observation. Op says which fields mean something.
type Record struct {
	Op      Op
	Kind    Kind
	Outcome Outcome
	Role    Role
	Shard   uint32
	Topic   Topic
	Reader  uint64

	// Due is when the request should have been sent. Sent is stamped before the
	// call, and Got after it.
	Due, Sent, Got time.Duration
	// Held is how much of the time before Sent was the cluster's doing, not the generator's.
	Held time.Duration
	// Timeout is how long the request had to run, or 0 if it had the run's own timeout.
	Timeout time.Duration

	Epoch, Offset uint64
	// Hash stands for a payload or a registration's content, and is the
	// incarnation for any other change of it.
	Hash        uint64
	Incarnation uint64
	// Node is the NodeID of the writer, and Boot tells its processes apart.
	Node, Boot uint64
	// Bytes is the size of an append's payload.
	Bytes uint64

	TTL, Staleness time.Duration
	// Members are the incarnations in a listing. The last Unheard of them have that mark.
	Members []uint64
	Unheard int
	Text    string
}
