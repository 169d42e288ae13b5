package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Descendants says what becomes of the tokens that a revoked one has made, directly or through others.
type Descendants int

const (
	// RefuseDescendants revokes only a token that has none, and otherwise gives a *DescendantsError.
	RefuseDescendants = Descendants(api.Tokens_UNSAID)
	// RevokeDescendants revokes them in the same step, with any that are made meanwhile.
	RevokeDescendants = Descendants(api.Tokens_REVOKE)
	// KeepDescendants lets them go on. It gives ErrInvalid if the client's own token is the revoked one, or one of them.
	KeepDescendants = Descendants(api.Tokens_KEEP)
)

// A DescendantsError means that nothing was revoked, because the token has made others. It is an ErrInvalid.
type DescendantsError struct {
	// Tokens are the descendants. Those with MakerUnknown may or may not be.
	Tokens []Token
	error
}

func (e *DescendantsError) Unwrap() error { return e.error }

// RevokeToken is RevokeTokenWith for a token that has made no others.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := c.RevokeTokenWith(ctx, name, RefuseDescendants)
	return err
}

// RevokeTokenWith ends a token, and its open watches and connections. It returns the descendants that
// it last saw, once no node accepts the token. That takes two seconds if a node doesn't answer, and it
// needs half of the members and most of the voters: without them the call ends with ErrOutcomeUnknown, and names the others.
// A node that has been removed or replaced counts as a member until half of them know that.
// A token that revokes itself can ask nothing afterwards, so it gives that if any two nodes don't answer it directly,
// or if it revokes descendants too.
func (c *Client) RevokeTokenWith(ctx context.Context, name string, descendants Descendants) ([]Token, error) {
	ctx, cancel := c.until(ctx, c.deadline(ctx))
	defer cancel()
	r := &revocation{client: c, name: name, request: &api.Tokens{Descendants: api.Tokens_Descendants(descendants)}}
	err := c.changeTokens(ctx, new(api.Tokens), func(lists []*api.TokenList) (*api.Tokens, error) { return nil, r.find(newestList(lists)) })
	if err == nil {
		err = r.await(ctx)
	}
	if err != nil {
		return nil, err
	}
	return describeTokens(r.descendants), nil
}

// A revocation is one call of RevokeTokenWith.
type revocation struct {
	client      *Client
	name        string
	request     *api.Tokens
	descendants []access.Token
	// orphaned is set once the token has gone without them, as by its expiry. The request then names each in turn.
	orphaned bool
	// spent is that of the first list without any of those tokens, or 0.
	spent uint64
	// unaware has the members that it was last said to wait for.
	unaware []string
}

// find looks the token up by its name.
func (r *revocation) find(list *api.TokenList) error {
	i := slices.IndexFunc(list.Tokens, r.named)
	if i < 0 {
		return invalid("there is no token named %q that this one may revoke", r.name)
	}
	r.request.Revoke = list.Tokens[i].Serial
	r.descendants = tokensOf(list).Descendants(access.TokenID(r.request.Revoke))
	if len(r.descendants) > 0 && r.request.Descendants == api.Tokens_UNSAID {
		return &DescendantsError{describeTokens(r.descendants), invalid("%s", access.DescribeDescendants(r.name, r.descendants))}
	}
	return nil
}

func (r *revocation) named(t *api.Token) bool { return t.Name == r.name }

// endsOwnToken reports whether the client loses its own right to ask.
func (r *revocation) endsOwnToken() bool {
	_, own := access.Parse(r.client.config.Token)
	return uint64(own) == r.request.Revoke || r.request.Descendants == api.Tokens_REVOKE &&
		slices.ContainsFunc(r.descendants, func(t access.Token) bool { return t.Serial == own })
}

