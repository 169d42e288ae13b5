package api

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// The commands and queries of consumer groups. See groups.proto.
const (
	OpCreateGroup   = "group.create"
	OpResetGroup    = "group.reset"
	OpUpdateGroup   = "group.update"
	OpDeleteGroup   = "group.delete"
	OpGetGroup      = "group.get"
	OpListGroups    = "group.list"
	OpGroupLag      = "group.lag"
	OpListPending   = "group.pending"
	OpListParked    = "group.parked"
	OpRetryParked   = "group.retry"
	OpDiscardParked = "group.discard"
)

// Limits on a consumer group.
const (
	// MaxGroups bounds those of a cluster, since every shard works for each. Tenants share it as they do a shard's state.
	MaxGroups = 512
	// GroupWindow is how many streams of one shard may have unacknowledged events. The shard's other streams wait while so many do.
	GroupWindow = 4096
	// MaxParked bounds its parked events in one shard. Beyond that, failing events go on being retried.
	MaxParked = 1024
	// MaxPending bounds the streams in a list of pending ones.
	MaxPending = 1000
	// MaxFailureBytes is how much of a failure's text is kept.
	MaxFailureBytes = 256
	// MaxRetryAfter is the longest pause that a handler can ask for. Its stream keeps a place in the window meanwhile.
	MaxRetryAfter = time.Hour
)

// JoinedGeneration is no group's. A member that has registered sends an OpUpdateGroup with it. That is
// refused and changes nothing, but overtakes any reset or deletion whose caller had found no members.
const JoinedGeneration uint64 = math.MaxUint64

const membersSuffix = "#members"

// MembersOf returns the service whose instances are a group's members.
func MembersOf(group string) string { return group + membersSuffix }

// GroupOfMembers is the inverse of MembersOf.
func GroupOfMembers(service string) (group string, ok bool) {
	return strings.CutSuffix(service, membersSuffix)
}

// NotAReaderOfTheGroup is the message with which a request about a member is DENIED.
const NotAReaderOfTheGroup = "the token may not read the streams of the group, so it can't act as or on its members"

// GenerationKey is the item of a member's metadata that has its group's generation, in decimal.
const GenerationKey = "generation"

// GenerationOf returns that generation, or 0.
func GenerationOf(meta map[string]string) uint64 {
	generation, _ := strconv.ParseUint(meta[GenerationKey], 10, 64)
	return generation
}

// TermKey is the item of a member's metadata that rises each time that it is resumed. Only the
// subscriptions of that term speak for the member. It needs ClusterVersion4.
const TermKey = "term"

// TermOf returns that term, or 0.
func TermOf(meta map[string]string) uint64 {
	term, _ := strconv.ParseUint(meta[TermKey], 10, 64)
	return term
}

// CheckGroupName explains what is wrong with the name of a group.
func CheckGroupName(name string) error { return checkStem("group", name, membersSuffix) }

// checkStem is CheckName for a name that is also a service's, once it has a suffix.
func checkStem(what, name, suffix string) error {
	if most := MaxNameBytes - len(suffix); len(name) > most {
		return fmt.Errorf("%s name has %d bytes: use 1 to %d", what, len(name), most)
	}
	return CheckName(what, name)
}

// FailureText returns what is kept of a failure's text.
func FailureText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), MaxFailureBytes)], ""))
}

// Add adds another shard's lag to l.
func (l *GroupLag) Add(other *GroupLag) {
	l.Events += other.Events
	l.Streams += other.Streams
	l.UnreadRecords += other.UnreadRecords
	l.FailingStreams += other.FailingStreams
	l.RunningStreams += other.RunningStreams
	l.WaitingStreams += other.WaitingStreams
	l.WaitingMs, l.RunningMs = max(l.WaitingMs, other.WaitingMs), max(l.RunningMs, other.RunningMs)
	l.Parked += other.Parked
	l.Gaps += other.Gaps
	l.FullWindows += other.FullWindows
	l.FullShards += other.FullShards
	l.OldestMs = min(cmp.Or(l.OldestMs, other.OldestMs), cmp.Or(other.OldestMs, l.OldestMs))
}

// ComparePending puts the stream with the older event first.
func ComparePending(a, b *PendingStream) int {
	return cmp.Or(cmp.Compare(a.OldestMs, b.OldestMs), cmp.Compare(a.Stream, b.Stream))
}
