package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
)

// Rights are a token's. Each field lists prefixes of the names of streams, services
// and saved cursors, and the empty prefix is every name.
type Rights struct {
	// Read is to read, look up and watch. A whole shard takes the empty prefix.
	Read []string
	// Write is to append, register, renew and save cursors.
	Write []string
	// Admin is both, and to create and revoke tokens that reach no further. With the
	// empty prefix it is also the status, metrics, backups and changes of members.
	Admin []string
}

// A Token describes one. Its text is not kept anywhere.
type Token struct {
	Name   string
	Serial uint64
	Rights
}

// CreateToken returns the text of a new token, for Config.Token. The secret in it is
// drawn here, and only its hash is sent. After ErrOutcomeUnknown the name may be
// taken by a token that no one holds: revoke that, unless somebody else may have taken the name.
func (c *Client) CreateToken(ctx context.Context, name string, rights Rights) (text string, err error) {
	token := access.Token{Name: name, Rights: access.Rights(rights)}
	skip := uint64(1)
	err = c.changeTokens(ctx, func(lists []*api.TokenList, _ []string) (*api.Tokens, error) {
		made := func(l *api.TokenList) bool {
			return slices.ContainsFunc(l.Tokens, func(t *api.Token) bool { return bytes.Equal(t.Hash, token.Hash) })
		}
		switch newest := newestList(lists); {
		case !made(newest) && newest.Issued >= uint64(token.Serial):
			// This is the first try, or another token got that serial first.
			if token.Serial != 0 && c.runsCluster(newest) {
				skip = min(16*skip, access.MaxSkip)
			}
			token.Serial = access.TokenID(newest.Issued + skip)
			text = access.Text(c.cluster.ID, token.Serial, rand.Text())
			token.Hash = access.Hash(text)
		case !slices.ContainsFunc(lists, func(l *api.TokenList) bool { return !made(l) }):
			return nil, nil
		}
		return &api.Tokens{Create: token.Wire()}, nil
	})
	if err != nil {
		return "", err
	}
	return text, nil
}

// runsCluster reports whether this client is an admin of the cluster, given the tokens that it may see.
func (c *Client) runsCluster(l *api.TokenList) bool {
	_, own := access.Parse(c.config.Token) // It has none if it shows a node's certificate.
	return own == 0 || slices.ContainsFunc(l.Tokens, func(t *api.Token) bool { return t.Serial == uint64(own) && slices.Contains(t.Admin, "") })
}

