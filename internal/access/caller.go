package access

import "context"

// A Caller is the token that a node's gateway works for. Limits are charged to its
// family, and idempotency keys belong to its serial.
type Caller struct{ Serial, Family uint64 }

type callerKey struct{}

// WithCaller marks a context as serving a caller. A node's gateway writes with the
// node's own rights, and this has those writes count as the caller's.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// CallerOf returns what WithCaller was given, or the zero Caller.
func CallerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}
