package groups

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	// entryBytes is what a backlog, a loan or a parked event is charged, beside its text.
	entryBytes = 64
	// leastBytes is the least that a group is charged in a shard, so that one with a few streams goes on in a full shard.
	leastBytes = 4 << 10
)

// Progress is how far a group has got in one shard. Every one of its events below Next has
// been acknowledged, unless it is in a backlog or parked.
type Progress struct {
	Identity
	Marks
	Backlogs map[string]Backlog
	Parked   map[ParkedKey]Parked
	// Loans has the incarnation of the member that each lent stream belongs to.
	Loans map[string]uint64
	// Delays has the pause that a handler has asked for, in milliseconds, for some of the backlogs.
	Delays map[string]uint32
	// bytes is the size of the maps, in which a delay counts as part of its backlog.
	bytes int
}

// Identity is what a shard keeps of a group's definition.
type Identity struct {
	Generation uint64        `cbor:"1,keyasint"`
	Streams    string        `cbor:"2,keyasint"`
	Tenant     access.Tenant `cbor:"3,keyasint"`
}

// Marks are the numbers of a Progress, which only rise.
type Marks struct {
	Next record.Offset `cbor:"1,keyasint"`
	// Roster is a position in the shard of the group's members. A join, a resumption or an end after that moves no
	// stream, and a writer that doesn't know the members as of then neither gives out events nor takes acknowledgements.
	Roster uint64 `cbor:"2,keyasint"`
	// Settled is an earlier Roster. No stream that belongs to a member of that one is in another's hands.
	Settled uint64 `cbor:"3,keyasint"`
	// Gaps counts the times that events may have been gone before the group got to them.
	Gaps uint64 `cbor:"4,keyasint,omitempty"`
}

// A Backlog is a stream's unacknowledged events: all that it has from From up to End.
type Backlog struct {
	_         struct{} `cbor:",toarray"`
	Stream    string
	From, End record.Offset
	// Count is their number, or more if some have been trimmed. None is older than TimeMs.
	Count  uint64
	TimeMs int64
	// Failures is how often the first has failed.
	Failures uint32
	// FailedAt is when this node applied the last of those failures, by its own clock. It is no part of the replicated state.
	FailedAt time.Duration `cbor:"-"`
}

// A ParkedKey names a parked event. With NoticeStream it is the notice of a gap, which is delivered like one.
type ParkedKey struct {
	_      struct{} `cbor:",toarray"`
	Stream string
	Offset record.Offset
}

// NoticeStream is no stream's name.
const NoticeStream = ""

// A Parked event has been set aside, so that its stream could go on.
type Parked struct {
	_     struct{} `cbor:",toarray"`
	Key   ParkedKey
	Error string
	// Retry says that it is to be delivered again.
	Retry bool
}

// bytes is 0 for a notice. Each replaces the last, and a full shard must not refuse it.
func (p Parked) bytes() int {
	if p.Key.Stream == NoticeStream {
		return 0
	}
	return entryBytes + len(p.Key.Stream) + len(p.Error)
}

// A Loan has a stream belong to another member than its hash says, for as long as that one is a member.
type Loan struct {
	_      struct{} `cbor:",toarray"`
	Stream string
	// To is that member's incarnation. In a Change, 0 ends the loan.
	To uint64
}

// A Delay replaces the usual pause after the last failure of a backlog's first event.
type Delay struct {
	_      struct{} `cbor:",toarray"`
	Stream string
	Ms     uint32
}

// A Change is the data of one record. It names no stream or parked event twice.
type Change struct {
	// Begin discards all earlier progress first, and Drop does nothing else.
	Begin *Identity `cbor:"1,keyasint,omitempty"`
	Drop  bool      `cbor:"2,keyasint,omitempty"`
	Marks Marks     `cbor:"3,keyasint"`
	// Backlogs and Parked are added or replaced. CaughtUp and Unparked are removed.
	Backlogs []Backlog   `cbor:"4,keyasint,omitempty"`
	CaughtUp []string    `cbor:"5,keyasint,omitempty"`
	Parked   []Parked    `cbor:"6,keyasint,omitempty"`
	Unparked []ParkedKey `cbor:"7,keyasint,omitempty"`
	// Loans and Delays need api.ClusterVersion4. Delays has all those of Backlogs. A backup has neither.
	Loans  []Loan  `cbor:"8,keyasint,omitempty"`
	Delays []Delay `cbor:"9,keyasint,omitempty"`
}

