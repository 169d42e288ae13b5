package groups

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Ledgers is the kind of machine that has the progress.
var Ledgers = &machine.Definition{Name: "progress", New: func(s machine.Shard) machine.Machine {
	l := &Ledger{shard: s.ID, room: s.Room, now: s.Now}
	s.Room.Share(l.used)
	return l
}}

// sparedPart is the part of a shard's room into which no progress grows. A backlog would otherwise keep out the members that could end it.
const sparedPart = 64

// A Ledger has every group's Progress in one shard.
type Ledger struct {
	// Driver must be set before the shard serves.
	Driver Driver

	shard     record.ShardID
	room      *machine.Room
	now       func() time.Duration
	committed map[string]*Progress
	// log is nil unless this node leads. proposed then has the groups that it has
	// proposed anything for, as they will be. A nil one has been dropped.
	log      machine.Log
	proposed map[string]*Progress
	// uncommitted counts those proposals.
	uncommitted map[string]int
}

// A Driver moves the groups of a shard on, while its node is the writer.
type Driver interface {
	Lead()
	Sweep(now time.Duration)
	Resign()
	// Replaced says that a restore is about to propose other progress for a group. The driver must add nothing to it until that is committed.
	Replaced(group string)
	// Committed is told of each change that is applied during the lead.
	Committed(group string, c *Change, offset record.Offset)
	// Lag answers for a generation of a group, or says why it can't.
	Lag(group string, ref *api.GroupRef) (*api.GroupLag, api.Code)
	// Pending is like Lag.
	Pending(group string, ref *api.GroupRef) (*api.PendingStreams, api.Code)
}

// AsksTheDriver reports whether a look-up does, and so has its node follow the group.
func AsksTheDriver(l *api.Lookup) bool {
	return l.Command.GetOperation() == api.OpGroupLag || l.Command.GetOperation() == api.OpListPending
}

func (l *Ledger) used() *fairshare.Account {
	used := new(fairshare.Account)
	for _, p := range l.committed {
		machine.Exchange(used, machine.Charge{}, p.charge())
	}
	return used
}

// Groups returns the names of those that have committed progress, in order.
func (l *Ledger) Groups() []string { return slices.Sorted(maps.Keys(l.committed)) }

// Current returns a group's progress as it will be once every proposal is committed, or nil. The caller must not change it.
func (l *Ledger) Current(group string) *Progress {
	if p, ok := l.proposed[group]; ok {
		return p
	}
	return l.committed[group]
}

// Committed returns a group's committed progress, or nil. The caller must not change it.
func (l *Ledger) Committed(group string) *Progress { return l.committed[group] }

// AllCommitted reports whether every change to a group's progress that has been proposed is committed.
func (l *Ledger) AllCommitted(group string) bool { return l.uncommitted[group] == 0 }

// Append proposes a change of the Driver's. It fails with STATE_FULL, or with RETRY while the shard takes no records.
func (l *Ledger) Append(group string, c *Change) (record.Offset, api.Code) {
	if !l.log.Open() {
		return 0, api.Code_RETRY
	}
	limit := l.room.Limit()
	if c.Begin == nil {
		limit -= limit / sparedPart
	}
	proposal := l.propose(group, c, limit)
	if proposal.Refusal != api.Code_OK {
		return 0, proposal.Refusal
	}
	return l.log.Append(group, proposal.Data), api.Code_OK
}

func (l *Ledger) propose(group string, c *Change, limit int) machine.Proposal {
	p := l.Current(group)
	if p == nil && c.Begin != nil && !l.hasPlaceFor(c.Begin.Tenant) || !l.room.ReserveWithin(p.charge(), p.chargeAfter(c), limit) {
		return machine.Refuse(api.Code_STATE_FULL)
	}
	if l.proposed == nil {
		l.proposed, l.uncommitted = map[string]*Progress{}, map[string]int{}
	}
	l.uncommitted[group]++
	if p == l.committed[group] {
		p = p.clone()
	}
	l.proposed[group] = p.apply(c)
	return machine.Proposal{Kind: record.Command, Data: codec.Append(nil, c)}
}

// hasPlaceFor reports whether a tenant may have another group.
func (l *Ledger) hasPlaceFor(tenant access.Tenant) bool {
	var counts fairshare.Account
	all := map[string]*Progress{}
	maps.Copy(all, l.committed)
	maps.Copy(all, l.proposed)
	for _, p := range all {
		if p != nil {
			counts.Add(p.Tenant, 1)
		}
	}
	return counts.Fits(tenant, 1, api.MaxGroups)
}

