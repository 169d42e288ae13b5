package client

import "context"

type mendingKey struct{}

// mending marks a call that puts state right after a loss. Its look-ups are answered from state in doubt too.
func mending(ctx context.Context) context.Context { return context.WithValue(ctx, mendingKey{}, true) }

func isMending(ctx context.Context) bool { return ctx.Value(mendingKey{}) != nil }
