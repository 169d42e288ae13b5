package client

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// PlumbingOf is for package operator and the commands, which build on what this returns. It may change in any release.
func PlumbingOf(c *Client) plumbing { return plumbing{c} }

// plumbing lends some of a client's inner calls to package operator, whose interface of that name describes them.
type plumbing struct{ c *Client }

func (p plumbing) Begin(ctx context.Context) (time.Duration, error) { return p.c.begin(ctx) }

func (p plumbing) Deadline(ctx context.Context) time.Duration { return p.c.deadline(ctx) }

func (p plumbing) Now() time.Duration { return p.c.now() }

func (p plumbing) Until(ctx context.Context, deadline time.Duration) (context.Context, context.CancelFunc) {
	return p.c.until(ctx, deadline)
}

func (p plumbing) Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return p.c.bound(ctx)
}

func (p plumbing) Pause(ctx context.Context) bool { return pause(ctx) }

// AwaitNotices returns once no notice between two histories is on its way, or ctx has ended.
// Close drops them, so a program that ends at once would leave superseded nodes running.
func (p plumbing) AwaitNotices(ctx context.Context) {
	for p.carriesNotices() && pause(ctx) {
	}
}

func (p plumbing) carriesNotices() bool {
	p.c.mu.Lock()
	defer p.c.mu.Unlock()
	return p.c.session.CarriesNotices()
}

func (p plumbing) Nodes() []string { return p.c.nodes() }

func (p plumbing) Seeds() []string { return p.c.config.Addrs }

func (p plumbing) NodesAndSeeds() []string { return p.c.nodesAndSeeds() }

func (p plumbing) Members() (addrs []string, mapVersion uint64) {
	p.c.mu.Lock()
	defer p.c.mu.Unlock()
	return p.c.session.Nodes(), p.c.session.NodesVersion()
}

func (p plumbing) LearnMembers(ctx context.Context, deadline time.Duration) {
	_, _ = p.c.survey(ctx, deadline, membersOf) // Only the routes that it brings count.
}

func (p plumbing) StatusWithJoinLists(ctx context.Context) (Status, error) {
	return p.c.statusWith(ctx, func(n *api.NodeStatus) []string { return append(membersOf(n), n.Join...) })
}

func (p plumbing) Ask(ctx context.Context, deadline time.Duration, addrs []string, a *api.Admin) ([]clientcore.Result, error) {
	return p.c.ask(ctx, deadline, addrs, a)
}

func (p plumbing) AskOne(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) clientcore.Result {
	return p.c.askOne(ctx, deadline, addr, a)
}

func (p plumbing) AskUntil(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) clientcore.Result {
	return p.c.await(ctx, func(done func(clientcore.Result)) clientcore.Op { return p.c.session.Admin(addr, a, deadline, done) })
}

func (p plumbing) LookUp(ctx context.Context, shard uint32, lookup *api.Lookup) clientcore.Result {
	return p.c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return p.c.session.Lookup(shard, lookup, deadline, done)
	})
}

func (p plumbing) LookUpIn(ctx context.Context, shard uint32, operation, name string, args []byte) clientcore.Result {
	return p.c.lookUpIn(ctx, shard, operation, name, args)
}

func (p plumbing) QueryShard(ctx context.Context, shard uint32, operation, name string, args []byte) ([]byte, error) {
	return p.c.queryShard(ctx, shard, operation, name, args)
}

func (p plumbing) CommandShard(ctx context.Context, shard uint32, operation, name string, args []byte) error {
	return p.c.commandShard(ctx, shard, operation, name, args)
}

func (p plumbing) CommandStream(ctx context.Context, stream string, command *api.Command) (Ack, error) {
	return p.c.changeStream(ctx, stream, "", func(uint64) *api.Write { return &api.Write{Command: command} })
}

func (p plumbing) AskEveryShard(ctx context.Context, lookup *api.Lookup) ([]*api.Response, error) {
	return p.c.askEveryShard(ctx, lookup)
}

func (p plumbing) EachShard(ctx context.Context, ask func(context.Context, uint32) (any, error)) ([]any, error) {
	return eachShardUnbounded(ctx, p.c, ask)
}

func (p plumbing) LogCursor(shard uint32, history, next uint64) Cursor {
	return p.c.logCursor(shard, history, next)
}
