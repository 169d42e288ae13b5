package gateway

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

// This file is REVISIONS in tideline.proto. A node can't tell a call that its caller has given up from a
// new one, so a late write could undo that caller's next. A write that names nothing is therefore taken to
// have seen nothing: it may take a free name, and is otherwise refused with what to send.

// A replacement is what a call says about what it replaces or deletes.
type replacement struct {
	seen *uint64
	// stated is set if it has another condition, or force.
	stated bool
	// keyed is set if it has an idempotency key, which keeps a refusal.
	keyed bool
	// byIncarnation is set for a registration, which may name one. A value may name a revision.
	byIncarnation bool
}

func (r replacement) isBare() bool { return r.seen == nil && !r.stated }

func (r replacement) origin() request.Origin {
	return request.Origin{Seen: r.seen, Unstated: r.isBare()}
}

// explain returns the error of the call's write, which for a bare call's conflict says what to send.
func (r replacement) explain(err error) error {
	found, _ := errors.AsType[*client.ConflictError](err)
	if found == nil || !r.isBare() || !errors.Is(err, client.ErrConflict) {
		return err
	}
	remedy := fmt.Sprintf("seen=%d", found.Seen)
	if r.byIncarnation && found.Incarnation != 0 {
		remedy = fmt.Sprintf("replaces=%d or %s", found.Incarnation, remedy)
	} else if found.Incarnation == 0 && found.Revision != 0 {
		remedy = fmt.Sprintf("revision=%d or %s", found.Revision, remedy)
	}
	if r.keyed {
		remedy = "a new idempotency key and " + remedy
	}
	return mustName(remedy, found)
}

// mustName refuses a call that names nothing. found may be nil.
func mustName(remedy string, found *client.ConflictError) error {
	s := status.Newf(codes.FailedPrecondition, "the name is or was in use, and this call doesn't say what it replaces or deletes: call again with %s."+
		" Or give force=true, with which a call that arrives late can undo your later writes", remedy)
	if found != nil {
		s = withConflict(s, found)
	}
	return s.Err()
}

// replace is write for work that replaces or deletes.
func (g *Gateway) replace(ctx context.Context, r replacement, work func(context.Context, *client.Client) (client.Ack, error)) (*api.WriteResponse, error) {
	return callFor(ctx, g, r.origin(), func(ctx context.Context, c *client.Client) (*api.WriteResponse, error) {
		ack, err := work(ctx, c)
		if err != nil {
			return nil, r.explain(err)
		}
		return fromAck(ack), nil
	})
}
