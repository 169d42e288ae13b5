package access

import "context"

type callerKey struct{}

// WithCaller marks a context as serving the token with this serial. A node's gateway
// writes with the node's own rights, and this has those writes charged to its caller.
func WithCaller(ctx context.Context, serial uint64) context.Context {
	return context.WithValue(ctx, callerKey{}, serial)
}

// Caller returns the serial that WithCaller was given, or 0.
func Caller(ctx context.Context) uint64 {
	serial, _ := ctx.Value(callerKey{}).(uint64)
	return serial
}
