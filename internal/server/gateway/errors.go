package gateway

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/feed"
	"github.com/harborline/tideline/internal/server/calls"
)

// errorCodes is searched in order. Unknown outcomes come first, because they have a
// cause too, and no cause may make one look like a refusal. Nor may a refusal use
// a code that gRPC gives to a broken call, which is why a timeout is Aborted.
var errorCodes = []struct {
	err  error
	code codes.Code
}{
	{client.ErrKeysFull, codes.Unavailable},
	{client.ErrOutcomeUnknown, codes.Unknown},
	{client.ErrKeyReused, codes.InvalidArgument},
	{client.ErrInvalid, codes.InvalidArgument},
	{client.ErrBadCursor, codes.InvalidArgument},
	{feed.ErrNoSource, codes.InvalidArgument},
	{client.ErrConflict, codes.FailedPrecondition},
	{client.ErrFenced, codes.FailedPrecondition},
	{client.ErrNoLease, codes.NotFound},
	{client.ErrNoGroup, codes.NotFound},
	{client.ErrNoValue, codes.NotFound},
	{client.ErrNoTimer, codes.NotFound},
	{client.ErrReplaced, codes.AlreadyExists},
	{client.ErrFull, codes.ResourceExhausted},
	{client.ErrStateFull, codes.ResourceExhausted},
	// The guard has checked the rights, so another node has heard first that the token is revoked.
	{client.ErrDenied, codes.Unauthenticated},
	{client.ErrTrimmed, codes.OutOfRange},
	{client.ErrRefused, codes.Aborted},
	{client.ErrLost, codes.DataLoss},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
	{context.Canceled, codes.Canceled},
}

// toStatus gives err the code that tideline.proto promises, unless it has one.
func toStatus(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	s := statusOf(err)
	if gap, ok := errors.AsType[*client.GapError](err); ok {
		return &calls.GapError{Status: s, Resume: string(gap.Resume)}
	}
	return s.Err()
}

func statusOf(err error) *status.Status {
	lacksRoom := errors.Is(err, client.ErrStateFull) || errors.Is(err, clientcore.ErrStalled)
	if lacksRoom && errors.Is(err, client.ErrOutcomeUnknown) {
		return status.New(codes.Unavailable, err.Error()) // Another call with its key may find room.
	}
	if failure, ok := errors.AsType[*clientcore.Error](err); ok && failure.Detail == api.TooManyWatches {
		return status.New(codes.ResourceExhausted, failure.Detail)
	} else if ok && failure.Detail == api.NotAReaderOfTheGroup && !errors.Is(err, client.ErrOutcomeUnknown) {
		return status.New(codes.PermissionDenied, failure.Detail)
	}
	for _, c := range errorCodes {
		if errors.Is(err, c.err) {
			return withConflict(status.New(c.code, err.Error()), err)
		}
	}
	if own, ok := err.(badRequest); ok {
		return status.New(codes.InvalidArgument, string(own))
	}
	return status.New(codes.Unavailable, err.Error())
}

// withConflict adds to a status's details what the refused write found, if err says.
func withConflict(s *status.Status, err error) *status.Status {
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		if detailed, err := s.WithDetails(fromConflict(conflict)); err == nil {
			return detailed
		}
	}
	return s
}

// A badRequest is one that the gateway can't turn into a call of the client.
type badRequest string

func (b badRequest) Error() string { return string(b) }
