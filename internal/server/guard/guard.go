// Package guard decides who gets into a node, and how much each may hold open.
//
// Every way in trades its caller's token for a [Pass] once, when a connection or a
// call begins. A token's rights never change, so each request is then checked
// against the pass alone, with no lock and no hash. Revoking the token ends the
// pass's context, and with it whatever the pass let in.
//
// Whatever a caller makes the node hold is charged to its [Account], in connections and
// in bytes: account.go has the sizes, quota.go the rule for when there is no room, and
// gather.go the way in which large answers wait for it.
//
// The guard runs beside the node, not inside it, so a stranger never costs it a
// turn. The node only hands it the map's tokens as they change.
package guard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ErrBehind means that the node may have started from an old disk, or been paused or cut off,
// and so have tokens that have been revoked since.
var ErrBehind = errors.New("this node can't check tokens until it has caught up with the cluster")

// ErrTooFast is the reason when MayMakeToken says no.
var ErrTooFast = errors.New("this admin and those that share its budget have made many tokens lately, and may make one a second")

// A Guard is safe for concurrent use.
type Guard struct {
	// InDoubt reports whether the tokens may be out of date, because the node has been paused
	// or cut off. It is asked for each caller. It must not be replaced once the guard is in use.
	InDoubt func() bool
	// Cluster returns the id of the node's cluster, or 0. The node knows that before it is sure of the tokens.
	Cluster func() uint64
	// Map returns the node's map, or nil. Like InDoubt, it must not be replaced later.
	Map func() *shardmap.Map
	// TimeOfDay is the clock by which tokens expire. Like InDoubt, it must not be replaced later.
	TimeOfDay func() time.Time

	limits Limits
	// connections and bytes are what all tokens share.
	connections, bytes *pool
	hits               [uses]atomic.Uint64
	strangers          *Account
	// anyone is the pass of every caller if the guard is open, and nil otherwise.
	anyone *Pass

	mu       sync.RWMutex // guards the rest
	cluster  uint64       // 0 until the first Update
	tokens   access.Tokens
	passes   map[access.TokenID]*Pass
	accounts map[access.Tenant]*Account
	own      map[string]*Pass // by hash
}

// New returns a guard. An open one gives every right to anyone.
func New(open bool, l Limits) *Guard {
	g := &Guard{limits: l.withDefaults(), own: map[string]*Pass{}}
	g.InDoubt, g.Cluster, g.TimeOfDay = func() bool { return false }, func() uint64 { return 0 }, time.Now
	g.Map = func() *shardmap.Map { return nil }
	g.connections, g.bytes = newPool(g.limits.ofNode().Connections), newPool(g.limits.ofNode().Bytes)
	g.strangers = g.strangerAccount()
	if open {
		g.anyone = newPass(access.All(), g.openAccount())
	}
	return g
}

// Update takes the cluster's tokens, and ends the passes of those that are gone.
func (g *Guard) Update(cluster uint64, tokens access.Tokens) {
	g.mu.Lock()
	defer g.mu.Unlock()
	passes, accounts := make(map[access.TokenID]*Pass, len(tokens.Live)), map[access.Tenant]*Account{}
	for _, token := range tokens.Live {
		tenant := token.Tenant()
		account := cmp.Or(accounts[tenant], g.accounts[tenant])
		if account == nil {
			account = g.tokenAccount()
		}
		pass := g.passes[token.Serial]
		if pass == nil {
			pass = g.passFor(&token, account)
			account.madeToken(time.Now())
		}
		passes[token.Serial], accounts[tenant] = pass, account
	}
	for serial, pass := range g.passes {
		if passes[serial] == nil {
			pass.revoke()
		}
	}
	g.cluster, g.tokens, g.passes, g.accounts = cluster, tokens, passes, accounts
}

func (g *Guard) passFor(token *access.Token, account *Account) *Pass {
	pass := newPass(token.Rights, account)
	pass.Serial, pass.Tenant = token.Serial, token.Tenant()
	pass.endAt(token.ExpiresMs, g.TimeOfDay)
	return pass
}