// await repeats the request until some node says that the revocation is enforced.
func (r *revocation) await(ctx context.Context) error {
	c := r.client
	for nodes := c.nodes(); ; {
		answers := c.askForTokens(ctx, nodes, r.request)
		denied := errors.Is(answers.refusal, ErrDenied)
		switch {
		case denied && r.endsOwnToken():
			if len(answers.lists) == 0 { // Until then, it is denied by one node after another.
				return r.awaitUnasked(ctx, answers.absent)
			}
		case denied, errors.Is(answers.refusal, ErrClosed), errors.Is(answers.refusal, ErrInvalid) && len(answers.lists) == 0:
			return answers.refusal
		case len(answers.lists) > 0:
			if done, err := r.judge(answers.lists); done {
				return err
			}
		}
		// A node that is silent makes each round take two seconds, and any one answer will do.
		if nodes = answers.listers; len(nodes) == 0 || r.endsOwnToken() {
			nodes = c.nodes()
		}
		if err := r.pause(ctx, adminInterval/4); err != nil {
			return err
		}
	}
}

func (r *revocation) judge(lists []*api.TokenList) (done bool, err error) {
	newest, serial := newestList(lists), access.TokenID(r.request.Revoke)
	tokens := tokensOf(newest)
	survivor := slices.IndexFunc(r.descendants, func(t access.Token) bool { return tokens.Find(t.Serial) != nil })
	switch {
	case tokens.Find(serial) != nil && !r.orphaned:
		r.descendants = tokens.Descendants(serial)
	case tokens.Find(serial) != nil, tokens.Issued < serial:
	case survivor >= 0 && r.request.Descendants == api.Tokens_REVOKE:
		r.orphaned, r.request = true, &api.Tokens{Revoke: uint64(r.descendants[survivor].Serial), Descendants: api.Tokens_REVOKE}
	case slices.ContainsFunc(newest.Tokens, r.named):
		// The serial came from a node that was behind, or the name has been taken again since.
		return true, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: errors.New("the token has been replaced"), Detail: fmt.Sprintf(
			"an earlier token named %q is revoked, but a newer one of that name is not: repeat this to revoke that too", r.name)}
	default:
		r.spent, r.unaware = cmp.Or(r.spent, newest.Spent), newest.Unaware
	}
	return r.spent != 0 && slices.ContainsFunc(lists, func(l *api.TokenList) bool { return l.Enforced >= r.spent }), nil
}

// mayLeaveDescendants reports whether tokens that should go too have not been seen to. A denial speaks only of the client's own.
func (r *revocation) mayLeaveDescendants() bool {
	_, own := access.Parse(r.client.config.Token)
	return r.request.Descendants == api.Tokens_REVOKE && r.spent == 0 &&
		slices.ContainsFunc(r.descendants, func(t access.Token) bool { return t.Serial != own })
}

// awaitUnasked ends a revocation of the client's own token. If only one node has not denied
// it, then half of the members and most of the voters have, and that node's lease runs out.
func (r *revocation) awaitUnasked(ctx context.Context, absent []string) error {
	if r.mayLeaveDescendants() {
		return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: errors.New("the caller's own token has ended, and so it can't ask further"), Detail: fmt.Sprintf(
			"the tokens that %q made are revoked too, unless it expired or was revoked without them first: list the tokens with another one to be sure", r.name)}
	}
	switch len(absent) {
	case 0:
		return nil
	case 1:
		return r.pause(ctx, timing.RevocationWait)
	}
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: errors.New("the token has revoked itself, and so can't ask further"), Detail: fmt.Sprintf(
		"the nodes that answer have revoked it, but %v don't answer, and may serve it if they are most of the cluster", absent)}
}

func (r *revocation) pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-r.client.closing:
		return unfinishedChange(ErrClosed)
	case <-ctx.Done():
	}
	if len(r.unaware) == 0 {
		return unfinishedChange(ctx.Err())
	}
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: ctx.Err(), Detail: fmt.Sprintf(
		"the nodes that answer have revoked it, but %v may be cut off and still accept it, together with any that left the cluster unknown to them: "+
			"bring them back, or use `tideline node remove` on those that are dead. If they were most of the cluster, "+
			"they accept it for at most %.0f minutes after the last removal", r.unaware, timing.VoterTrust.Minutes())}
}
