package client

import (
	"fmt"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// A write or renewal that fails matches exactly one of these outcomes.
var (
	// ErrRefused means that it did not take effect and never will.
	ErrRefused = clientcore.ErrRefused
	// ErrOutcomeUnknown means that it may have taken effect, or may still, but at
	// most once. Calling again makes a new write, so it could store a second copy,
	// unless both calls have the same idempotency key.
	ErrOutcomeUnknown = clientcore.ErrOutcomeUnknown
)

// A failure also matches its cause: one of these, or the error of its context. A
// call that runs out of Config.Timeout matches context.DeadlineExceeded.
var (
	// ErrConflict means that the stream has moved on, or that an instance or a saved cursor is
	// not as the write says. For the latter two, see ConflictError.
	ErrConflict = clientcore.ErrConflict
	// ErrFenced means that the stream or the saved cursor has taken a later token of the write's
	// lock. The caller no longer holds that lock, and should stop. See Fence and ConflictError.
	ErrFenced = clientcore.ErrFenced
	// ErrNoLease means that the incarnation has expired or was deregistered.
	ErrNoLease = clientcore.ErrNoLease
	// ErrReplaced means that a newer incarnation holds the instance's name.
	ErrReplaced = clientcore.ErrReplaced
	// ErrInvalid means that the request is wrong, and repeating it won't help.
	ErrInvalid = clientcore.ErrInvalid
	// ErrDenied means that the token is missing, wrong or revoked, or lacks the right.
	ErrDenied = clientcore.ErrDenied
	// ErrFull means that events are refused until a disk, or a log at its --max-bytes, has room again. Other
	// writes go on meanwhile, up to an allowance.
	ErrFull = clientcore.ErrFull
	// ErrOverQuota and ErrOverRate mean that the stream's namespace has reached that limit. Both also match ErrFull.
	ErrOverQuota, ErrOverRate = clientcore.ErrOverQuota, clientcore.ErrOverRate
	// ErrOverloaded means that an append was never sent, because it had waited for AppendOptions.ShedAfter.
	ErrOverloaded = clientcore.ErrOverloaded
	// ErrStateFull means that a registration, saved cursor or fence would take its shard, or
	// this token's share of the shard, over the limit. Deregister instances, delete saved
	// cursors or remove fences. Writes that add nothing are never refused for this reason. With an
	// idempotency key it comes with ErrOutcomeUnknown, as ErrKeysFull does.
	ErrStateFull = clientcore.ErrStateFull
	// ErrKeyReused means that the idempotency key belongs to a write with other contents.
	ErrKeyReused = clientcore.ErrKeyReused
	// ErrKeysFull means that the shard, or this token's share of it, has no room for a
	// new idempotency key until older ones expire. This call stored nothing, but it comes
	// with ErrOutcomeUnknown, because another call with the key may find room. An append
	// first waits 25 s for room, unless 1,024 calls of AppendWith are waiting already.
	ErrKeysFull = clientcore.ErrKeysFull
	// ErrKeyOutdated means that the call's Mark is too old for the shard to tell whether an earlier
	// call with the key took effect. This one stored nothing, and repeating it won't help. It comes
	// with ErrOutcomeUnknown: read the stream to find out.
	ErrKeyOutdated = clientcore.ErrKeyOutdated
	// ErrTrimmed means that retention has overtaken a cursor. See GapError and AppendIf.
	ErrTrimmed = clientcore.ErrTrimmed
	// ErrLost means that every copy of some records is gone. See GapError.
	ErrLost = clientcore.ErrLost
	// ErrClosed means that the client, watcher or lease was closed.
	ErrClosed = clientcore.ErrClosed
	// ErrBadCursor means that a cursor is garbled, or is for another cluster,
	// shard, service or prefix.
	ErrBadCursor = place.ErrBad
)

// A GapError says that a read can't have the records after its cursor. A read
// never skips them silently. It matches ErrTrimmed or ErrLost.
type GapError struct {
	Shard uint32
	// Next is the offset where the shard's history goes on.
	Next uint64
	// Resume is the oldest cursor past the gap.
	Resume Cursor
	// Unaccepted marks a loss that no operator has accepted, so the records may yet come back.
	Unaccepted bool
	cause      error
}

func (e *GapError) Error() string {
	return fmt.Sprintf("%v; shard %d goes on at offset %d, after cursor %s", e.cause, e.Shard, e.Next, e.Resume)
}

// Unwrap returns the cause.
func (e *GapError) Unwrap() error { return e.cause }

func refused(cause error) error { return request.Refused(cause) }

// unsent is the error of a write that was never sent, and may have an idempotency key.
func unsent(key string, cause error) error { return request.Unsent(key != "", cause) }

func invalid(format string, args ...any) error { return request.Invalid(format, args...) }
