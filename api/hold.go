package api

// A HoldReason says why a shard's writer holds back expiry. It is the value of
// every expiry_held_reason field, and empty while nothing is held back.
type HoldReason string

// The reasons for which a writer may doubt that holders can reach it.
const (
	HoldPaused      HoldReason = "paused"
	HoldNoQuorum    HoldReason = "no_quorum"
	HoldMinority    HoldReason = "minority"
	HoldOverloaded  HoldReason = "overloaded"
	HoldMassSilence HoldReason = "mass_silence"
	HoldAbsentNode  HoldReason = "absent_node"
)

// The reasons for which the dead may be listed late although the writer has no doubt.
const (
	HoldNewWriter HoldReason = "new_writer"
	HoldBacklog   HoldReason = "backlog"
)

// HoldReasons lists every reason.
var HoldReasons = []HoldReason{HoldPaused, HoldNoQuorum, HoldMinority, HoldOverloaded, HoldMassSilence, HoldAbsentNode, HoldNewWriter, HoldBacklog}

// Explain describes the reason for a person. It uses the past tense, since leases
// outlive their TTL for a little while after the trouble has ended.
func (r HoldReason) Explain() string {
	switch r {
	case HoldPaused:
		return "the writer was paused or short of CPU"
	case HoldNoQuorum:
		return "the writer lost touch with its followers"
	case HoldMinority:
		return "the writer lost touch with half of the nodes or more"
	case HoldOverloaded:
		return "the writer fell behind on reading its clients"
	case HoldMassSilence:
		return "many of the writer's clients fell silent together"
	case HoldAbsentNode:
		return "leases fell silent when a node went out of reach"
	case HoldNewWriter:
		return "the writer is new, and doesn't know when some leases were last renewed"
	case HoldBacklog:
		return "expiries were slow to be committed"
	}
	return string(r)
}

// SetExpiryHeld makes a response warn that expiry is held, unless reason is empty.
func (r *Response) SetExpiryHeld(reason HoldReason) {
	r.ExpiryHeld, r.ExpiryHeldReason = reason != "", string(reason)
}
