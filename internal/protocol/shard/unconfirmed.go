package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// This file has what a shard refuses once its state has gone on without lost records. See shardmap/doubt.go.

const (
	unconfirmedState = "values, saved cursors, fences, groups and the list of streams may have gone back in a loss," +
		" and are not served until an operator has run `tideline confirm-recovery`"
	unconfirmedHead = "the stream may have lost later events, so no condition holds until it has had an append without one," +
		" or an operator has run `tideline confirm-recovery`"
	tooManyDeletions = "the shard can remember no more deletions of values until an operator has run `tideline confirm-recovery`"
	unconfirmedLocks = "a lock or a place in a group may have been lost while its holder still runs, so none is given for 24 h," +
		" or until an operator states the longest TTL in use with `tideline confirm-recovery --lock-ttl`"
)

func (s *shard) stateIsUnconfirmed() bool { return s.Info().Doubts.State != 0 }

func (s *shard) locksAreUnconfirmed() bool { return s.Info().Doubts.Locks != 0 }

// groupIsUnconfirmed reports whether a service has the members of a group that lost records may have reset or deleted.
func (s *shard) groupIsUnconfirmed(service string) bool {
	return api.TakesTurns(service) && !api.IsQueue(service) && s.stateIsUnconfirmed()
}

// mayHaveGoneBack reports whether lost records may have changed a value that has this revision.
func mayHaveGoneBack(info *shardmap.Shard, revision uint64) bool {
	fork := info.Fork // Without one, the doubt has come with a restore.
	return (fork.Epoch == 0 || record.Offset(revision) <= fork.At) && info.Doubts.State != 0
}

// headIsUnconfirmed reports whether lost records may have had later events of a stream, so that a stale condition would hold.
func (s *shard) headIsUnconfirmed(h head) bool {
	return s.stateIsUnconfirmed() && s.Info().HasLoss(record.Range{From: h.next, To: s.Next()})
}

// isUnsureValue is also true, for good, of a value that an unsure record wrote.
func (s *shard) isUnsureValue(revision uint64) bool { return isUnsureValueIn(s.Info(), revision) }

func isUnsureValueIn(info *shardmap.Shard, revision uint64) bool {
	return mayHaveGoneBack(info, revision) || info.IsUnsureRevision(record.Offset(revision))
}

// listValues returns those under a prefix, with the doubts that the map has now.
func (s *shard) listValues(prefix string) watch.Snapshot {
	info := s.Info()
	return s.values.List(prefix, func(revision uint64) bool { return isUnsureValueIn(info, revision) })
}

// refusalOfLookup says why a look-up can't be answered, or returns "".
func (s *shard) refusalOfLookup(op *operation.Operation, l *api.Lookup) string {
	switch {
	case l.IncludeUnsure:
		return ""
	case op.Machine == registry.Definition:
		return s.refusalOfService(l.Filter) // Any other instance is put right by its lease.
	case !s.stateIsUnconfirmed(), op.Machine == nil && l.Command.GetOperation() != api.OpListStreams:
		return ""
	case l.Filter.GetKind() == api.Filter_CURSOR && op.Machine == cursors.Definition && !mayHaveGoneBack(s.Info(), s.values.ChangedAt(l.Filter.Name)):
		return ""
	}
	return unconfirmedState
}

// refusalOfWatch is the same for a subscription. One that resumes is told by its resync.
func (s *shard) refusalOfWatch(m *api.Subscribe) string {
	if m.Filter.GetMachine() == api.ValuesMachine && m.From == nil && s.stateIsUnconfirmed() {
		return unconfirmedState
	}
	return s.refusalOfService(m.Filter)
}

// refusalOfService hides a queue that may lack its holder, since the next in line would take that for its turn.
func (s *shard) refusalOfService(f *api.Filter) string {
	if s.locksAreUnconfirmed() && f.GetKind() == api.Filter_SERVICE && api.TakesTurns(f.Name) {
		return unconfirmedLocks
	}
	return ""
}

