package leaps

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

// The third model is of a takeover that meets a leap: leapToPlanned and leapOverCursor in shardmap/leaps.go, and the follower's note of a
// copied tail in shardlog/copy.go. The map has a planned epoch. The writer may hand over to it, or the followers may take over in its place.
// Then every node restarts, and the map and the disks may have forgotten either. The planned epoch opens, stays empty, and the shard leaps.
//
//   - A cursor that has passed a lost record gets a resync.
//   - One that has passed none gets no resync after a true handover, if both followers answer with current disks.

// A followersDisk has the records below tail. copied is its note that a recovery, and not the writer, gave it the last.
type followersDisk struct {
	tail   uint8
	copied bool
}

type plannedState struct {
	// The writer has synced the records below tail. It numbers no more once the epoch has ended, or a recovery has sealed it.
	tail, commit uint8
	sealed       bool
	// disks are the followers', and snapshot is an older one of the first.
	disks    [2]followersDisk
	snapshot followersDisk
	// After an end, the next epoch began at start, and a reader has passed so many of its records, which are lost.
	ended, handedOver bool
	start, passed     uint8
	// current says that the close has heard both followers' own disks.
	closed, current, lone bool
}

type plannedFlaw uint8

const (
	soundPlan plannedFlaw = iota
	skipIsNoLeap
	startIsAlwaysTrusted
	startIsNeverTrusted
	copyLeavesNoNote
)

func (f plannedFlaw) search(name string) model.Search {
	explore := model.Model[plannedState]{Next: f.next, Invariant: f.check}.Explore
	return model.Search{Name: "leaps/" + name, Unsafe: f != soundPlan, Quick: true, Explore: explore}
}

// distrusts is Shard.leapOverCursor. The second leap covers all beyond the planned epoch's start.
func (f plannedFlaw) distrusts(s plannedState, cursor uint8) bool {
	switch planned := s.tail + skip; {
	case cursor == planned:
		return s.lone && f != startIsAlwaysTrusted || f == startIsNeverTrusted
	case cursor < planned:
		return cursor > s.tail && f != skipIsNoLeap
	}
	return true
}

func (f plannedFlaw) check(s plannedState) error {
	cursor := s.start + s.passed
	switch {
	case !s.closed || !s.ended:
	case s.passed > 0 && !f.distrusts(s, cursor):
		return fmt.Errorf("the cursor at %d has passed %d lost records, and gets no resync", cursor, s.passed)
	case s.passed == 0 && s.handedOver && s.current && f.distrusts(s, cursor):
		return fmt.Errorf("the cursor at %d has missed nothing, and gets a resync", cursor)
	}
	return nil
}

// endsWithLoneRecord is that of shardlog, for some followers' answers and an offset below which all is known to be committed.
func (s plannedState) endsWithLoneRecord(answers []followersDisk, known uint8) bool {
	lone := known < s.tail
	for _, answer := range answers {
		if answer.tail >= s.tail {
			if !answer.copied {
				return false
			}
			lone = true
		}
	}
	return lone
}

func (f plannedFlaw) next(s plannedState, steps *model.Steps[plannedState]) {
	if s.closed {
		return
	}
	f.replicate(s, steps)
	if next := s; s.snapshot != s.disks[0] {
		next.snapshot = s.disks[0]
		steps.Add(next, "the first follower's disk is copied")
	}
	if next := s; !s.ended && !s.sealed && s.commit == s.tail {
		next.ended, next.handedOver, next.start = true, true, s.tail+skip
		steps.Add(next, "the writer hands over at %d", s.tail)
	}
	if next, end := s, max(s.disks[0].tail, s.disks[1].tail); !s.ended {
		next.ended, next.start = true, end+skip
		steps.Add(next, "the followers take over at %d", end)
	}
	if next := s; s.ended && s.passed <= skip {
		next.passed++
		steps.Add(next, "a reader passes offset %d of the next epoch", s.start+s.passed)
	}
	for i, answers := range [][]followersDisk{s.disks[:], s.disks[:1], s.disks[1:], {s.snapshot}, {s.snapshot, s.disks[1]}} {
		for _, known := range []uint8{0, s.commit} {
			next := s
			next.closed, next.current, next.lone = true, i == 0, s.endsWithLoneRecord(answers, known)
			steps.Add(next, "after a restart, the epoch is closed by the writer's disk and %v, with a commit at %d", answers, known)
		}
	}
}

func (f plannedFlaw) replicate(s plannedState, steps *model.Steps[plannedState]) {
	// A deposed writer goes on until it hears of the takeover.
	if next := s; !s.sealed && !s.handedOver && s.tail < records && s.tail+1 < s.commit+skip {
		next.tail++
		steps.Add(next, "the writer numbers record %d", s.tail)
	}
	for i, disk := range s.disks {
		if next := s; !s.sealed && !s.ended && disk.tail < s.tail {
			next.disks[i].tail++
			steps.Add(next, "follower %d syncs record %d", i, disk.tail)
		}
		if next := s; !s.sealed && s.commit < disk.tail {
			next.commit++
			steps.Add(next, "the writer commits record %d", s.commit)
		}
		if next := s; !s.handedOver && disk.tail < s.tail {
			next.sealed = true
			next.disks[i] = followersDisk{s.tail, f != copyLeavesNoNote && s.endsWithLoneRecord(s.disks[:], s.commit)}
			steps.Add(next, "a recovery copies the writer's tail to follower %d, and gets no further", i)
		}
	}
}
