// Package request turns a call into what a node is sent, and a node's answer into the call's result.
//
// The Go client and the gateway share it. It is pure: it has no connections, clock, locks or
// contexts. What a call needs to know of its caller is an argument, the Origin.
package request

import "github.com/harborline/tideline/api"

// An Origin is what a node's gateway or a command says of the caller for whom it makes a call.
// The zero Origin is a program that calls for itself.
type Origin struct {
	// Seen, unless it is nil, is how far the caller had seen the shard. A write that replaces
	// or deletes says that, since a gateway can't tell a late call from a new one.
	Seen *uint64
	// Unstated is set, without Seen, if the caller named nothing that it replaces. It may take only a free name.
	Unstated bool
	// TTLMs, unless it is 0, is the TTL that the caller counts on. A renewal is a conflict if its lease has another.
	TTLMs uint32
	// Revision, unless it is 0, is that of the caller's last update. A renewal fails if a recovery has undone that.
	Revision uint64
	// Room, unless it is nil, is charged for the answers to reads and watches. A watch gives back what it has passed on, and a read nothing.
	Room Room
	// Meter, unless it is nil, is told what a group's member holds.
	Meter Meter

	// TimeoutPerRequest has a client's timeout bound each request of a call, and not the whole call.
	// It is for the commands, whose --timeout says so: some make thousands of requests in turn.
	TimeoutPerRequest bool
	// Restoring marks values and fences as a restore's. See api.Write.Restoring.
	Restoring bool
	// Mending is set for a call that puts state right after a loss. Its look-ups are answered from state in doubt too.
	Mending bool
}

// IsZero reports whether o says nothing.
func (o Origin) IsZero() bool { return o == Origin{} }

// Relays reports whether the caller, and not the session, says what a write has seen.
func (o Origin) Relays() bool { return o.Seen != nil || o.Unstated }

// Relay gives w the caller's bound, if it has one. Only the caller can raise that bound, so such
// a write ends as a conflict where one that is clientcore.Replacing would start again.
func (o Origin) Relay(w *api.Write) {
	if !o.Relays() {
		return
	}
	w.MaxRevision = new(uint64)
	if o.Seen != nil {
		*w.MaxRevision = *o.Seen
	}
	w.Relayed = true
	w.Unstated = o.Seen == nil
}
