package dispatch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A loan gives a stream another owner than its hash does. It begins, passes on and ends in the same three steps:
//
//  1. The owner releases the stream in this epoch. So it has none of it in hand, takes none from an
//     earlier writer, and has recapped what it has handled.
//  2. The shard commits the change, with the stream's progress. Nobody gets the stream meanwhile.
//  3. The new owner gets it. A later writer finds the loan in the log, and asks nobody.
//
// lab/model/groups checks this, together with the rules in owner.go. balance.go decides what is lent to whom.

// loan is a stream's part in that.
type loan struct {
	// lent is set while it has a committed loan. borrower is nil if it has none, or that member had ended before this epoch.
	lent     bool
	borrower *member
	// releasedBy has released the stream in this epoch, and nobody has been sent any of it since.
	releasedBy *member
	// moving is set during step 2. The stream then goes to movingTo, or with nil to its owner by hash.
	moving   bool
	movingTo *member
	// activeAt is when it was last seen to have work, and overdue is set once its loan should end for want of any.
	activeAt time.Duration
	overdue  bool
	// swept is set while it is in dispatcher.lent.
	swept bool
}

// mayLend reports whether the shard can take a loan now.
func (d *dispatcher) mayLend() bool {
	return !d.refused && !d.noRoom && !d.sparing && d.groups.Version() >= api.ClusterVersion4
}

// move takes the next step in changing the stream's owner, if that is wanted. It reports whether the stream must wait for that.
func (s *stream) move(owner *member) bool {
	var to *member
	if s.hasWork() {
		s.overdue = false
		to = s.chooseBorrower(owner)
		if to == nil {
			return false
		}
	} else if !s.overdue || s.d.refused {
		return false
	}
	if to != nil || s.borrower != nil && s.borrower.listed {
		if s.holder == nil && !s.d.mayBegin(s, owner) {
			return true
		}
		if s.holder != nil || s.releasedBy != owner {
			s.holder = owner
			s.recall()
			return true
		}
	}
	if s.recapped > s.d.scanned { // The record would lack some of the owner's progress, and the next writer won't ask it.
		s.breakPromise()
		return false
	}
	s.dequeue()
	s.moving, s.movingTo = true, to
	s.d.moves = append(s.d.moves, s)
	s.d.hurry()
	return true
}

func (d *dispatcher) changesOfLoans() (loans []groups.Loan) {
	for _, s := range d.moves {
		change := groups.Loan{Stream: s.Stream}
		if s.movingTo != nil {
			change.To = s.movingTo.incarnation
		}
		loans = append(loans, change)
	}
	return loans
}

// cancelMoves leaves the streams with their owners, since their record could not be proposed.
func (d *dispatcher) cancelMoves() {
	for _, s := range d.moves {
		s.moving, s.movingTo = false, nil
		s.breakPromise()
		s.wake()
	}
	d.moves = nil
}

// noteLoans takes the committed changes of loans.
func (d *dispatcher) noteLoans(c *groups.Change) {
	for _, change := range c.Loans {
		s := d.streams[change.Stream]
		s.setLoan(change.To != 0, s.movingTo)
		s.moving, s.movingTo = false, nil
		s.wake()
		if s.lent {
			d.groups.Count(coverage.GroupLoan)
		}
	}
}

// takeLoan gives a new stream the loan that an earlier writer has made, if any.
func (s *stream) takeLoan() {
	if to, lent := s.d.progress().Loans[s.Stream]; lent {
		s.setLoan(true, s.d.borrowerOf(to))
	}
}

// borrowerOf returns a member, even if the shard has yet to commit its end. It returns nil for one that had ended before.
func (d *dispatcher) borrowerOf(incarnation uint64) *member {
	for _, m := range d.departed {
		if m.incarnation == incarnation {
			return m
		}
	}
	return d.group.roster.find(incarnation)
}

func (s *stream) setLoan(lent bool, to *member) {
	s.lent, s.borrower = lent, to
	s.activeAt, s.overdue = s.d.groups.Now(), false
	if lent && !s.swept {
		s.swept, s.d.lent = true, append(s.d.lent, s)
	}
}

// sweepLoans ends those of idle streams, so that the shard keeps nothing for a stream that is through.
func (d *dispatcher) sweepLoans(now time.Duration) {
	d.lent = slices.DeleteFunc(d.lent, func(s *stream) bool {
		s.swept = s.lent
		if s.hasWork() {
			s.activeAt = now
		} else if s.lent && now-s.activeAt >= timing.IdleLoan {
			s.overdue = true
			s.wake()
		}
		return !s.swept
	})
}