// checkUnconfirmed turns away a write that the lost records might have had refused. A fence
// may be raised and a value replaced outright, which is how they are put right.
func (s *shard) checkUnconfirmed(w *write) verdict {
	switch {
	case w.Register != nil && s.locksAreUnconfirmed() && (w.IfAbsent || api.TakesTurns(w.Name)):
		return turnAway(api.Code_LOST, unconfirmedLocks)
	case w.Fence != nil && (w.FenceChange == nil || w.FenceChange.Remove) && s.stateIsUnconfirmed(),
		w.Register != nil && s.groupIsUnconfirmed(w.Name),
		w.Cursor != nil && s.stateIsUnconfirmed() && cursors.IsConditional(w.Write) && mayHaveGoneBack(s.Info(), s.values.ChangedAt(w.Name)):
		return turnAway(api.Code_LOST, unconfirmedState)
	case w.Cursor != nil && s.stateIsUnconfirmed() && s.values.CannotRemember(w.Write):
		return turnAway(api.Code_LOST, tooManyDeletions)
	}
	return admitted
}

// mayHaveLostItsTurn reports whether lost records may have ended a lease, and let another hold its lock. It is not
// renewed, but stays for its TTL. In a queue that is for good: a waiter that saw its turn come doesn't look again.
func (s *shard) mayHaveLostItsTurn(key registry.Key, incarnation uint64) bool {
	if !s.Diverged(record.Offset(incarnation)) {
		return false
	}
	reg := s.registry.Table.Get(key)
	return reg != nil && (api.IsQueue(key.Service) || s.groupIsUnconfirmed(key.Service) || s.locksAreUnconfirmed() && (reg.Lock || api.TakesTurns(key.Service)))
}

// hasLostUpdate reports whether the state has gone on without the update that a renewal names. The lease is not
// renewed, or what its holder has taken back, such as that it is well, would be offered for good.
func (s *shard) hasLostUpdate(key registry.Key, r *api.Renew) bool {
	if r.Revision <= r.Incarnation {
		return false
	}
	update, info := record.Offset(r.Revision-1), s.Info()
	if !info.Lost.Has(update) {
		return false
	}
	reg := s.registry.Table.Get(key)
	if registry.Check(reg, r.Incarnation) != api.Code_OK {
		return false
	}
	// An operator's drain may have given it a later revision since. A writer of an older release keeps no other.
	return reg.Revision != r.Revision && reg.HolderRevision() < r.Revision || info.Fork.Skips(update)
}

// leaveFork appends a record that does nothing, if the log ends where the state forked. A watcher that has seen
// the lost changes can have that cursor, so one that got it with its resync would be told to resync again.
func (s *shard) leaveFork() {
	if s.Serving() && s.Diverged(s.Next()) {
		s.Append([]record.Record{record.New(record.Refused, "", record.Origin{}, false, []byte{byte(api.Code_LOST)})}, nil)
	}
}

// isLeavingFork reports whether that record is yet to be applied.
func (s *shard) isLeavingFork() bool {
	return s.Diverged(s.Applied())
}

// A lockWait is the latest doubt about locks, and when this node may propose to end it.
type lockWait struct {
	doubt uint64
	until time.Duration
}

// outwaitLocks ends a doubt about locks once this process has known of it for the longest TTL that there is.
func (set *Set) outwaitLocks(now time.Duration) {
	switch doubt := set.host.Map.Doubts().Locks; {
	case doubt != set.lockWait.doubt:
		set.lockWait = lockWait{doubt, now + host.Padded(set.tuning.LongestLock)}
	case doubt != 0 && now >= set.lockWait.until && set.store.Available():
		set.store.Propose(shardmap.Command{EndDoubts: &shardmap.Doubts{Locks: doubt}})
	}
}

func (set *Set) describeUnconfirmed(status *api.NodeStatus) {
	if status.StateInDoubt = slices.ContainsFunc(set.shards, (*shard).stateIsUnconfirmed); status.StateInDoubt {
		status.Advice = append(status.Advice, "in some shards, "+unconfirmedState)
	}
	if status.LocksInDoubt = slices.ContainsFunc(set.shards, (*shard).locksAreUnconfirmed); status.LocksInDoubt {
		status.Advice = append(status.Advice, "in some shards, "+unconfirmedLocks)
	}
}