// Propose has parked events retried, or discards them.
func (l *Ledger) Propose(w machine.Write) machine.Proposal {
	ref, _ := decodeRef(w.Command) // CheckRef has decoded it.
	p := l.Current(w.Name)
	if !p.is(ref) {
		return machine.Refuse(api.Code_CONFLICT)
	}
	c := &Change{Marks: p.Marks}
	for _, parked := range p.picked(ref) {
		if w.Command.Operation == api.OpDiscardParked {
			c.Unparked = append(c.Unparked, parked.Key)
		} else if !parked.Retry {
			parked.Retry = true
			c.Parked = append(c.Parked, parked)
		}
	}
	return l.propose(w.Name, c, l.room.Limit())
}

func (p *Progress) is(ref *api.GroupRef) bool {
	return p != nil && p.Generation == ref.Generation && p.Streams == ref.Streams
}

// picked returns the parked events that a request is about.
func (p *Progress) picked(ref *api.GroupRef) []Parked {
	return slices.DeleteFunc(p.ParkedInOrder(), func(parked Parked) bool {
		key := parked.Key
		return key.Stream == NoticeStream || ref.Stream != "" && key.Stream != ref.Stream || ref.Offset != nil && uint64(key.Offset) != *ref.Offset ||
			len(ref.Listed) > 0 && !slices.Contains(ref.Listed, uint64(key.Offset))
	})
}

// Lookup lists a group's parked events or pending streams, or gives its lag.
func (l *Ledger) Lookup(lookup *api.Lookup, answer *api.Response) {
	ref, _ := decodeRef(lookup.Command) // CheckRef has decoded it.
	if lookup.Command.Operation == api.OpGroupLag {
		var lag *api.GroupLag
		lag, answer.Code = l.Driver.Lag(lookup.Filter.Name, ref)
		answer.Result, _ = lag.MarshalVT() // It can't fail.
		return
	}
	if lookup.Command.Operation == api.OpListPending {
		var pending *api.PendingStreams
		pending, answer.Code = l.Driver.Pending(lookup.Filter.Name, ref)
		answer.Result, _ = pending.MarshalVT() // It can't fail.
		return
	}
	var list api.ParkedEvents
	if p := l.committed[lookup.Filter.Name]; p.is(ref) {
		for _, parked := range p.picked(ref) {
			list.Events = append(list.Events, &api.ParkedEvent{
				Stream: parked.Key.Stream, Shard: uint32(l.shard), Offset: uint64(parked.Key.Offset), Error: parked.Error, Retrying: parked.Retry,
			})
		}
	}
	answer.Result, _ = list.MarshalVT() // It can't fail.
}

// Apply implements machine.Machine.
func (l *Ledger) Apply(e record.Entry) {
	if e.Record.Kind() != record.Command {
		return
	}
	group, c := string(e.Record.Name()), new(Change)
	if err := codec.Decode(e.Record.Data(), c); err != nil {
		panic(err) // propose encoded it.
	}
	if l.committed == nil {
		l.committed = map[string]*Progress{}
	}
	l.committed[group].dateFailures(c, l.now())
	if l.committed[group] = l.committed[group].apply(c); l.committed[group] == nil {
		delete(l.committed, group)
	}
	if l.uncommitted[group] > 1 {
		l.uncommitted[group]--
	} else if delete(l.uncommitted, group); l.proposed[group] == nil {
		delete(l.proposed, group)
	}
	if l.log != nil {
		l.Driver.Committed(group, c, e.Offset)
	}
}

// Lead implements machine.Active.
func (l *Ledger) Lead(log machine.Log) {
	l.log = log
	l.Driver.Lead()
}

// Sweep implements machine.Active.
func (l *Ledger) Sweep(now time.Duration) { l.Driver.Sweep(now) }

// ForgetProposals implements machine.Machine.
func (l *Ledger) ForgetProposals() {
	if l.log != nil {
		l.Driver.Resign()
	}
	l.log, l.proposed, l.uncommitted = nil, nil, nil
}

// Capture implements machine.Machine.
func (l *Ledger) Capture() func() []byte {
	copies := make(map[string]*Progress, len(l.committed))
	for group, p := range l.committed {
		copies[group] = p.clone()
	}
	return func() []byte {
		wholes := make(map[string]*Change, len(copies))
		for group, p := range copies {
			wholes[group] = p.Whole()
		}
		return machine.EncodeMap(wholes)
	}
}

// Decode implements machine.Machine.
func (l *Ledger) Decode(section []byte) (restore func(), err error) {
	wholes, err := machine.DecodeMap[string, Change](section)
	committed := map[string]*Progress{}
	for group, c := range wholes {
		if p := (*Progress)(nil).apply(&c); p != nil {
			committed[group] = p
		}
	}
	return func() {
		// A checkpoint doesn't say when an event failed, so its pause counts from now.
		for _, p := range committed {
			for stream, b := range p.Backlogs {
				b.FailedAt = l.now()
				p.Backlogs[stream] = b
			}
		}
		l.committed = committed
	}, err
}
