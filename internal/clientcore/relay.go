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

// nothingSeen is the bound of WithNothingSeen, which is known by its address.
var nothingSeen uint64

// WithNothingSeen is WithSeen for a caller that has named nothing. It may still take a free name.
func WithNothingSeen(ctx context.Context) context.Context { return WithSeen(ctx, &nothingSeen) }

// Relay gives w the bound of WithSeen, if ctx has one, and returns it. Only the caller can raise
// that bound, so such a write ends with ErrConflict where one that is Replacing would start again.
func Relay(ctx context.Context, w *api.Write) *api.Write {
	if seen, _ := ctx.Value(seenKey{}).(*uint64); seen != nil {
		w.MaxRevision, w.Relayed = new(*seen), true
		w.Unstated = seen == &nothingSeen
	}
	return w
}

type ttlKey struct{}

// WithTTL is for a gateway whose caller counts on a TTL, unless that is 0. A renewal under the result fails with ErrConflict if its lease has another.
func WithTTL(ctx context.Context, ms uint32) context.Context {
	return context.WithValue(ctx, ttlKey{}, ms)
}

// StatedTTL returns that of WithTTL, or 0.
func StatedTTL(ctx context.Context) (ms uint32) {
	ms, _ = ctx.Value(ttlKey{}).(uint32)
	return ms
}

type revisionKey struct{}

// WithRevision is for a gateway whose caller names the revision of its last update in a renewal, unless that is 0.
func WithRevision(ctx context.Context, revision uint64) context.Context {
	if revision == 0 {
		return ctx
	}
	return context.WithValue(ctx, revisionKey{}, revision)
}

// StatedRevision returns that of WithRevision, or 0.
func StatedRevision(ctx context.Context) (revision uint64) {
	revision, _ = ctx.Value(revisionKey{}).(uint64)
	return revision
}
