package client

import (
	"errors"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

func TestDescendantsAreRevokedThoughARivalRevocationHasKeptThem(t *testing.T) {
	var tokens access.Tokens
	for i, maker := range []access.TokenID{access.NoToken, 1, 1, 2, access.NoToken} {
		tokens = tokens.Apply(access.Change{Create: &access.Token{Serial: access.TokenID(i + 1), Name: string(rune('a' + i)), Maker: &maker}})
	}
	list := func() *api.TokenList {
		l := &api.TokenList{Issued: uint64(tokens.Issued), Spent: tokens.Spent(), Enforced: tokens.Spent()}
		for _, token := range tokens.Live {
			l.Tokens = append(l.Tokens, token.Wire())
		}
		return l
	}
	r := &revocation{name: "a", request: &api.Tokens{Descendants: api.Tokens_REVOKE}}
	if err := r.find(list()); err != nil {
		t.Fatal(err)
	}
	tokens = tokens.Apply(access.Change{Revoke: 1, Descendants: access.KeepDescendants})
	for range 5 {
		if done, err := r.judge([]*api.TokenList{list()}); done {
			if err != nil || len(tokens.Live) != 1 || tokens.Live[0].Name != "e" || len(r.descendants) != 3 {
				t.Errorf("it ended with %v, named %d descendants, and left %v", err, len(r.descendants), tokens.Live)
			}
			return
		}
		tokens = tokens.Apply(access.Change{Revoke: access.TokenID(r.request.Revoke), Descendants: access.RevokeDescendants})
	}
	t.Error("the revocation never ended")
}

func TestATokenThatIsDeniedDoesNotTakeItsDescendantsForRevoked(t *testing.T) {
	for how, want := range map[api.Tokens_Descendants]error{api.Tokens_REVOKE: ErrOutcomeUnknown, api.Tokens_KEEP: nil} {
		r := &revocation{client: &Client{driver: new(driver)}, request: &api.Tokens{Revoke: 1, Descendants: how}, descendants: []access.Token{{Serial: 2}}}
		if err := r.awaitUnasked(t.Context(), nil); !errors.Is(err, want) {
			t.Errorf("%v gave %v, not %v", how, err, want)
		}
	}
}