// RevokeToken ends a token, and its open watches and connections. It returns once
// every node that answers has stopped taking it, and any other has had two seconds to.
// While a shard's writer and one of its followers can't be reached, even by another node, they
// may go on taking it. The call waits for them, and at its deadline gives ErrOutcomeUnknown.
// A token that revokes itself can ask nothing afterwards, so it gives that if any two nodes don't answer it directly.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	ctx, cancel := c.until(ctx, c.deadline(ctx))
	defer cancel()
	var serial uint64
	var askedAt time.Duration
	var anyAbsent bool
	var reached []uint32
	named := func(t *api.Token) bool { return t.Name == name }
	err := c.changeTokens(ctx, func(lists []*api.TokenList, absent []string) (*api.Tokens, error) {
		anyAbsent = len(absent) > 0
		if serial == 0 {
			tokens := newestList(lists).Tokens
			i := slices.IndexFunc(tokens, named)
			if i < 0 && len(absent) >= len(lists) {
				return nil, invalid("the nodes that answer have no token named %q that this one may revoke, but they may be behind %v, which don't", name, absent)
			}
			if i < 0 {
				return nil, invalid("there is no token named %q that this one may revoke", name)
			}
			serial = tokens[i].Serial
			// The first answers to a revocation still have the token, so they are not worth a wait for silent nodes.
			_ = c.askForTokens(ctx, &api.Tokens{Revoke: serial}, adminInterval)
		}
		for _, l := range lists {
			if l.Issued < serial || slices.ContainsFunc(l.Tokens, func(t *api.Token) bool { return t.Serial == serial }) {
				askedAt = c.now()
				return &api.Tokens{Revoke: serial}, nil
			}
		}
		// The serial may have come from a node that was behind. Or the name has been taken again since, so that token is left alone.
		if len(lists) > 0 && slices.ContainsFunc(newestList(lists).Tokens, named) {
			return nil, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: errors.New("the token has been replaced"), Detail: fmt.Sprintf(
				"an earlier token named %q is revoked, but a newer one of that name is not: repeat this to revoke that too", name)}
		}
		shards := slices.DeleteFunc(c.shardsServedBy(absent), func(shard uint32) bool { return slices.Contains(reached, shard) })
		// A token that has revoked itself can ask nothing more, not even for the latest routes.
		if c.presents(serial) && (len(absent) > 1 || len(shards) > 0) {
			return nil, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: errors.New("the token has revoked itself, and so can't ask further"), Detail: fmt.Sprintf(
				"the nodes that answer have revoked it, but %v don't answer, and may serve it until they hear of that", absent)}
		}
		if len(shards) == 0 {
			return nil, nil
		}
		// Shards that turn up after the first pings have moved, and need no further round if their writers answer at once.
		pingedAt := c.now()
		if err := c.awaitWriters(ctx, shards, serial); err != nil || len(reached) > 0 && c.now()-pingedAt < adminInterval {
			return nil, err
		}
		// A writer may only just have heard, and its follower trusts the last confirmation from before.
		reached, askedAt = append(reached, shards...), c.now()
		return &api.Tokens{Revoke: serial}, nil
	})
	if err != nil || !anyAbsent {
		return err
	}
	// A node that refuses connections gets as long as a silent one. It may be a writer
	// behind a firewall, which takes the token until its last confirmation is a second old.
	select {
	case <-time.After(askedAt + adminTimeout - c.now()):
		return nil
	case <-c.closing:
		return unfinishedChange(ErrClosed)
	case <-ctx.Done():
		return unfinishedChange(ctx.Err())
	}
}

