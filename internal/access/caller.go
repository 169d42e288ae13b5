package access

import "context"

type callerKey struct{}

// WithCaller marks a context as serving a token of this family. A node's gateway
// writes with the node's own rights, and this has those writes charged to its caller.
func WithCaller(ctx context.Context, family uint64) context.Context {
	return context.WithValue(ctx, callerKey{}, family)
}

// Caller returns the family that WithCaller was given, or 0.
func Caller(ctx context.Context) uint64 {
	family, _ := ctx.Value(callerKey{}).(uint64)
	return family
}
