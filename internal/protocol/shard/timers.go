package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timers"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file fires clients' timers, which package timers keeps. Those of leases are in leases.go.

const (
	// firedPerMs paces a node's timers, so that a crowd of them leaves the turns to appends and renewals.
	// While the node rations appends, they get a part of that.
	firedPerMs, rationedPart = 30, 4
	// linedPerFired is how much faster they get in line, so that one tenant's crowd soon lets another's be seen.
	linedPerFired = 4
)

// firing has the shards that this node writes and that have timers, in the order of their turns. No other shard pays for timers.
type firing struct {
	shards []*shard
	lastAt time.Duration
}

// A timerLog is the shard, as its timers see it.
type timerLog struct{ *shard }

func (s *shard) startTimers() {
	s.timers = s.machine(timers.Definition).(*timers.Machine)
	s.timers.Shard = timerLog{s}
}

// LatestTime implements timers.Shard. A clock that is behind would have the timer fire early.
func (s timerLog) LatestTime() int64 {
	now := s.set.host.Now()
	return max(s.set.clock.UnixMsAt(now), s.set.clock.PassedByMost(now)) + 1
}

// IsUnsure implements timers.Shard.
func (s timerLog) IsUnsure(revision uint64) bool { return mayHaveGoneBack(s.Info(), revision) }

// IsBeingRestored implements timers.Shard.
func (s timerLog) IsBeingRestored() bool { return s.set.host.Map.IsBeingRestored() }

// NamespaceOf implements timers.Log.
func (s timerLog) NamespaceOf(stream string) string { return s.set.quotas.Of(stream).Prefix }

// Namespaces implements timers.Log. A removal leaves the revision as it is, but shortens the list.
func (s timerLog) Namespaces() uint64 {
	return uint64(s.set.host.Map.TableRevision)<<32 | uint64(len(s.set.quotas.Accounts()))
}

// Fire implements timers.Log.
func (s timerLog) Fire(t timers.Timer) (record.Offset, timers.Wait) {
	w := s.set.spare.take()
	defer s.set.spare.release(w)
	event := &api.Write{Name: t.Stream, Events: [][]byte{[]byte(t.Data)}, Headers: t.EventHeaders()}
	w.Write = machine.Write{Write: event, Tenant: t.Tenant, Offset: s.Next()}
	w.priority = operation.Appends
	if s.Backlog(event.SizeVT()) >= 1 {
		return 0, timers.Wait{Reason: "the node has too many uncommitted writes"}
	}
	if v := s.checkTarget(w); v != admitted {
		return 0, timers.Wait{Reason: v.message, For: timers.ItsStream}
	}
	if v := s.firstVerdict(eventChecks, w); v != admitted {
		wait := timers.Wait{Reason: cmp.Or(v.message, "its append would be refused")}
		if v.code == api.Code_FULL && v.then != sayRate { // Room is short, in a quota or on a disk.
			wait.For = timers.ItsSize
		}
		return 0, wait
	}
	if len(s.targets) > 0 {
		s.touchTarget(w)
	}
	var room [128]byte
	unixMs := max(s.set.clock.UnixMsAt(s.set.host.Now()), t.AtMs)
	fields := record.Fields(room[:0]).WithTime(s.NextTime(unixMs)).With(record.TagHeaders, event.Headers).With(record.TagTimer, []byte(t.ID))
	parts := record.Parts{Kind: record.Event, Name: t.Stream, Fields: fields, Data: event.Events[0]}
	s.Append([]record.Record{parts.EncodeIn(s.Slab())}, nil)
	s.noteEvents(t.Stream, 1)
	s.set.served.timers++
	return w.Offset, timers.Wait{}
}

// wakeTimers gives the shard its turns at firing, if it has timers and this node writes it.
func (s *shard) wakeTimers() {
	if !s.hasTimers && s.Serving() && !s.timers.IsIdle() {
		s.hasTimers = true
		s.set.firing.shards = append(s.set.firing.shards, s)
	}
}

// whyTimersAreHeld says why the shard fires none, until an operator has acted. Otherwise it returns "".
func (s *shard) whyTimersAreHeld() string {
	switch m := s.set.host.Map; {
	case m.IsBeingRestored():
		return "a restore has not ended"
	case s.stateIsUnconfirmed() || m.UnconfirmedRecovery() != 0:
		return "a loss may have undone their cancellations, so none fires until an operator has run `tideline confirm-recovery`"
	case m.Finish.RefusesWrites():
		return WritesStopped
	}
	return ""
}

// FireTimers appends the events of the timers that are due, at a pace.
func (set *Set) FireTimers(now time.Duration) {
	f := &set.firing
	left := int(min(now-f.lastAt, timing.LongestTick) * firedPerMs / time.Millisecond)
	if f.lastAt = now; len(f.shards) == 0 {
		return
	}
	if set.sessions.IsRationing() {
		left /= rationedPart
	}
	f.shards = slices.DeleteFunc(f.shards, func(s *shard) bool {
		s.hasTimers = s.IsWriter() && !s.timers.IsIdle()
		return !s.hasTimers
	})
	passed, toLine, served := set.clock.PassedByMost(now), linedPerFired*left, 0
	for _, s := range f.shards {
		if left <= 0 {
			break
		}
		served++
		// The machine's proposals are those of proposalsEpoch, so it must not act in any other.
		if (machineLog{shard: s, epoch: s.proposalsEpoch}).Open() && !s.holdsWrites() && s.whyTimersAreHeld() == "" {
			toLine -= s.timers.LineUp(passed, toLine, timerLog{s})
			left -= s.timers.Fire(now, left, timerLog{s})
		}
	}
	if served == len(f.shards) {
		served = min(served, 1) // The first may have used up toLine.
	}
	f.shards = append(f.shards[served:], f.shards[:served]...)
}

// whyClocksHold says why a time that has passed for this node has not for timers. Otherwise it returns "".
func (set *Set) whyClocksHold(unixMs int64) string {
	switch passed := set.clock.PassedByMost(set.host.Now()); {
	case passed == 0:
		return "this node has started, and waits to hear more members' clocks"
	case passed < unixMs:
		return "most members' clocks have not passed their time: check their time synchronization"
	}
	return ""
}

// describeTimers gives advice and reports no problem, since one tenant's quota can make timers wait.
func (set *Set) describeTimers(status *api.NodeStatus) {
	counts, now := new(api.TimerCounts), set.clock.UnixMsAt(set.host.Now())
	for _, s := range set.firing.shards {
		counts.Pending += uint64(s.timers.Len())
		if overdue, earliest := s.timers.DueBy(now - api.TimerOverdue.Milliseconds()); overdue > 0 {
			counts.Overdue += uint64(overdue)
			counts.OverdueMs = max(counts.OverdueMs, uint64(now-earliest))
			counts.Reason = cmp.Or(counts.Reason, s.whyTimersAreHeld(), s.timers.Waits(), set.whyClocksHold(earliest))
		}
	}
	if counts.Pending > 0 {
		status.Timers = counts
	}
	if counts.Reason != "" {
		status.Advice = append(status.Advice, "some timers are overdue: "+counts.Reason)
	}
}
