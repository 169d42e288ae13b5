package shard

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/giveway"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/timers"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A shard is the log's shard with what is built on it. It is the log's App.
type shard struct {
	*shardlog.Shard
	set *Set
	hub *watch.Hub

	// machines has every state machine, and proposalsEpoch is the epoch of their proposals. See machines.go.
	machines       []runningMachine
	applier        operation.Applier
	proposalsEpoch record.Epoch
	// leading has the machine.Active ones, from when this node serves as the writer of that epoch.
	leading  []machine.Active
	registry *registry.Machine
	room     *machine.Room
	fences   *fences.Machine
	values   *cursors.Machine
	timers   *timers.Machine
	// hasTimers is set while the shard is in Set.firing.
	hasTimers bool

	// The registry's leases exist while this node serves as the writer of leasesEpoch.
	leasesEpoch record.Epoch
	// writingSince is the first of the epochs in a row that it has kept these leases through,
	// or 0 once it has adopted the timers from before that.
	writingSince record.Epoch
	revivals     revivals
	// handed is the latest timers from an earlier writer, and handover is this node's own, or nil.
	handed   peer.Timers
	handover *handover
	// timersDue is when those of a planned handover should have come.
	timersDue time.Duration
	// timersAdopted counts those of the earlier writer that are dealt with.
	timersAdopted uint64
	notes         notes
	// hasCrowd is set on a follower once it has taken watchers off the writer.
	hasCrowd bool
	// tookOver is set from when this node serves as the writer until it is none. unsettled is the hub's from then. See standby.go.
	tookOver  bool
	unsettled record.Range
	// attested is the last that a writer of the shard has said about expiry, and lastWarning
	// is the last that had a reason.
	attested, lastWarning attestation
	// olderWarnings sums up those before that, which were about other services.
	olderWarnings attestation

	// heads has those of the streams that take conditional appends. They follow the state, and go when it is replaced.
	heads map[string]*head
	// targets has the names that the writer of this epoch follows. See overtaking.go.
	targets map[giveway.Key]*target
	// unsearched says how far the searches before accepted losses had got when they paused.
	unsearched  map[searchBeforeLoss]record.Offset
	knownLosses knownLosses
	// unexplained has where streams begin whose first events are purged, though the state knows of no trim. See stubs.go.
	unexplained map[stubsKey]record.Offset

	// removalsEnd is the offset after the last trim or deletion that this node has numbered.
	removalsEnd record.Offset

	// cuts has the states that backups have yet to read. See cuts.go.
	cuts []*cut

	// requests counts those that the shard has served since the last report of load.
	requests uint64

	// confirming counts the requests that wait for a confirmation.
	confirming int

	// parked has the requests that wait for an epoch change to finish, oldest first.
	parked []parkedRequest
	// hasHedges is set while the shard is in Set.hedged.
	hasHedges bool
}

func (set *Set) newShard(log *shardlog.Shard) shardlog.App {
	s := &shard{Shard: log, set: set}
	s.startMachines()
	s.hub = set.watches.NewHub(s)
	set.groups.Drive(s.ID, s, s.hub, s.machine(groups.Ledgers).(*groups.Ledger))
	set.shards = append(set.shards, s)
	return s
}

// Disown implements shardlog.App. An incarnation or a revision is only an offset, so a forgotten epoch may have given it out too.
func (s *shard) Disown(offsets record.Ranges) {
	s.registry.Table.Disown(offsets)
	s.values.Renumber(offsets, s.Info().LostOrUnsure())
}

// Abandon implements shardlog.App. Watchers subscribe again, and are then told if their copies have diverged.
func (s *shard) Abandon() { s.hub.EndAll(api.Code_MOVED) }

// Changed implements shardlog.App.
func (s *shard) Changed() {
	if s.registry.Leases != nil && s.leasesEpoch != s.Epoch() {
		s.forgetUnappliedHeads(s.leasesEpoch)
		s.passOnLeases()
	}
	s.forgetProposals()
	if s.registry.Leases == nil && s.Serving() {
		s.targets = nil // Another writer may have changed them.
		s.takeUpLeases()
	}
	s.followRole()
	s.leadMachines()
	s.wakeTimers()
	s.leaveFork()
	if !s.IsReplica() {
		s.hub.EndAll(api.Code_MOVED)
	}
	s.handleParked()
}

func (s *shard) handleParked() {
	for _, p := range s.unpark(len(s.parked)) {
		p.session.Trace(p.request.Id).Unpark()
		s.handleSince(p.session, p.request, p.arrived)
	}
}

// Serve implements session.Shards.
func (set *Set) Serve(from *Session, r *api.Request) { set.shards[r.Shard].handle(from, r) }

// handle answers a request that has been checked, or parks it.
func (s *shard) handle(session *Session, r *api.Request) {
	s.handleSince(session, r, s.set.host.Now())
}

// handleSince is handle for a request that may have been parked since it arrived.
func (s *shard) handleSince(session *Session, r *api.Request, arrived time.Duration) {
	if !s.canAnswer(session, r, r.Write != nil || r.Offer != nil || r.Renew != nil || isCut(r.Lookup), arrived) {
		return
	}
	s.requests += uint64(max(len(r.Write.GetEvents()), 1))
	switch {
	case r.Write != nil:
		s.write(session, r, arrived)
	case r.Offer != nil:
		s.offer(session, r)
	case r.Renew != nil:
		s.renew(session, r, arrived)
	case isCut(r.Lookup):
		s.serveCut(session, r)
	case r.Lookup != nil:
		s.lookup(session, r)
	case r.Scan != nil:
		s.scan(session, r)
	default:
		s.subscribe(session, r)
	}
}

// ReadWhile gives the shard's watchers its history.
func (s *shard) ReadWhile(q record.Query, wanted func() bool, done func(record.Page, error)) {
	s.History.ReadWhile(q, wanted, done)
}

// Progress implements session.Shards. It returns how far this node has applied the shard that a ping is about, and how stale that is, or zeros.
func (set *Set) Progress(ping *api.Request) (next, stalenessUs uint64) {
	if ping.Epoch == 0 || uint64(ping.Shard) >= uint64(len(set.shards)) {
		return 0, 0
	}
	s := set.shards[ping.Shard]
	return uint64(s.Applied()), api.Micros(s.Staleness())
}
