// Package leaps models where a shard's epoch ends before a leap: endBeforeLeap in shardmap/leaps.go.
// An operator has vouched for one follower's disk, the other follower is absent, and the writer answers the seal.
//
//   - If the word is true, no record that anyone has seen is dropped.
//   - If the disk is old, the followers may have closed the epoch, and begun the next after a skip (shardmap/skips.go).
//     The shard then keeps no record at an offset of that epoch, so the leap covers them all.
//   - Unless the writer has restarted, the shard keeps none of the records that such a close had dropped.
//
// Followers learn of commits only from the writer and the map, so the writer's commit point stands for all that was seen.
// When a shard leaps, and where it lands, is in landing.go. A planned epoch is in planned.go.
package leaps

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

const (
	records = 5
	// skip is how many offsets lie between two epochs. The writer stores fewer than so many beyond its commit point.
	skip = 3
)

type state struct {
	// The writer has numbered and synced the records below tail. A restart forgets commit, but not what clients have seen.
	tail, commit, seen uint8
	restarted          bool
	// synced is each follower's tail.
	synced [2]uint8
	// answer is the commit point in the writer's answer to the seal, and fromWriter says that it had not restarted by then.
	sealed, fromWriter bool
	answer             uint8
	// forgottenEnd is the end in a close that the old disk has forgotten, and resumedAt is where the next epoch began.
	forgotten               bool
	forgottenEnd, resumedAt uint8
	closed                  bool
	end                     uint8
}

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	tailIsKept
	restartedWriterIsBelieved
	sealedWriterCommits
	nothingIsSkipped
	writerIsUnbounded
)

// Searches has those of the real rules, and one for each flaw.
var Searches = []model.Search{
	none.search("five-records"),
	tailIsKept.search("flaw/the-tail-is-kept"),
	restartedWriterIsBelieved.search("flaw/a-restarted-writer-is-believed"),
	sealedWriterCommits.search("flaw/a-sealed-writer-commits"),
	nothingIsSkipped.search("flaw/nothing-is-skipped"),
	writerIsUnbounded.search("flaw/the-writer-is-unbounded"),
	soundLanding.search("snapshots"),
	coldStartGoesOn.search("flaw/a-cold-start-goes-on"),
	leadIsForgotten.search("flaw/the-lead-is-forgotten"),
	soundPlan.search("planned-epoch"),
	skipIsNoLeap.search("flaw/a-planned-skip-is-no-leap"),
	startIsAlwaysTrusted.search("flaw/a-planned-start-is-always-trusted"),
	startIsNeverTrusted.search("flaw/a-planned-start-is-never-trusted"),
	copyLeavesNoNote.search("flaw/a-copy-leaves-no-note"),
}

func (f flaw) search(name string) model.Search {
	explore := model.Model[state]{Next: f.next, Invariant: check}.Explore
	return model.Search{Name: "leaps/" + name, Unsafe: f != none, Quick: true, Explore: explore}
}

func check(s state) error {
	switch {
	case s.closed && s.end < s.seen:
		return fmt.Errorf("the epoch ends at %d, and clients have seen %d records", s.end, s.seen)
	case s.closed && s.forgotten && s.end > s.resumedAt:
		return fmt.Errorf("offset %d is given twice", s.resumedAt)
	case s.closed && s.forgotten && s.fromWriter && s.end > s.forgottenEnd:
		return fmt.Errorf("record %d is kept, though its writer knows that nobody has seen it", s.forgottenEnd)
	}
	return nil
}

func (f flaw) next(s state, steps *model.Steps[state]) {
	f.replicate(s, steps)
	if next := s; !s.restarted {
		next.restarted, next.commit = true, 0
		steps.Add(next, "the writer restarts")
	}
	if next := s; !s.forgotten && !s.closed {
		next.forgotten = true
		next.forgottenEnd = max(s.synced[0], s.synced[1])
		next.resumedAt = next.forgottenEnd + skip
		if f == nothingIsSkipped {
			next.resumedAt = next.forgottenEnd
		}
		steps.Add(next, "the followers go on from %d, which the old disk will forget", next.resumedAt)
	}
	if next := s; !s.sealed {
		next.sealed, next.fromWriter, next.answer = true, !s.restarted, s.commit
		steps.Add(next, "the writer answers the seal with %d", s.commit)
	}
	if next := s; s.sealed && !s.closed {
		next.closed, next.end = true, s.tail
		if f != tailIsKept && (s.fromWriter || f == restartedWriterIsBelieved) {
			next.end = s.answer
		}
		steps.Add(next, "the shard leaps from %d", next.end)
	}
}

func (f flaw) replicate(s state, steps *model.Steps[state]) {
	hasRoom := s.tail+1 < s.commit+skip || f == writerIsUnbounded
	if next := s; !s.restarted && !s.sealed && s.tail < records && hasRoom {
		next.tail++
		steps.Add(next, "the writer numbers record %d", s.tail)
	}
	for i, synced := range s.synced {
		if next := s; synced < s.tail && !s.forgotten {
			next.synced[i]++
			steps.Add(next, "follower %d syncs record %d", i, synced)
		}
		if next := s; s.commit < synced && !s.restarted && (!s.sealed || f == sealedWriterCommits) {
			next.commit, next.seen = s.commit+1, s.commit+1
			steps.Add(next, "the writer commits record %d", s.commit)
		}
	}
}
