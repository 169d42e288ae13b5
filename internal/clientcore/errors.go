package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
)

// The outcomes of a write or renewal that failed. Package client documents these
// and the causes below for users.
var (
	ErrRefused        = errors.New("refused")
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// The causes of a failure.
var (
	ErrConflict = errors.New("the condition does not hold")
	ErrFenced   = errors.New("a later holder of the lock has written")
	ErrNoLease  = errors.New("the lease has expired or was deregistered")
	ErrNoTimer  = errors.New("no such timer is pending: it has fired, was cancelled, or was never set")
	ErrReplaced = errors.New("a newer registration has taken the name")
	ErrInvalid  = errors.New("invalid request")
	ErrDenied   = errors.New("permission denied")
	ErrFull     = errors.New("a node's disk or log is nearly full")
	ErrTrimmed  = errors.New("retention has removed these records")
	ErrLost     = errors.New("every copy of these records is gone")
	ErrClosed   = errors.New("closed")
	ErrTimeout  = context.DeadlineExceeded

	ErrStateFull   = errors.New("the shard has no room for more registrations, values, fences or timers")
	ErrKeyReused   = errors.New("the idempotency key was used for a different request")
	ErrKeysFull    = errors.New("the shard has no room for more idempotency keys")
	ErrKeyOutdated = errors.New("the idempotency key may have expired, so the shard can't tell whether an earlier call took effect")
	ErrOverloaded  = errors.New("the shard's writer is overloaded, and the append has waited for as long as its caller allows")
	ErrStalled     = errors.New("the shard doesn't answer, and too many calls are waiting for it already: try again later")

	ErrOverQuota error = overLimit("the namespace is full: it has reached its quota")
	ErrOverRate  error = overLimit("the namespace is over its rate")
	ErrReadOnly  error = overLimit("the cluster is read-only")

	// ErrJustStalled is ErrStalled for a write whose shard may only be slow.
	ErrJustStalled = fmt.Errorf("%w", ErrStalled)

	errArchiveDown = errors.New("the stream's last event can't be looked up now")
	errForgotten   = errors.New("the shard no longer remembers whether an earlier attempt took effect")
)

// An overLimit is a kind of ErrFull.
type overLimit string

func (e overLimit) Error() string { return string(e) }
func (overLimit) Unwrap() error   { return ErrFull }

var limits = map[api.Response_Limit]error{
	api.Response_QUOTA:   ErrOverQuota,
	api.Response_RATE:    ErrOverRate,
	api.Response_STOPPED: ErrReadOnly,
}

var causes = map[api.Code]error{
	api.Code_FORGOTTEN: errForgotten,
	api.Code_CONFLICT:  ErrConflict,
	api.Code_FENCED:    ErrFenced,
	api.Code_NO_TIMER:  ErrNoTimer,
	api.Code_NO_LEASE:  ErrNoLease,
	api.Code_REPLACED:  ErrReplaced,
	api.Code_INVALID:   ErrInvalid,
	api.Code_DENIED:    ErrDenied,
	api.Code_FULL:      ErrFull,
	api.Code_TRIMMED:   ErrTrimmed,
	api.Code_LOST:      ErrLost,

	api.Code_STATE_FULL:   ErrStateFull,
	api.Code_OVER_QUOTA:   ErrOverQuota,
	api.Code_OVER_RATE:    ErrOverRate,
	api.Code_KEY_REUSED:   ErrKeyReused,
	api.Code_KEYS_FULL:    ErrKeysFull,
	api.Code_KEY_OUTDATED: ErrKeyOutdated,
	api.Code_ARCHIVE_DOWN: errArchiveDown,
}

// An Error is why work failed. It matches both its outcome and its cause.
type Error struct {
	// Outcome is ErrRefused or ErrOutcomeUnknown, or nil for work that changes nothing.
	Outcome error
	Cause   error
	// Detail is for people, and may be empty.
	Detail string
}

func (e *Error) Error() string {
	text := e.Cause.Error()
	if e.Outcome != nil {
		text = e.Outcome.Error() + ": " + text
	}
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	return text
}

// Is matches the outcome. The cause is matched through Unwrap.
func (e *Error) Is(target error) bool { return target == e.Outcome }

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Cause }

// answerError turns an answer other than OK into an error with no outcome.
func answerError(r *api.Response) *Error {
	cause := cmp.Or(limits[r.Limit], causes[r.Code])
	if cause == nil {
		cause = fmt.Errorf("the node answered %v", r.Code)
	}
	return &Error{Cause: cause, Detail: r.Message}
}

// outcome judges failed work. It is uncertain if an attempt may have taken effect.
func outcome(uncertain bool) error {
	if uncertain {
		return ErrOutcomeUnknown
	}
	return ErrRefused
}

// final reports whether code proves that no attempt ever takes effect.
func final(code api.Code) bool {
	switch code {
	case api.Code_CONFLICT, api.Code_NO_LEASE, api.Code_REPLACED, api.Code_STATE_FULL, api.Code_TRIMMED, api.Code_KEY_REUSED,
		api.Code_OVERTAKEN, api.Code_FENCED, api.Code_OVER_QUOTA, api.Code_OVER_RATE, api.Code_NO_TIMER:
		return true
	}
	return false
}

// finalForKey reports whether code is the answer to every other call with the same
// idempotency key, contents and fence too. A lack of room is not, since it may pass.
func finalForKey(code api.Code) bool {
	noRoom := code == api.Code_STATE_FULL || code == api.Code_OVER_QUOTA || code == api.Code_OVER_RATE
	return code == api.Code_INVALID || (final(code) && !noRoom)
}

// giveUp makes the error for work that was ended from outside, saying what it was
// waiting for: n is the node that it needs, and last the last answer that it got.
func (s *Session) giveUp(cause error, deadline time.Duration, n *node, last *api.Response) *Error {
	e := &Error{Cause: cause}
	if cause != ErrTimeout {
		return e
	}
	s.timedOutAt = s.world.Now()
	switch overdue := s.timedOutAt - deadline; {
	case overdue > lateCheck:
		e.Detail = fmt.Sprintf("this process was paused or short of CPU until %d ms after the deadline, so an answer may be unread", overdue.Milliseconds())
	case n == nil:
		e.Detail = "the shard has no writer"
	case !n.way().healthy() && (last == nil || n.link == nil || n.link.state != starting):
		e.Detail = n.addr + " can't be reached"
	case last.GetCode() == api.Code_KEY_OUTDATED:
		// The session has sent that write again. The answer's advice to take a new key could now store an event twice.
		e.Detail = "no final answer from " + n.addr
	case last != nil:
		e.Detail = fmt.Sprintf("the last answer was %v %q", last.Code, last.Message)
	default:
		e.Detail = "no answer from " + n.addr
	}
	return e
}
