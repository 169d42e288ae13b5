package clientcore

import "context"

type perRequestKey struct{}

// WithTimeoutPerRequest has a client's timeout bound each request of a call under the result, and not the whole call.
// It is for the commands, whose --timeout says so: some make thousands of requests in turn.
func WithTimeoutPerRequest(ctx context.Context) context.Context {
	return context.WithValue(ctx, perRequestKey{}, true)
}

// HasTimeoutPerRequest reports whether ctx is from WithTimeoutPerRequest.
func HasTimeoutPerRequest(ctx context.Context) bool { return ctx.Value(perRequestKey{}) != nil }
