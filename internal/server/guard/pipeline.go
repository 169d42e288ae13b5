package guard

import (
	"context"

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
	if err := s.receive(request); err != nil {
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
