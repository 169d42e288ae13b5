package history

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An Outcome is how a read of history ended. Only Trimmed and Lost let a reader go on without
// the records, so neither may ever stand for a source that is merely slow, absent or failing.
type Outcome uint8

const (
	// Found means that the page has every matching record that it covers.
	Found Outcome = iota
	// Trimmed means that the next records have been removed, or may have been.
	Trimmed
	// Lost means that every member has answered, and none holds the records, or that an operator has given them up.
	Lost
	// Unavailable means that a later read may find them: a member is silent, one that holds
	// them can't read them now, or the search has yet to finish.
	Unavailable
)

// OutcomeOf sorts the error of a read. For Lost, it also returns which records are.
func OutcomeOf(err error) (Outcome, *LostError) {
	switch lost, isLost := errors.AsType[*LostError](err); {
	case err == nil:
		return Found, nil
	case isLost:
		return Lost, lost
	case errors.Is(err, ErrTrimmed):
		return Trimmed, nil
	}
	return Unavailable, nil
}

// ErrTrimmed means that the next records have been removed, or may have been.
var ErrTrimmed = errors.New("retention has removed the records")

// ErrUnfinished means that a search was no longer wanted before it had an answer.
var ErrUnfinished = errors.New("the search of the log has yet to finish")

// ErrUnavailable means that no reachable node can give the records now, but one may later.
var ErrUnavailable = errors.New("no reachable node has the records")

// ErrNowhere means that every member has answered no.
var ErrNowhere = errors.New("no node has a copy")

// A LostError says that no member has any record in a range.
type LostError struct {
	Range record.Range
	// Accepted means that an operator has given them up.
	Accepted bool
}

func (e *LostError) Error() string {
	return fmt.Sprintf("offsets %d to %d are lost", e.Range.From, e.Range.To-1)
}
