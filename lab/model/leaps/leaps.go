// Package leaps models where a shard's epoch ends before a leap: endBeforeLeap in shardmap/leaps.go.
// An operator has vouched for one follower's disk, the other follower is absent, and the writer answers the seal.
//
//   - If the word is true, no record that anyone has seen is dropped.
//   - If the disk is old, the followers may have closed the epoch and given its next offsets to other records.
//     Unless the writer has restarted, the shard keeps none of the writer's records at those.
//
// Followers learn of commits only from the writer and the map, so the writer's commit point stands for all that was seen.
// When a shard leaps, and where it lands, is in landing.go. The tail of a writer that has restarted is in lonetail.go.
package leaps

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

const records = 3

type state struct {
	// The writer has numbered and synced the records below tail. A restart forgets commit, but not what clients have seen.
	tail, commit, seen uint8
	restarted          bool
	// synced is each follower's tail.
	synced [2]uint8
	// answer is the commit point in the writer's answer to the seal, and fromWriter says that it had not restarted by then.
	sealed, fromWriter bool
	answer             uint8
	// reusedFrom is the end in a close that the old disk has forgotten.
	forgotten  bool
	reusedFrom uint8
	closed     bool
	end        uint8
}

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	tailIsKept
	restartedWriterIsBelieved
	sealedWriterCommits
)

// Searches has those of the real rules, and one for each flaw.
var Searches = []model.Search{
	none.search("three-records"),
	tailIsKept.search("flaw/the-tail-is-kept"),
	restartedWriterIsBelieved.search("flaw/a-restarted-writer-is-believed"),
	sealedWriterCommits.search("flaw/a-sealed-writer-commits"),
	soundLanding.search("snapshots"),
	coldStartGoesOn.search("flaw/a-cold-start-goes-on"),
	leadIsForgotten.search("flaw/the-lead-is-forgotten"),
	soundNote.search("lone-tail"),
	nothingIsNoted.search("flaw/a-lone-tail-is-not-noted"),
	theCopyComesFirst.search("flaw/a-lone-tail-is-copied-first"),
}

func (f flaw) search(name string) model.Search {
	explore := model.Model[state]{Next: f.next, Invariant: check}.Explore
	return model.Search{Name: "leaps/" + name, Unsafe: f != none, Quick: true, Explore: explore}
}

func check(s state) error {
	switch {
	case s.closed && s.end < s.seen:
		return fmt.Errorf("the epoch ends at %d, and clients have seen %d records", s.end, s.seen)
	case s.closed && s.forgotten && s.fromWriter && s.end > s.reusedFrom:
		return fmt.Errorf("offset %d is given twice", s.reusedFrom)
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
		next.forgotten, next.reusedFrom = true, max(s.synced[0], s.synced[1])
		steps.Add(next, "the followers go on from %d, which the old disk will forget", next.reusedFrom)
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
	if next := s; !s.restarted && !s.sealed && s.tail < records {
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