// apply returns p after c, or nil if there is no progress then. It modifies p.
func (p *Progress) apply(c *Change) *Progress {
	bytes := p.bytesAfter(c)
	switch {
	case c.Drop:
		return nil
	case c.Begin != nil:
		p = &Progress{Identity: *c.Begin, Backlogs: map[string]Backlog{}, Parked: map[ParkedKey]Parked{}, Loans: map[string]uint64{}, Delays: map[string]uint32{}}
	case p == nil:
		return nil // Its beginning is among records whose loss was accepted. The group will start again here.
	}
	p.Marks, p.bytes = c.Marks, bytes
	for _, b := range c.Backlogs {
		p.Backlogs[b.Stream] = b
		delete(p.Delays, b.Stream)
	}
	for _, stream := range c.CaughtUp {
		delete(p.Backlogs, stream)
		delete(p.Delays, stream)
	}
	for _, delay := range c.Delays {
		p.Delays[delay.Stream] = delay.Ms
	}
	for _, loan := range c.Loans {
		if loan.To == 0 {
			delete(p.Loans, loan.Stream)
		} else {
			p.Loans[loan.Stream] = loan.To
		}
	}
	for _, parked := range c.Parked {
		p.Parked[parked.Key] = parked
	}
	for _, key := range c.Unparked {
		delete(p.Parked, key)
	}
	return p
}

// dateFailures sets FailedAt in the backlogs of a change that is about to be applied to p.
func (p *Progress) dateFailures(c *Change, now time.Duration) {
	for i, b := range c.Backlogs {
		c.Backlogs[i].FailedAt = now
		if p == nil {
			continue
		}
		if old := p.Backlogs[b.Stream]; old.From == b.From && old.Failures == b.Failures {
			c.Backlogs[i].FailedAt = old.FailedAt
		}
	}
}

func (p *Progress) bytesAfter(c *Change) int {
	if p == nil || c.Begin != nil {
		p = new(Progress)
	}
	bytes := p.bytes
	for _, b := range c.Backlogs {
		if _, has := p.Backlogs[b.Stream]; !has {
			bytes += entryBytes + len(b.Stream)
		}
	}
	for _, stream := range c.CaughtUp {
		if _, has := p.Backlogs[stream]; has {
			bytes -= entryBytes + len(stream)
		}
	}
	for _, loan := range c.Loans {
		if _, has := p.Loans[loan.Stream]; has {
			bytes -= entryBytes + len(loan.Stream)
		}
		if loan.To != 0 {
			bytes += entryBytes + len(loan.Stream)
		}
	}
	remove := func(key ParkedKey) {
		if old, has := p.Parked[key]; has {
			bytes -= old.bytes()
		}
	}
	for _, parked := range c.Parked {
		remove(parked.Key)
		bytes += parked.bytes()
	}
	for _, key := range c.Unparked {
		remove(key)
	}
	return bytes
}

func (p *Progress) charge() machine.Charge { return p.chargeAfter(new(Change)) }

func (p *Progress) chargeAfter(c *Change) machine.Charge {
	identity := c.Begin
	if identity == nil && p != nil {
		identity = &p.Identity
	}
	if identity == nil || c.Drop {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: identity.Tenant, Bytes: max(p.bytesAfter(c), leastBytes)}
}

func (p *Progress) clone() *Progress {
	if p == nil {
		return nil
	}
	twin := *p
	twin.Backlogs, twin.Parked = maps.Clone(p.Backlogs), maps.Clone(p.Parked)
	twin.Loans, twin.Delays = maps.Clone(p.Loans), maps.Clone(p.Delays)
	return &twin
}

// Whole returns the change that makes p out of nothing, with the oldest backlogs and parked events first.
func (p *Progress) Whole() *Change {
	c := &Change{
		Begin: new(p.Identity), Marks: p.Marks,
		Backlogs: slices.SortedFunc(maps.Values(p.Backlogs), func(a, b Backlog) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Stream, b.Stream))
		}),
		Parked: p.ParkedInOrder(),
	}
	for _, stream := range slices.Sorted(maps.Keys(p.Loans)) {
		c.Loans = append(c.Loans, Loan{Stream: stream, To: p.Loans[stream]})
	}
	for _, stream := range slices.Sorted(maps.Keys(p.Delays)) {
		c.Delays = append(c.Delays, Delay{Stream: stream, Ms: p.Delays[stream]})
	}
	return c
}

// ParkedInOrder returns the parked events, the oldest first.
func (p *Progress) ParkedInOrder() []Parked {
	return slices.SortedFunc(maps.Values(p.Parked), func(a, b Parked) int {
		return cmp.Or(cmp.Compare(a.Key.Offset, b.Key.Offset), cmp.Compare(a.Key.Stream, b.Key.Stream))
	})
}
