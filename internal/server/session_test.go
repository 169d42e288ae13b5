package server

import (
	"context"
	"testing"

	"github.com/harborline/tideline/api"
)

func TestASessionThatIsNotReadIsPausedAndThenEnded(t *testing.T) {
	ctx, end := context.WithCancelCause(t.Context())
	s := &session{end: end, ready: make(chan struct{}, 1)}
	megabyte := &api.Response{Cursor: make([]byte, 1<<20)}
	for !s.Congested() {
		s.Send(megabyte)
	}
	if ctx.Err() != nil {
		t.Fatal("the session ended when it should only have paused")
	}
	for range 2 * abandonBytes >> 20 {
		s.Send(megabyte)
	}
	if context.Cause(ctx) != errNotReading || len(s.outbox) > abandonBytes>>20+1 {
		t.Errorf("the session holds %d MiB, and ended with %v", len(s.outbox), context.Cause(ctx))
	}
}
