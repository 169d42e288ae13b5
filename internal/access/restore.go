package access

import "context"

type restoreKey struct{}

// ForRestore marks the values and fences that a client writes under the context as a restore's. See api.Write.Restoring.
func ForRestore(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreKey{}, true)
}

// IsForRestore reports whether the context comes from ForRestore.
func IsForRestore(ctx context.Context) bool { return ctx.Value(restoreKey{}) != nil }
