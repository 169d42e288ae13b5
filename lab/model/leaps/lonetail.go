package leaps

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

// The third model is of a writer that has restarted, whose tail must be kept: shardmap/lonetail.go. One follower is absent,
// and the other's disk may be old. Rival recoveries weigh the two disks, copy the tail and close the epoch, in any order.
//
//   - If the followers had given some of the tail's offsets to other records, the map calls all of those lone.
//   - It calls no record lone that the follower's disk had at the start, so a true word costs few resyncs.

type loneState struct {
	begun bool
	// tail is the writer's, had is the follower's at the start, and disk is the follower's now.
	tail, had, disk uint8
	// reusedFrom is the end in a close that the old disk has forgotten, or tail if there was none.
	reusedFrom uint8
	recoveries [2]loneRecovery
	// loneFrom is where the map's lone tail begins, or tail if it has none.
	loneFrom uint8
	closed   bool
}

// A loneRecovery has found that the records from an offset on are on one disk only.
type loneRecovery struct {
	decided bool
	from    uint8
}

type loneFlaw uint8

const (
	soundNote loneFlaw = iota
	nothingIsNoted
	theCopyComesFirst
)

func (f loneFlaw) search(name string) model.Search {
	explore := model.Model[loneState]{Next: f.next, Invariant: checkLone}.Explore
	return model.Search{Name: "leaps/" + name, Unsafe: f != soundNote, Quick: true, Explore: explore}
}

func checkLone(s loneState) error {
	switch {
	case s.closed && s.reusedFrom < s.loneFrom:
		return fmt.Errorf("the cursor after the lost record %d gets no resync", s.reusedFrom)
	case s.loneFrom < s.had:
		return fmt.Errorf("record %d is called lone, though two disks had it", s.loneFrom)
	}
	return nil
}

func (f loneFlaw) next(s loneState, steps *model.Steps[loneState]) {
	if !s.begun {
		beginLone(steps)
		return
	}
	if s.closed {
		return
	}
	for i, r := range s.recoveries {
		next := s
		next.recoveries[i] = loneRecovery{decided: true, from: s.disk}
		steps.Add(next, "recovery %d finds the records from %d on one disk", i, s.disk)
		if !r.decided {
			continue
		}
		isNoted := s.loneFrom <= r.from
		if !isNoted && f != nothingIsNoted {
			next = s
			next.loneFrom = r.from
			steps.Add(next, "the map takes the note of recovery %d", i)
		}
		if s.disk < s.tail && (isNoted || f != soundNote) {
			next = s
			next.disk++
			steps.Add(next, "recovery %d copies record %d", i, s.disk)
		}
		if s.disk == s.tail && (isNoted || f == nothingIsNoted) {
			next = s
			next.closed = true
			steps.Add(next, "recovery %d closes the epoch", i)
		}
	}
}

// beginLone offers every start. A forgotten close has kept whatever the old disk has, since a follower answered for it.
func beginLone(steps *model.Steps[loneState]) {
	for had := range uint8(records + 1) {
		for reusedFrom := had; reusedFrom <= records; reusedFrom++ {
			start := loneState{begun: true, tail: records, had: had, disk: had, reusedFrom: reusedFrom, loneFrom: records}
			steps.Add(start, "the follower has %d records, and lost ones had the offsets from %d", had, reusedFrom)
		}
	}
}
