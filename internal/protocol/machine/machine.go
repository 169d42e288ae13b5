// Package machine is the contract between a shard and the replicated state machines
// that are built on its log, such as the registry, saved cursors and fences.
//
// Every replica folds the committed records into its machines, and each machine has its
// own section of the shard's checkpoint. Only the writer proposes. It judges a write
// against the state as it will be once everything before that write is committed, so
// Apply decides nothing, and every replica reaches the same state. Pending and Room
// keep that view of the future for a machine.
//
// A machine may also be watched, run timers and be backed up: see hooks.go.
package machine

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Definition is a kind of machine. The table in package operation says which requests are for it.
type Definition struct {
	// Name is that of its section of the checkpoint, and is in each of its record.Command. It never changes.
	Name string
	// New returns an empty machine for one shard.
	New func(Shard) Machine
	// Undivided says that checkpoints from before there were sections have its state.
	Undivided bool
}

// Shard is what a shard gives its machines.
type Shard struct {
	ID record.ShardID
	// Room is the api.MaxShardStateBytes that they share. A machine whose state callers can grow must be charged to a Room.
	Room *Room
	// Now is the node's clock. Apply must not let it change the state, which every replica has to reach alike.
	Now func() time.Duration
}

// A Machine is one kind of state in one shard. It is used only in the node's turns,
// except as Capture and Decode say.
type Machine interface {
	// Propose judges a write on the shard's writer. Unless it refuses the write, the
	// record is appended at w.Offset, and later proposals must take it into account.
	Propose(w Write) Proposal
	// Lookup answers a read from the committed state. The Go client's Query returns answer.Result.
	Lookup(l *api.Lookup, answer *api.Response)
	// Apply takes the committed records in order, but for events and other
	// machines' commands. It ignores the kinds that are not its own.
	Apply(record.Entry)
	// ForgetProposals says that the epoch has ended. What has not been applied never will be.
	// The shard does the same for the Room that it has given out.
	ForgetProposals()
	// Capture returns a function, for any goroutine, that encodes the state as it is now.
	// The same state must give the same bytes.
	Capture() (encode func() []byte)
	// Decode may be called outside a turn, and changes nothing. restore then replaces
	// the state by the encoded one, or by an empty one for nil.
	Decode(section []byte) (restore func(), err error)
}

// A Write is a client's write that has been validated and admitted.
type Write struct {
	*api.Write
	// Producer identifies the client in the log. The one in api.Write is private to its token.
	Producer uint64
	// Tenant pays for the state that the write adds.
	Tenant access.Tenant
	// Token is the one that sent it.
	Token access.TokenID
	// Offset is where its record will be.
	Offset record.Offset
	// Arrived is when it reached this node.
	Arrived time.Duration
}

// Revision returns the revision that a change has once its record is at offset.
// Revisions begin at 1, so 0 can stand for what is absent.
func Revision(offset record.Offset) uint64 { return uint64(offset) + 1 }

// Bound returns the latest revision that the write may replace, if it states one.
func (w Write) Bound() (revision uint64, ok bool) {
	return max(w.GetMaxRevision(), w.GetSeen()), w.MaxRevision != nil || w.Seen != nil
}

// Follows reports whether a producer's writes so far were all made before this one. Its own producer's were,
// since they are numbered in order. But a gateway numbers a call when it arrives, however late that is.
func (w Write) Follows(producer uint64) bool { return producer == w.Producer && !w.Relayed }

// A Proposal is the record that the writer is about to append, or the reason that it refuses to.
type Proposal struct {
	// Kind is record.Command, unless the machine has kinds of its own.
	Kind record.Kind
	Data []byte
	// Refusal must be a code that session.proto calls final: STATE_FULL for want of room, and
	// CONFLICT for any other condition, "not found" included. It is logged, and every retry gets it.
	Refusal api.Code
}

// Refuse returns the proposal to refuse a write.
func Refuse(code api.Code) Proposal { return Proposal{Refusal: code} }

// A Freer is a Machine some of whose writes give room back. A full disk lets those through.
type Freer interface {
	Frees(w Write) bool
}

// An Explainer is a Machine that says more of a refusal than its code.
type Explainer interface {
	// Explain is called as a write arrives. The result must keep no more of w than its names.
	Explain(w *api.Write) Explanation
}

// An Explanation adds to a refusal what the machine holds when the answer is sent. It
// leaves out the values themselves unless the caller has the right to read them.
type Explanation func(refusal *api.Response, mayRead bool)
