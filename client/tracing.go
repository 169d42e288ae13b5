package client

import (
	"context"
	"maps"
)

// Tracing carries a trace from an append or a timer to the handler of its event, in headers such as traceparent.
// examples/go/tracing fills it in for OpenTelemetry. Either function may be nil, and both are called concurrently.
type Tracing struct {
	// Inject adds the headers for a call's context to an empty map. The call's own headers take precedence.
	//
	// An append with an IdempotencyKey gets none, since a repeat with other headers would be refused with
	// ErrKeyReused. Keep its trace with the key, and give that in AppendOptions.Headers.
	Inject func(ctx context.Context, headers map[string]string)
	// Around stands between Consume and its handler. It must call handle once, with ctx or
	// a context derived from it, and return its error.
	Around func(ctx context.Context, e Event, handle func(context.Context, Event) error) error
}

// headers returns a call's own headers together with those of its trace.
func (t Tracing) headers(ctx context.Context, own map[string]string) map[string]string {
	if t.Inject == nil {
		return own
	}
	all := map[string]string{}
	t.Inject(ctx, all)
	maps.Copy(all, own)
	return all
}

func (t Tracing) wrap(handle func(context.Context, Event) error) func(context.Context, Event) error {
	if t.Around == nil {
		return handle
	}
	return func(ctx context.Context, e Event) error { return t.Around(ctx, e, handle) }
}
