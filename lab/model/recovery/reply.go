package recovery

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A reply is a replica's answer to a seal of the open epoch.
type reply struct {
	standing standing
	held     offsets
	// tail is 0 unless the replica is running.
	tail offset
}

func (r reply) String() string {
	var held []offset
	for o := range offset(maxOffsets) {
		if r.held&(1<<o) != 0 {
			held = append(held, o)
		}
	}
	standing := [...]string{restarted: "restarted", vouchedFor: "vouched for", running: fmt.Sprint("tail ", r.tail)}[r.standing]
	return fmt.Sprintf("%s, holds %v", standing, held)
}

// A standing says which boot of a replica has replied.
type standing uint8

const (
	restarted standing = iota
	// vouchedFor also stands for a disk that a machine's note proves. That has all that the epoch's boot
	// synced, so it says no less than that boot could have, and a disk that lacks any of it has no proof.
	vouchedFor
	// running is the boot that the epoch names.
	running
)

// offsets is a set, with a bit for each.
type offsets uint8

func offsetsOf(set records, e epoch) (held offsets) {
	for p := range set.of(e).all() {
		held |= 1 << p.offset
	}
	return held
}

func (set offsets) ranges() (ranges record.Ranges) {
	for o := range record.Offset(maxOffsets) {
		if set&(1<<o) != 0 {
			ranges = ranges.Add(record.Range{From: o, To: o + 1})
		}
	}
	return ranges
}

// answers has the plain replies, and the marked ones. Those have a follower's acceptance, or say that the writer's grant may be used.
type answers [2]replies

// replies is a set, with a bit for each reply that there can be.
type replies uint64

func (r reply) bit() replies {
	return 1 << ((int(r.standing)+int(r.tail))<<maxOffsets | int(r.held))
}

func (set *replies) add(r reply) { *set |= r.bit() }

func (set replies) list() (list []reply) {
	for held := range offsets(1 << maxOffsets) {
		list = append(list, reply{restarted, held, 0}, reply{vouchedFor, held, 0})
		for tail := range offset(maxOffsets + 1) {
			list = append(list, reply{running, held, tail})
		}
	}
	return slices.DeleteFunc(list, func(r reply) bool { return set&r.bit() == 0 })
}
