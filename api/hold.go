package api

// A HoldReason says why a shard's writer holds back expiry. It is the value of
// every expiry_held_reason field, and empty while nothing is held back.
type HoldReason string

// The reasons for which a writer knows that it may be missing renewals. No lease runs down meanwhile.
const (
	HoldPaused     HoldReason = "paused"
	HoldNoQuorum   HoldReason = "no_quorum"
	HoldMinority   HoldReason = "minority"
	HoldOverloaded HoldReason = "overloaded"
)

// The reasons for which a writer suspects that some holders are cut off. Their leases are marked
// unheard on time, and only expire later. So a node's status has these, and answers don't.
const (
	HoldMassSilence HoldReason = "mass_silence"
	HoldAbsentNode  HoldReason = "absent_node"
	HoldHandshakes  HoldReason = "handshakes"
)

// The reasons for which the dead may be listed late although the writer has no doubt.
const (
	HoldNewWriter   HoldReason = "new_writer"
	HoldBacklog     HoldReason = "backlog"
	HoldClockMargin HoldReason = "clock_margin"
)

// HoldReasons lists every reason.
var HoldReasons = []HoldReason{
	HoldPaused, HoldNoQuorum, HoldMinority, HoldOverloaded, HoldMassSilence, HoldAbsentNode, HoldHandshakes,
	HoldNewWriter, HoldBacklog, HoldClockMargin,
}

// IsGuess reports whether the reason is only a suspicion, which delays expiries and not marks.
func (r HoldReason) IsGuess() bool {
	return r == HoldMassSilence || r == HoldAbsentNode || r == HoldHandshakes
}

// IsTrouble reports whether the reason is one for an operator. Under the others, dead
// instances leave the lists as they should, and the reason may stay for hours.
func (r HoldReason) IsTrouble() bool {
	return r != "" && r != HoldNewWriter && r != HoldClockMargin && !r.IsGuess()
}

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
		return "leases fell silent while a node was out of reach"
	case HoldHandshakes:
		return "leases fell silent while callers waited for TLS handshakes"
	case HoldNewWriter:
		return "the writer is new, and doesn't know when some leases were last renewed"
	case HoldBacklog:
		return "marks, expiries or registrations were slow to be committed"
	case HoldClockMargin:
		return "a long lease is kept for a thousandth more, since clocks differ in rate"
	}
	return string(r)
}

// SetExpiryHeld makes a response warn that expiry is held, unless reason is empty.
func (r *Response) SetExpiryHeld(reason HoldReason) {
	r.ExpiryHeld, r.ExpiryHeldReason = reason != "", string(reason)
}