// MayMakeToken reports whether the tenant of a pass has kept to its pace. Without one, a
// leaked admin of a prefix could move to new tokens faster than they can be revoked.
func (g *Guard) MayMakeToken(p *Pass) bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return time.Until(p.tokensPaidAt) < tokensAtOnce*tokenGap
}

func (a *Account) madeToken(now time.Time) {
	a.tokensPaidAt = now.Add(max(a.tokensPaidAt.Sub(now), 0) + tokenGap)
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
	if g.anyone != nil {
		return g.anyone, nil
	}
	pass, err := g.lookUp(text)
	if err == nil && pass.Revoked() {
		return g.readmit(pass.Serial)
	}
	return pass, err
}

// readmit replaces a pass that was ended by a clock which has since come back.
func (g *Guard) readmit(serial access.TokenID) (*Pass, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	token := g.tokens.Find(serial)
	switch {
	case token == nil || token.HasExpired(g.TimeOfDay().Add(clockJitter).UnixMilli()):
		return nil, access.ErrWrong
	case g.InDoubt():
		return nil, ErrBehind
	case g.passes[serial].Revoked():
		g.passes[serial] = g.passFor(token, g.passes[serial].Account)
	}
	return g.passes[serial], nil
}

// clockJitter keeps TimeOfDay's small steps back from reviving a token that has just expired.
const clockJitter = time.Second

func (g *Guard) lookUp(text string) (*Pass, error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	token, err := g.tokens.Verify(g.cluster, text)
	if err == nil && g.InDoubt() {
		return nil, ErrBehind
	} else if err == nil {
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

// AccountOf returns the account of a tenant, for requests that another node has
// forwarded. A tenant that this node has yet to hear of counts as a stranger.
func (g *Guard) AccountOf(tenant access.Tenant) *Account {
	if g.anyone != nil || tenant == 0 {
		return g.AdmitNode().Account
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	return cmp.Or(g.accounts[tenant], g.strangers)
}

// AdmitNode returns a pass with every right. Withholding any from the holder of a
// node's key would be pointless: it could join and vote. An open guard can't tell a
// node's session from a client's, so it treats them alike.
func (g *Guard) AdmitNode() *Pass {
	if g.anyone != nil {
		return g.anyone
	}
	return newPass(access.All(), g.nodeAccount())
}

// AdmitPeer takes another node's link out of the strangers' account. Links use the
// descriptors that are kept from callers, so no crowd of clients can cut a node off.
func (g *Guard) AdmitPeer(conn *Conn) error { return conn.Claim(g.nodeAccount(), conn.hangUp) }

// Issue returns a token that only this guard knows, for a part of the node itself.
func (g *Guard) Issue(rights access.Rights) string {
	text := rand.Text()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own[string(access.Hash(text))] = newPass(rights, g.tokenAccount())
	return text
}

// Passing reports whether an error of Admit may go away by itself.
func Passing(err error) bool { return errors.Is(err, ErrBehind) || errors.Is(err, access.ErrTooNew) }

// Request fails unless the pass allows a session's request.
func (p *Pass) Request(r *api.Request) error { return operation.Authorize(&p.Rights, r) }

// A Pass is a token's standing with one node.
type Pass struct {
	access.Rights
	*Account
	// Serial is the token's, or 0 for a pass that the node has given itself.
	Serial access.TokenID
	// Tenant is that of its token, or 0 if it has none.
	Tenant access.Tenant

	life   context.Context
	revoke context.CancelFunc
}

func newPass(rights access.Rights, account *Account) *Pass {
	p := &Pass{Rights: rights, Account: account}
	p.life, p.revoke = context.WithCancel(context.Background())
	return p
}

// endAt ends the pass at a time of day in Unix milliseconds, unless that is 0. It looks at
// the clock again each second, since a timer doesn't follow a clock that is set or a machine that sleeps.
func (p *Pass) endAt(unixMs int64, timeOfDay func() time.Time) {
	if unixMs == 0 || p.Revoked() {
		return
	}
	if left := time.UnixMilli(unixMs).Sub(timeOfDay()); left > 0 {
		time.AfterFunc(min(left, time.Second), func() { p.endAt(unixMs, timeOfDay) })
	} else {
		p.revoke()
	}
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
