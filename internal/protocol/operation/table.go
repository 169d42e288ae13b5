package operation

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// table has every request that a shard serves. Of tries the rows in order, so the most frequent come first.
var table = append([]*Operation{
	{Name: "append", Is: write(func(w *api.Write) bool { return len(w.Events) > 0 }),
		About: "stream", Right: access.Write, Priority: Appends, Takes: Key | Fence},
	{Name: "renew", Is: func(r *api.Request) bool { return r.Renew != nil },
		About: "service", Right: access.Write, Priority: Renewals},
	{Name: "offer", Is: func(r *api.Request) bool { return r.Offer != nil },
		About: "stream", Right: access.Write, Priority: Appends, Check: checkOffer},

	{Name: "read a stream", Is: scan(api.Filter_STREAM), About: "stream", Right: access.Read, Priority: Reads},
	{Name: "read a shard", Is: scan(api.Filter_SHARD), About: WholeShard, Right: access.Read, Priority: Reads},
	{Name: "watch a stream", Is: watch(api.Filter_STREAM), About: "stream", Right: access.Read, Priority: Subscriptions},
	{Name: "watch streams", Is: watch(api.Filter_STREAMS), About: Prefix, Right: access.Read, Priority: Subscriptions},
	{Name: "watch a service", Is: watch(api.Filter_SERVICE), About: "service", Right: access.Read, Priority: Subscriptions},
	{Name: "watch a prefix", Is: watch(api.Filter_PREFIX), About: Prefix, Right: access.Read, Priority: Subscriptions},
	{Name: "watch a shard", Is: watch(api.Filter_SHARD), About: WholeShard, Right: access.Read, Priority: Subscriptions},

	{Name: "list streams", Is: Query(api.OpListStreams), About: Prefix, Right: access.Read, Priority: Reads, Cost: Walk},
	{Name: "find a stream's head", Is: Query(api.OpStreamHead), About: "stream", Right: access.Read, Priority: Reads},
	{Name: "list unsure trims", Is: Query(api.OpUnsureTrims), About: WholeShard, Right: access.Read, Priority: Reads, Cost: Walk},
	{Name: "list unsure changes", Is: Query(api.OpUnsureChanges), About: WholeShard, Right: access.Read, Priority: Reads, Cost: Walk},
	{Name: "list removed events", Is: Query(api.OpRemoved), About: WholeShard, Right: access.Read, Priority: Reads, Cost: Walk},
	{Name: "restore a trim", Is: Command(api.OpInheritTrim), Machine: streams.Definition,
		About: "stream", Right: access.Admin, Priority: Changes, Restores: true},
	{Name: "trim a stream", Is: Command(api.OpTrimStream), Machine: streams.Definition,
		About: "stream", Right: access.Admin, Priority: Changes, Check: streams.CheckTrim},
	{Name: "delete a stream", Is: Command(api.OpDeleteStream), Machine: streams.Definition,
		About: "stream", Right: access.Admin, Priority: Changes, Unrevised: true},

	{Name: "register", Is: write(func(w *api.Write) bool { return w.Register != nil }), Machine: registry.Definition,
		About: "service", Right: access.Write, Priority: Changes, Takes: Key | Replaces, Check: registry.CheckChange},
	{Name: "drain an instance", Is: write(func(w *api.Write) bool { return w.Update != nil && w.Update.Drained != nil }), Machine: registry.Definition,
		About: "service", Right: access.Write, Priority: Changes, Takes: Revision, Check: registry.CheckChange},
	{Name: "update", Is: write(func(w *api.Write) bool { return w.Update != nil && w.Update.Drained == nil }), Machine: registry.Definition,
		About: "service", Right: access.Write, Priority: Changes, Takes: Revision, Check: registry.CheckChange},
	{Name: "deregister", Is: write(func(w *api.Write) bool { return w.Deregister != nil }), Machine: registry.Definition,
		About: "service", Right: access.Write, Priority: Changes, Check: registry.CheckChange},
	{Name: "discover a service", Is: lookup(api.Filter_SERVICE), Machine: registry.Definition, About: "service", Right: access.Read, Priority: Reads},
	{Name: "discover a prefix", Is: lookup(api.Filter_PREFIX), Machine: registry.Definition, About: Prefix, Right: access.Read, Priority: Reads},

	{Name: "put an empty value", Is: write(func(w *api.Write) bool { return w.Cursor != nil && w.EmptyValue }), Machine: cursors.Definition,
		About: "key", Right: access.Write, Priority: Changes, Takes: Revision | Fence, Restores: true, Check: cursors.CheckSave},
	{Name: "save a cursor", Is: write(func(w *api.Write) bool { return w.Cursor != nil }), Machine: cursors.Definition,
		About: "cursor", Right: access.Write, Priority: Changes, Takes: Revision | Fence, Restores: true, Check: cursors.CheckSave},
	{Name: "load a cursor", Is: lookup(api.Filter_CURSOR), Machine: cursors.Definition, About: "cursor", Right: access.Read, Priority: Reads},
	{Name: "list values", Is: lookup(api.Filter_STATE_PREFIX), Machine: cursors.Definition, About: Prefix, Right: access.Read, Priority: Reads},
	{Name: "watch values", Is: WatchState(cursors.Definition, api.Filter_STATE_PREFIX), About: Prefix, Right: access.Read, Priority: Subscriptions},
	{Name: "list cursors", Is: lookup(api.Filter_CURSORS), Machine: cursors.Definition, About: WholeShard, Right: access.Read, Priority: Reads},

	{Name: "change a fence", Is: write(func(w *api.Write) bool { return w.FenceChange != nil }), Machine: fences.Definition,
		About: "stream or cursor", Right: access.Write, Priority: Changes, Takes: Fence, Unrevised: true, Restores: true, Check: fences.CheckChange},
	{Name: "list fences", Is: lookup(api.Filter_FENCES), Machine: fences.Definition, About: Prefix, Right: access.Read, Priority: Reads, Cost: Walk},

	{Name: "begin a backup's cut", Is: Query(api.OpBeginCut), About: WholeShard, Right: access.Admin, Priority: Reads},
	{Name: "end a backup's cut", Is: Query(api.OpEndCut), About: WholeShard, Right: access.Admin, Priority: Reads},
	{Name: "read a backup's cut", Is: Query(api.OpReadCut), About: WholeShard, Right: access.Admin, Priority: Reads, Cost: Walk},
}, slices.Concat(groupRows, timerRows)...)
