package guard

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

// The callers of xDS are stock programs, which know nothing of Tideline. This file has what they need besides the usual checks.

const (
	// xdsTokenKey is the item of the bootstrap file's node.metadata that has the token. gRPC's resolvers can't put one in a header.
	xdsTokenKey = "tideline_token"
	// These have room for the most names, and for the list of its extensions that Envoy sends.
	maxXDSRequestBytes, maxXDSRequestFields = 512 << 10, 8192
	// hangUpAfter lets a call's error leave before its connection is closed.
	hangUpAfter = 500 * time.Millisecond
)

var errLargeXDSRequest = status.Errorf(codes.InvalidArgument, "a request of xDS may have %d bytes and %d fields", maxXDSRequestBytes, maxXDSRequestFields)

// admitByFirstRequest reads a stranger's first request, and gives the call the pass of the token in it.
func (g *Guard) admitByFirstRequest(s *checkedStream) (*calls.XDSRequest, error) {
	first := new(calls.XDSRequest)
	if err := s.receive(first); err != nil {
		return nil, err
	}
	token := first.GetNode().GetMetadata().GetFields()[xdsTokenKey].GetStringValue()
	if token == "" {
		return nil, status.Errorf(codes.Unauthenticated, `a token is needed, as %q in the bootstrap file's node.metadata, or in the header "Authorization: Bearer TOKEN"`, xdsTokenKey)
	}
	pass, err := g.Enter(s.call.conn, "Bearer "+token, false)
	if err != nil {
		return nil, err
	}
	s.call.pass = pass
	return first, nil
}

// sendElsewhere closes the connection of a call of xDS that this node can't serve. Its caller would
// otherwise call again on the same one, for as long as the node is cut off from the others.
func (c *call) sendElsewhere(conn *Conn, err error) {
	if c.kind == calls.XDS && status.Code(err) == codes.Unavailable {
		time.AfterFunc(hangUpAfter, conn.hangUp)
	}
}

func (c codec) unmarshalXDS(data mem.BufferSlice, request *calls.XDSRequest) error {
	if data.Len() > maxXDSRequestBytes || api.CheckFields(data.Materialize(), request, maxXDSRequestFields) != nil {
		request.ProtoReflect().SetUnknown(undecodedMark)
		return nil
	}
	return c.CodecV2.Unmarshal(data, request)
}

// NewWatchReservation returns an empty hold among the Watches of a call's token. Its eviction ends the call.
func NewWatchReservation(ctx context.Context) *Reservation {
	c := callOf(ctx)
	return c.pass.NewReservation(Watches, c.evict)
}