// shardsServedBy returns the shards that these nodes could serve if they were cut off together.
func (c *Client) shardsServedBy(nodes []string) (shards []uint32) {
	among := func(addr string) bool { return slices.Contains(nodes, addr) }
	for shard := range uint32(c.cluster.Shards) {
		_, r := c.Route(shard)
		if len(r) > 0 && among(r[0]) && (len(r) == 1 || slices.ContainsFunc(r[1:], among)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// awaitWriters waits until each shard's writer says that it knows of the token's revocation. Nothing
// less shows that: it may be cut off together with its forwarder, and have yet to notice.
func (c *Client) awaitWriters(ctx context.Context, shards []uint32, serial uint64) error {
	deadline := c.deadline(ctx)
	for {
		results, err := c.awaitAll(ctx, len(shards), func(i int, done func(clientcore.Result)) clientcore.Op {
			return c.session.PingAboutToken(shards[i], serial, deadline, done)
		})
		if err != nil {
			return unfinishedChange(err)
		}
		i := slices.IndexFunc(results, func(r clientcore.Result) bool { return r.Err != nil || !r.Response.TokenRevoked })
		if i < 0 {
			return nil
		}
		if r := results[i]; r.Err != nil || c.now()+adminInterval >= deadline {
			_, replicas := c.Route(r.Shard)
			return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: cmp.Or(errors.Unwrap(r.Err), context.DeadlineExceeded), Detail: fmt.Sprintf(
				"the nodes that answer have revoked the token, but those of %v that don't may serve it shard %d until they are back", replicas, r.Shard)}
		}
		select {
		case <-time.After(adminInterval):
		case <-ctx.Done():
			return unfinishedChange(ctx.Err())
		}
	}
}

// Tokens lists the tokens that this client could revoke, oldest first. It gives the newest
// list of the nodes that answer, which is out of date if they are all cut off from the epoch store.
func (c *Client) Tokens(ctx context.Context) (tokens []Token, err error) {
	err = c.changeTokens(ctx, func(lists []*api.TokenList, _ []string) (*api.Tokens, error) {
		for _, t := range newestList(lists).Tokens {
			tokens = append(tokens, Token{t.Name, t.Serial, Rights{t.Read, t.Write, t.Admin}})
		}
		return nil, nil
	})
	return tokens, err
}

// newestList relies on creations raising Issued, and revocations shortening the list.
func newestList(lists []*api.TokenList) *api.TokenList {
	return slices.MaxFunc(lists, func(a, b *api.TokenList) int {
		if a.Issued != b.Issued {
			return int(a.Issued - b.Issued)
		}
		return len(b.Tokens) - len(a.Tokens)
	})
}

// changeTokens asks all nodes for their tokens, and gives next the lists of those that answer, and
// the addresses of those that don't. It sends what next returns along with the following round, until that is nil.
func (c *Client) changeTokens(ctx context.Context, next func([]*api.TokenList, []string) (*api.Tokens, error)) error {
	deadline, err := c.begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	mayBeMade := false
	for request := new(api.Tokens); ; {
		answers := c.askForTokens(ctx, request, adminTimeout)
		lists, err := answers.lists, answers.refusal
		// A token that revokes itself is denied from then on, by one node after another.
		done := errors.Is(err, ErrDenied) && c.presents(request.Revoke)
		// A node that is behind may refuse a token that the others make.
		mayBeMade = mayBeMade || request.Create != nil && (len(lists) > 0 || answers.anyLost)
		refused := errors.Is(err, ErrInvalid) && len(lists) == 0 && (!mayBeMade || answers.mostRefused)
		if !done && (refused || errors.Is(err, ErrDenied) || errors.Is(err, ErrClosed)) {
			return err
		}
		if (done || len(lists) > 0) && ctx.Err() == nil {
			if request, err = next(lists, answers.absent); request == nil {
				return err
			}
		}
		select {
		case <-time.After(adminInterval / 4):
		case <-ctx.Done():
			if request.Create == nil && request.Revoke == 0 {
				return fmt.Errorf("no node told its tokens (%v): %w", err, ctx.Err())
			}
			return unfinishedChange(ctx.Err())
		}
	}
}

// presents reports whether this client's own token has that serial.
func (c *Client) presents(serial uint64) bool {
	_, own := access.Parse(c.config.Token)
	return own != 0 && serial == uint64(own)
}

func unfinishedChange(cause error) error {
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: cause, Detail: "not every node has made the change; see the cluster's status"}
}

// tokenAnswers are what all nodes said to one request.
type tokenAnswers struct {
	lists   []*api.TokenList
	absent  []string
	refusal error
	// anyLost is whether a node was sent a creation, and didn't answer. mostRefused is whether most found the request invalid.
	anyLost, mostRefused bool
}

func (c *Client) askForTokens(ctx context.Context, request *api.Tokens, patience time.Duration) tokenAnswers {
	nodes := c.nodes()
	results, err := c.awaitAll(ctx, len(nodes), func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Tokens(nodes[i], request, c.now()+patience, done)
	})
	a, refusals := tokenAnswers{refusal: err}, 0
	for i, r := range results {
		if list := r.Response.GetTokens(); list != nil {
			a.lists = append(a.lists, list)
			continue
		}
		if !errors.Is(r.Err, ErrDenied) {
			a.absent = append(a.absent, nodes[i])
		}
		if errors.Is(r.Err, ErrInvalid) {
			refusals++
		}
		if a.refusal == nil || errors.Is(r.Err, ErrInvalid) || errors.Is(r.Err, ErrDenied) {
			a.refusal = r.Err
		}
		a.anyLost = a.anyLost || errors.Is(r.Err, ErrOutcomeUnknown)
	}
	a.mostRefused = 2*refusals > len(nodes)
	return a
}
