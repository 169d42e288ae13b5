package operator

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// plumbing is what a client lends of its inner calls. See client.PlumbingOf.
type plumbing interface {
	// Deadlines are on the client's own clock.
	Begin(ctx context.Context) (time.Duration, error)
	Deadline(ctx context.Context) time.Duration
	Now() time.Duration
	Until(ctx context.Context, deadline time.Duration) (context.Context, context.CancelFunc)
	Bound(ctx context.Context) (context.Context, context.CancelFunc)
	Pause(ctx context.Context) bool

	// These say which nodes there are.
	Nodes() []string
	Seeds() []string
	NodesAndSeeds() []string
	Members() (addrs []string, mapVersion uint64)
	LearnMembers(ctx context.Context, deadline time.Duration)
	StatusWithJoinLists(ctx context.Context) (client.Status, error)

	// These ask particular nodes. All but AskUntil give each at most clientcore.AdminTimeout.
	Ask(ctx context.Context, deadline time.Duration, addrs []string, a *api.Admin) ([]clientcore.Result, error)
	AskOne(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) clientcore.Result
	AskUntil(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) clientcore.Result

	// These ask shards.
	LookUp(ctx context.Context, shard uint32, lookup *api.Lookup) clientcore.Result
	LookUpIn(ctx context.Context, shard uint32, operation, name string, args []byte) clientcore.Result
	QueryShard(ctx context.Context, shard uint32, operation, name string, args []byte) ([]byte, error)
	CommandShard(ctx context.Context, shard uint32, operation, name string, args []byte) error
	CommandStream(ctx context.Context, stream string, command *api.Command) (client.Ack, error)
	AskEveryShard(ctx context.Context, lookup *api.Lookup) ([]*api.Response, error)
	EachShard(ctx context.Context, ask func(context.Context, uint32) (any, error)) ([]any, error)
	LogCursor(shard uint32, history, next uint64) client.Cursor
}
