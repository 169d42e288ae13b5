package server

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/guard"
)

// manageTokens proposes a change to the tokens, and answers with those that the
// guard enforces: once an answer lacks a token, this node has stopped taking it.
func (s *session) manageTokens(r *api.Request) *api.Response {
	refuse := func(code api.Code, err error) *api.Response {
		return &api.Response{Id: r.Id, Code: code, Message: err.Error()}
	}
	tokens, err := s.loop.guard.Tokens()
	if err == nil && !s.loop.node.KnowsRevocations() {
		err = guard.ErrBehind
	}
	// Before a recovery an operator must see the tokens, though no node can vouch for them.
	if kept, due := s.loop.node.UnconfirmedTokens(); err != nil && due && s.pass.Serial == access.NoToken && r.Tokens.Create == nil && r.Tokens.Revoke == 0 {
		if !r.Tokens.Unconfirmed {
			return refuse(api.Code_RETRY, fmt.Errorf("%w: `tideline token list --unconfirmed` shows those that it has, of which some may be revoked", err))
		}
		tokens, err = kept, nil
	}
	if err != nil {
		return refuse(api.Code_RETRY, err)
	}

	// A change that doesn't fit these tokens was made already, or is for a node
	// that has newer ones. Either way, the list tells the client what it needs.
	var change access.Change
	last := tokens.Issued + 1
	if s.pass.RunsCluster() {
		last = tokens.Issued + access.MaxSkip
	}
	var lastMade *uint64
	if own := tokens.Find(s.pass.Serial); own != nil && !s.pass.RunsCluster() {
		lastMade = new(uint64(own.LastMade))
	}
	next := access.FromWire(cmp.Or(r.Tokens.Create, new(api.Token)))
	next.Maker, next.Sponsor, next.AnySerial = new(s.pass.Serial), access.NoTenant, r.Tokens.AnySerial
	if !tokens.Outdated(next) && next.Serial <= last && (lastMade != nil || !next.AnySerial) {
		change.Create = &next
		if !s.pass.RunsCluster() {
			change.Create.Sponsor = s.pass.Tenant
		}
		if err := change.Create.Rights.Check(); err != nil { // First, since this bounds the work of Manage.
			return refuse(api.Code_INVALID, err)
		}
		if err := s.loop.node.DateToken(change.Create, r.Tokens.Create.LifetimeMs); err != nil {
			return refuse(api.Code_INVALID, err)
		}
		if err := s.pass.Manage(change.Create.Rights); err != nil {
			return refuse(api.Code_DENIED, err)
		}
		if err := tokens.CheckNext(*change.Create); err != nil {
			return refuse(api.Code_INVALID, err)
		}
		if !s.pass.RunsCluster() && !s.loop.guard.MayMakeToken(s.pass) {
			return refuse(api.Code_RETRY, guard.ErrTooFast)
		}
	}
	if token := tokens.Find(access.TokenID(r.Tokens.Revoke)); token != nil {
		if err := s.pass.Manage(token.Rights); err != nil {
			return refuse(api.Code_DENIED, err)
		}
		change.Revoke, change.Descendants = token.Serial, descentOf(r.Tokens.Descendants)
		if made := tokens.Descendants(token.Serial); len(made) > 0 && change.Descendants == access.OnlyWithoutDescendants {
			return refuse(api.Code_INVALID, errors.New(access.DescribeDescendants(token.Name, made)))
		}
		var err error
		if change, err = tokens.AsRevokedBy(change, s.pass.Serial); err != nil {
			return refuse(api.Code_INVALID, err)
		}
	}
	if change != (access.Change{}) {
		s.loop.node.ChangeTokens(change, s.pass.Serial)
	}

	list := &api.TokenList{Issued: uint64(tokens.Issued), Spent: tokens.Spent(), Enforced: s.loop.node.EnforcedRevocations()}
	list.Unaware, list.LastMade = s.loop.node.UnawareOfRevocations(), lastMade
	for _, token := range tokens.Live {
		if s.pass.Manage(token.Rights) == nil {
			list.Tokens = append(list.Tokens, token.Wire())
		}
	}
	return &api.Response{Id: r.Id, Tokens: list}
}

func descentOf(choice api.Tokens_Descendants) access.Descent {
	switch choice {
	case api.Tokens_REVOKE:
		return access.RevokeDescendants
	case api.Tokens_KEEP:
		return access.KeepDescendants
	}
	return access.OnlyWithoutDescendants
}
