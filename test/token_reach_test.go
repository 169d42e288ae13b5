package test

import (
	"errors"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
)

// In these tests a token sees or hinders what lies beyond its prefix.

func TestAGroupShowsNothingOfStreamsThatTheTokenMayNotRead(t *testing.T) {
	if knownbug.Expect(t, "group-shows-its-streams-prefix-and-lag", `the token sees the prefix "secret/"`) {
		return
	}
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	check(t, c.admin.CreateGroup(deadline(t), client.Group{Name: "app/auditors", Streams: "secret/"}, client.Start{}))
	check(t, errOf(c.admin.Append(deadline(t), "secret/plans", nil)))
	status, err := c.connect(c.token("reader", readsApp)).GroupStatus(deadline(t), "app/auditors")
	if !errors.Is(err, client.ErrDenied) {
		check(t, err)
	}
	if status.Streams != "" || status.Lag.GetEvents() != 0 {
		t.Errorf("the token sees the prefix %q, and a lag of %d", status.Streams, status.Lag.GetEvents())
	}
}

func TestATenantsNewTokenIsMadeThoughAnothersOvertakesIt(t *testing.T) {
	if knownbug.Expect(t, "tenants-race-for-serials", `the overtaken token was not made`) {
		return
	}
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	own, other := c.token("own", client.Rights{Admin: []string{"own/"}}), c.connect(c.token("other", client.Rights{Admin: []string{"app/"}}))
	rival, err := other.CreateToken(deadline(t), "rival", readsApp)
	check(t, err)
	// Both tenants saw the same list, and so chose the same serial.
	_, serial := access.Parse(rival)
	create := &api.Token{Serial: uint64(serial), Name: "overtaken", Hash: access.Hash(""), Read: []string{"own/"}}
	eventually(t, "a node takes the request", func() bool {
		return ask(c.session(c.addrs[0], own), &api.Request{Id: 2, Tokens: &api.Tokens{Create: create}}).GetTokens() != nil
	})
	c.token("later", readsApp)
	tokens, err := c.admin.Tokens(deadline(t))
	if check(t, err); !slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == create.Name }) {
		t.Error("the overtaken token was not made")
	}
}
