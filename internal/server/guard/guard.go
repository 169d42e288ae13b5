// Package guard decides who gets into a node, and how much each may hold open.
//
// Every way in trades its caller's token for a [Pass] once, when a connection or a
// call begins. A token's rights never change, so each request is then checked
// against the pass alone, with no lock and no hash. Revoking the token ends the
// pass's context, and with it whatever the pass let in.
//
// The guard runs beside the node, not inside it, so a stranger never costs it a
// turn. The node only hands it the map's tokens as they change.
package guard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync"

	"github.com/harborline/tideline/internal/access"
)

// ErrBehind means that the node may have started from an old disk, with tokens
// that have been revoked since.
var ErrBehind = errors.New("this node can't check tokens until it has caught up with the cluster")

// Limits bound what one token holds open on one node. Zero fields take defaults.
type Limits struct {
	// Connections counts sessions, relays and unary calls in flight.
	Connections int
	// Streams counts watches and backups over gRPC and HTTP.
	Streams int
	// Subscriptions counts those of all its sessions. A prefix watch has one for each shard.
	Subscriptions int
}

// DefaultLimits leave room for one token to be shared by a few thousand machines.
var DefaultLimits = Limits{Connections: 8192, Streams: 1024, Subscriptions: 1 << 18}

// MaxPartialBytes bounds the frames that one token's sessions have begun and not finished.
const MaxPartialBytes = 256 << 20

// A Guard is safe for concurrent use.
type Guard struct {
	open   bool
	limits Limits

	mu      sync.RWMutex // guards the rest
	cluster uint64       // 0 until the first Update
	tokens  access.Tokens
	passes  map[uint64]*Pass // by serial
	own     map[string]*Pass // by hash
}

// New returns a guard. An open one gives every right to anyone.
func New(open bool, l Limits) *Guard {
	l.Connections = cmp.Or(l.Connections, DefaultLimits.Connections)
	l.Streams = cmp.Or(l.Streams, DefaultLimits.Streams)
	l.Subscriptions = cmp.Or(l.Subscriptions, DefaultLimits.Subscriptions)
	return &Guard{open: open, limits: l, own: map[string]*Pass{}}
}

// Limits returns the limits in force.
func (g *Guard) Limits() Limits { return g.limits }

// Update takes the cluster's tokens, and ends the passes of those that are gone.
func (g *Guard) Update(cluster uint64, tokens access.Tokens) {
	g.mu.Lock()
	defer g.mu.Unlock()
	passes := make(map[uint64]*Pass, len(tokens.Live))
	for _, token := range tokens.Live {
		if passes[token.Serial] = g.passes[token.Serial]; passes[token.Serial] == nil {
			passes[token.Serial] = g.newPass(token.Rights)
			passes[token.Serial].Serial = token.Serial
		}
	}
	for serial, pass := range g.passes {
		if passes[serial] == nil {
			pass.revoke()
		}
	}
	g.cluster, g.tokens, g.passes = cluster, tokens, passes
}

// Tokens returns what Update was last given.
func (g *Guard) Tokens() (access.Tokens, error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.cluster == 0 {
		return access.Tokens{}, ErrBehind
	}
	return g.tokens, nil
}

// Admit returns the pass that all holders of a token share.
func (g *Guard) Admit(text string) (*Pass, error) {
	if g.open {
		return g.AdmitNode(), nil
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	token, err := g.tokens.Verify(g.cluster, text)
	if err == nil {
		return g.passes[token.Serial], nil
	}
	if pass := g.own[string(access.Hash(text))]; pass != nil {
		return pass, nil
	}
	if g.cluster == 0 && text != "" {
		return nil, ErrBehind
	}
	return nil, err
}

// AdmitNode returns a pass with every right. Withholding
// any from the holder of a node's key would be pointless: it could join and vote.
func (g *Guard) AdmitNode() *Pass {
	p := g.newPass(access.All())
	if !g.open {
		// A gateway watches for all its callers, each of which has its own limit. One
		// more here would let a few of them shut out the rest.
		p.Subscriptions.limit = math.MaxInt64
	}
	return p
}

// Issue returns a token that only this guard knows, for a part of the node itself.
func (g *Guard) Issue(rights access.Rights) string {
	text := rand.Text()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own[string(access.Hash(text))] = g.newPass(rights)
	return text
}

// Passing reports whether an error of Admit may go away by itself.
func Passing(err error) bool { return errors.Is(err, ErrBehind) || errors.Is(err, access.ErrTooNew) }

// A Pass is a token's standing with one node.
type Pass struct {
	access.Rights
	// Serial is the token's, or 0 for a pass that the node has given itself.
	Serial uint64

	Connections, Streams, Subscriptions, PartialBytes Quota

	life   context.Context
	revoke context.CancelFunc
}

func (g *Guard) newPass(rights access.Rights) *Pass {
	p := &Pass{Rights: rights}
	p.life, p.revoke = context.WithCancel(context.Background())
	p.Connections.limit, p.Streams.limit = int64(g.limits.Connections), int64(g.limits.Streams)
	p.Subscriptions.limit, p.PartialBytes.limit = int64(g.limits.Subscriptions), MaxPartialBytes
	return p
}

// Revoked is true from before the node tells anyone that the token is gone.
func (p *Pass) Revoked() bool { return p.life.Err() != nil }

// Begin is context.WithCancel, for work that must also end if the token is revoked.
func (p *Pass) Begin(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.life, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
