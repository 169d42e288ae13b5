package peer

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// LeaseMessages is the part of an envelope by which writers decide when leases run down.
type LeaseMessages struct {
	Timers       []Timers      `cbor:"-"`
	ExpiryPauses []ExpiryPause `cbor:"1,keyasint,omitempty"`
	// A RollCall is answered at once by Present. See silence/rollcall.go.
	RollCall bool `cbor:"2,keyasint,omitempty"`
	Present  bool `cbor:"3,keyasint,omitempty"`
	// Called dates a RollCall, and comes back as Answering.
	Called    *Ping `cbor:"12,keyasint,omitempty"`
	Answering *Ping `cbor:"13,keyasint,omitempty"`
	// Keys 4 to 6 are taken: release 0.4.0 sends them.

	// RenewalsStuck says that the sender has renewals for the receiver, and no way to forward them.
	// StuckFor asks the receiver to say so to members that the sender can't reach.
	RenewalsStuck bool              `cbor:"7,keyasint,omitempty"`
	StuckFor      []shardmap.NodeID `cbor:"8,keyasint,omitempty"`
	Crowds        []Crowd           `cbor:"9,keyasint,omitempty"`
	Silent        []Silent          `cbor:"10,keyasint,omitempty"`
	// TimersTaken answers Timers, which are sent again until it comes.
	TimersTaken []TimersTaken `cbor:"11,keyasint,omitempty"`
	// The rest is as in shard/notes.go. Voided goes beside a writer's probes, and VoidsTaken answers it.
	// VoidsKnown answers VoidsAsked.
	Notes      []Note  `cbor:"14,keyasint,omitempty"`
	Voided     []Voids `cbor:"15,keyasint,omitempty"`
	VoidsAsked []At    `cbor:"16,keyasint,omitempty"`
	VoidsKnown []Voids `cbor:"17,keyasint,omitempty"`
	VoidsTaken []Voids `cbor:"18,keyasint,omitempty"`
}

// Voids says how often the writer of an epoch had voided its notes.
type Voids struct {
	_     struct{} `cbor:",toarray"`
	At    At
	Count uint64
}

// A Note has some of a writer's leases that have missed a renewal. It is void once the count has risen.
type Note struct {
	_      struct{} `cbor:",toarray"`
	Voids  Voids
	Leases []Noted
}

// Noted is how long a lease had been Silent, and what it had Left until it would lapse.
type Noted struct {
	_            struct{} `cbor:",toarray"`
	Incarnation  uint64
	Left, Silent time.Duration
}

// Timers passes what is left of each lease from an epoch's writer to the next one's.
type Timers struct {
	At     At
	Leases []Timer
	// DelayedBy is the api.HoldReason for which these leases last didn't run down, if any.
	DelayedBy string
	Usual     []Usual
	// Age is how long before this sending they were read. It is 0 only for the first sending of the first piece.
	Age time.Duration
	// A large shard's come in pieces. Before and After count the leases of the other pieces.
	Before, After uint64
}

// TimersTaken says that the first so many of an epoch's timers have arrived.
type TimersTaken struct {
	_     struct{} `cbor:",toarray"`
	At    At
	Count uint64
}

// A Timer is what is left of one lease.
type Timer struct {
	Incarnation   uint64
	Lapse, Expiry Countdown
	Silence       Silence
	// Among is how many instances of its service were serving when it was last heard.
	Among uint32
}

// A Countdown is the time that is Left until one of a lease's deadlines, and the grace that it has had.
type Countdown struct{ Left, Graced time.Duration }

// A Usual is how many of a tenant's clients in the shard have just fallen silent, on average.
type Usual struct {
	Tenant      access.Tenant
	Thousandths uint64
}

// A Silence is the time since a lease was last renewed, and how much of that it was
// allowed as a hold. The next writer goes on from these, so a handover
// doesn't start the limit on that afresh.
type Silence struct {
	Length, Held time.Duration
	// CutOff is how much of it the writers know that they may not have heard.
	CutOff       time.Duration
	NeverRenewed bool
	// Guessed means that Length is only since an earlier writer began. InCrowd is as in silence/crowds.go.
	Guessed, InCrowd bool
}

// An ExpiryPause tells a follower that the writer holds back expiry, and for which api.HoldReason.
// It goes with the writer's probes and confirmations, so one of those without it ends it.
type ExpiryPause struct {
	At     At     `cbor:"1,keyasint"`
	Reason string `cbor:"2,keyasint"`
	// Only has the services that it is about, or none if it is about all. An older node takes it to be about all.
	Only Services `cbor:"4,keyasint,omitempty"`
}

// A Crowd says that many clients of a tenant are silent at the sender. See silence/crowds.go.
type Crowd struct {
	_      struct{} `cbor:",toarray"`
	Tenant access.Tenant
	// Fresh means that they have only just fallen silent.
	Fresh bool
}

// Silent names some of a tenant's clients that are silent at the sender. See silence/reports.go.
type Silent struct {
	_      struct{} `cbor:",toarray"`
	Tenant access.Tenant
	// Usual is how many are fresh on average, in thousandths.
	Usual uint64
	// Those that are Fresh have only just fallen silent, and Stragglers did so in a crowd.
	Fresh, Stragglers []uint64
	// LongestTTL is the longest of theirs.
	LongestTTL time.Duration
}
