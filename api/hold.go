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
)

// HoldReasons lists every reason.
var HoldReasons = []HoldReason{HoldPaused, HoldNoQuorum, HoldMinority, HoldOverloaded, HoldMassSilence}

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
		return "most of the writer's leases fell silent together"
	}
	return string(r)
}

// SetExpiryHeld makes a response warn that expiry is held, unless reason is empty.
func (r *Response) SetExpiryHeld(reason HoldReason) {
	r.ExpiryHeld, r.ExpiryHeldReason = reason != "", string(reason)
}
