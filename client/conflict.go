package client

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/giveway"
	"github.com/harborline/tideline/internal/request"
)

// A ConflictError says what a refused write found. It matches ErrConflict or ErrFenced.
type ConflictError struct {
	// Revision is that of the instance or the saved cursor, or 0 if it is absent.
	Revision uint64
	// Incarnation is the instance's live one.
	Incarnation uint64
	// Instance and Cursor are the present value, if the token has the right to read it.
	Instance *Instance
	Cursor   Cursor
	// FencingToken is set alone, with ErrFenced. It is the latest that has been taken.
	FencingToken uint64
	// Seen is how far the shard had got. Callers over gRPC and HTTP name it in their next try.
	Seen  uint64
	cause error
}

func (e *ConflictError) Error() string { return e.cause.Error() }

// Unwrap returns the cause.
func (e *ConflictError) Unwrap() error { return e.cause }

// withConflict returns a result's error, with a ConflictError as its cause if the answer has that code.
func withConflict(r clientcore.Result, code api.Code) error {
	failure, _ := errors.AsType[*clientcore.Error](r.Err)
	if failure == nil || r.Response.GetCode() != code {
		return r.Err
	}
	found := request.ConflictIn(r.Response)
	conflict := &ConflictError{
		Revision: found.Revision, Incarnation: found.Incarnation, Cursor: Cursor(found.Value),
		FencingToken: found.FencingToken, Seen: found.Seen, cause: failure.Cause,
	}
	if found.Instance != nil {
		conflict.Instance = new(instanceOf(found.Instance))
	}
	return &clientcore.Error{Outcome: failure.Outcome, Cause: conflict, Detail: failure.Detail}
}

// replace is write for one that replaces or destroys, for which a gateway's caller may have said what it had seen.
func (c *Client) replace(ctx context.Context, w *api.Write, called, deadline time.Duration) clientcore.Result {
	c.origin.Relay(w)
	key, contends := giveway.KeyOf(w), needsWay(w)
	if contends {
		c.noteAttempt(key)
	}
	r := c.write(ctx, w, called, deadline)
	if contends && r.Response.GetCode() != api.Code_CONFLICT {
		c.endContest(key)
	}
	if c.origin.Relays() {
		r.Err = withSeenAdvice(r)
	}
	return r
}

// withSeenAdvice returns a relayed write's error, which for a conflict says how to try again.
func withSeenAdvice(r clientcore.Result) error {
	request.AddSeenAdvice(r)
	return withConflict(r, api.Code_CONFLICT)
}

// replaceAck is ack for a write to an instance or a saved cursor. present says that it leaves one there.
func (c *Client) replaceAck(r clientcore.Result, present bool) (Ack, error) {
	r.Err = withConflict(r, api.Code_CONFLICT)
	ack, err := c.ack(r, 1)
	if err == nil && present {
		ack.Revision = ack.Offset + 1
	}
	return ack, err
}
