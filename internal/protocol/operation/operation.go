// Package operation has the table of every request that a shard serves: the right that it
// needs, its priority and cost in a node's queues, and the state machine that serves it.
// The guard, the inbox and the node all go by that table.
//
// To add an operation:
//
//  1. Write a package with a machine.Machine and its machine.Definition, and list it
//     below this one in ARCHITECTURE.md.
//  2. Give each of its writes and look-ups a row in table.go. With Is: Command(name) or
//     Query(name), it needs no field in session.proto and no kind of record, and the Go
//     client's Command and Query call it.
//  3. Set its writes' Since to a cluster version that no release has yet, adding one in
//     api/api.go if need be.
//
// It then has rights, retries without duplicates, backpressure, failover and checkpoints.
// counter_test.go is a whole example.
//
// For more, the machine implements an interface of machine/hooks.go: Watchable, with a row of WatchState;
// Active, for timers; or Durable, with the rows of Backup.
//
// It does not get a call over gRPC, HTTP or the command line. A write's answer has only its position, or a refusal.
package operation

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// An Operation is one kind of request about a shard.
type Operation struct {
	// Name is for messages.
	Name string
	// Is reports whether a request is of this kind.
	Is func(*api.Request) bool
	// Machine serves it, if it is a write or a look-up. It is nil for what the node serves from the log or its timers.
	Machine *machine.Definition
	// About says what the request's name is, such as "stream". That name must belong to the
	// shard, unless this is Prefix or WholeShard.
	About string
	// Right is what the caller needs over that name.
	Right access.Right
	// Reads, if set, returns a prefix that the caller must also be able to read.
	Reads func(*api.Request) string
	// Shows, if set, returns more such prefixes, given the answer to a look-up. The node checks those.
	Shows    func(*api.Response) []string
	Priority Priority
	// Cost is the least that it weighs in a node's queue, in bytes. It is for a small request that takes long to serve.
	Cost int
	// Takes has the options that a write of this kind may have.
	Takes Options
	// Unrevised says that it replaces or destroys something of which its machine keeps no revision.
	// The node then turns it away if it is late: see shard/overtaking.go.
	Unrevised bool
	// Restores says that a restore makes this write for all tenants. It is then more than
	// one share, so an admin of the cluster is not charged for it.
	Restores bool
	// Since is the cluster version that it needs. A write for a new Machine must have one: during a
	// rolling upgrade an older replica would skip its records, and save a checkpoint without them.
	Since api.ClusterVersion
	// Check, if set, says what else is wrong with a request. Whatever passes must be safe for Machine.
	Check func(*api.Request) error
	// CheckShards, unless it is nil, says how a request doesn't fit a cluster of so many shards.
	CheckShards func(r *api.Request, shards int) error
	// MaxArgs bounds the arguments of its command, if that is more than api.MaxInstanceBytes.
	MaxArgs int
	// forBackup is set in the rows of Backup.
	forBackup bool
}

// The values of About that are no single name.
const (
	Prefix     = "prefix"
	WholeShard = "shard"
)

// Walk is the Cost of a request whose answer visits all of a shard's state of one kind.
const Walk = 64 << 10

// A Priority is one of a node's queues, which it serves in this order. Under overload it turns Appends away first.
type Priority uint8

const (
	Renewals Priority = iota
	Reads
	Subscriptions
	Changes
	Appends
)

// Options is a set of the fields of api.Write that only some writes may have.
type Options uint8

const (
	// Key is an idempotency key. Its contents are hashed in shard/keys.go.
	Key Options = 1 << iota
	Fence
	Revision
	Replaces
)

// Of returns the first operation that a request asks for, or nil. Check refuses one that asks for several.
func Of(r *api.Request) *Operation {
	for _, op := range table {
		if op.Is(r) {
			return op
		}
	}
	return nil
}

// Machines returns the kinds of state machine that every shard has, in the order of the table.
func Machines() (all []*machine.Definition) {
	for _, op := range table {
		if op.Machine != nil && !slices.Contains(all, op.Machine) {
			all = append(all, op.Machine)
		}
	}
	return all
}

// Command picks the writes whose api.Command has this name.
func Command(name string) func(*api.Request) bool {
	return write(func(w *api.Write) bool { return w.Command != nil && w.Command.Operation == name })
}

// Query picks the look-ups whose api.Command has this name.
func Query(name string) func(*api.Request) bool {
	return func(r *api.Request) bool { return r.Lookup.GetCommand() != nil && r.Lookup.Command.Operation == name }
}

// WatchState picks the subscriptions to one name of a machine, or with api.Filter_STATE_PREFIX to a prefix.
func WatchState(m *machine.Definition, kind api.Filter_Kind) func(*api.Request) bool {
	is := watch(kind)
	return func(r *api.Request) bool { return is(r) && r.Subscribe.Filter.Machine == m.Name }
}

func write(is func(*api.Write) bool) func(*api.Request) bool {
	return func(r *api.Request) bool { return r.Write != nil && is(r.Write) }
}

func lookup(kind api.Filter_Kind) func(*api.Request) bool {
	return func(r *api.Request) bool {
		return r.Lookup != nil && r.Lookup.Command == nil && r.Lookup.Filter.GetKind() == kind
	}
}

func scan(kind api.Filter_Kind) func(*api.Request) bool {
	return func(r *api.Request) bool { return r.Scan != nil && r.Scan.Filter.GetKind() == kind }
}

func watch(kind api.Filter_Kind) func(*api.Request) bool {
	return func(r *api.Request) bool { return r.Subscribe != nil && r.Subscribe.Filter.GetKind() == kind }
}

// nameOf returns the name that a request of this kind is about. For a whole shard it is empty.
func (op *Operation) nameOf(r *api.Request) string {
	switch {
	case op.About == WholeShard:
		return ""
	case r.Write != nil:
		return r.Write.Name
	case r.Renew != nil:
		return r.Renew.Service
	case r.Offer != nil:
		return r.Offer.Name
	case r.Lookup != nil:
		return r.Lookup.Filter.GetName()
	case r.Scan != nil:
		return r.Scan.Filter.GetName()
	}
	return r.Subscribe.Filter.GetName()
}
