package scenario

import "strings"

// This seed shows journal/bugs/quota-stays-over-after-faults.md. Any change to the protocol
// may move it off that bug, and its test then fails. A story must then take its place.
const (
	openSeed   = 3502
	openReason = "L4: waiting for quotas to trim"
)

// IsOpenBug reports whether a seed that is expected to fail has done so, for its stated reason.
func (o Outcome) IsOpenBug() bool {
	return o.Seed == openSeed && o.Err != nil && strings.Contains(o.Err.Error(), openReason)
}
