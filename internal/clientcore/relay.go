package clientcore

import (
	"context"

	"github.com/harborline/tideline/api"
)

type seenKey struct{}

// WithSeen is for a gateway, which can't tell a late call from a new one. Unless seen is nil,
// a write under the result says how far the gateway's caller had seen the shard, and not its own client.
func WithSeen(ctx context.Context, seen *uint64) context.Context {
	if seen == nil && ctx.Value(seenKey{}) == nil {
		return ctx
	}
	return context.WithValue(ctx, seenKey{}, seen)
}

// Relay gives w the bound of WithSeen, if ctx has one, and returns it. Only the caller can raise
// that bound, so such a write ends with ErrConflict where one that is Replacing would start again.
func Relay(ctx context.Context, w *api.Write) *api.Write {
	if seen, _ := ctx.Value(seenKey{}).(*uint64); seen != nil {
		w.MaxRevision, w.Relayed = new(*seen), true
	}
	return w
}
