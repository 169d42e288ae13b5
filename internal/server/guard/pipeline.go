package guard

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// A pipelineStream checks the rights of each message on a call that carries many. The
// handler charges the requests in them, through InFlight.
type pipelineStream struct{ *checkedStream }

func newPipelineStream(s *checkedStream) pipelineStream {
	s.call.arrived()
	return pipelineStream{s}
}

func (s pipelineStream) RecvMsg(request any) error {
	if s.first != nil {
		proto.Merge(request.(proto.Message), s.first)
		s.first = nil
	} else if err := s.receive(request); err != nil {
		return err
	}
	return s.call.pass.Allow(s.call.kind, request)
}

// InFlight charges the caller of one gRPC call for the many appends in it. Those can
// outlast the call, so each is given back by itself.
type InFlight struct{ hold *Reservation }

// NewInFlight takes the context of the call.
func NewInFlight(ctx context.Context) InFlight {
	c := callOf(ctx)
	return InFlight{c.pass.newRequestReservation(new(api.AppendRequest), c.evict)}
}

// Take charges a request's bytes, or returns an error with a gRPC code.
func (f InFlight) Take(bytes int) error {
	if !f.hold.Take(bytes) {
		return errTooManyBytes
	}
	return nil
}

// Give gives back what was taken.
func (f InFlight) Give(bytes int) { f.hold.Give(bytes) }

// Unsent charges the caller of one call for the outcomes or events that it has yet to be sent. It is not safe for concurrent use.
type Unsent struct {
	hold *Reservation
	// charged is bytes, rounded down to a multiple of freeBytes, so that few changes take the lock that all callers share.
	bytes, charged int
}

// NewUnsent takes the context of the call, with which the charge ends.
func NewUnsent(ctx context.Context) *Unsent {
	c := callOf(ctx)
	u := &Unsent{hold: c.pass.NewReservation(c.answersUse(), c.evict)}
	context.AfterFunc(ctx, u.hold.Close)
	return u
}

// Take charges so many bytes, or returns an error with a gRPC code.
func (u *Unsent) Take(bytes int) error {
	due := (u.bytes + bytes) / freeBytes * freeBytes
	if due != u.charged && !u.hold.Resize(due) {
		return errTooManyAnswers
	}
	u.bytes, u.charged = u.bytes+bytes, due
	return nil
}

// Give gives back what was taken.
func (u *Unsent) Give(bytes int) { _ = u.Take(-bytes) } // It fails only once the call has ended.
