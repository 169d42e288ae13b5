package test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

// A token's creation waits for every node that answers to list it, which package client tests. These
// tests have the rest. Any token, new or old, gets guard.ErrBehind from a node that was starved for a second.

// present shows a node a token, and asks again only for these reasons.
func (c secureCluster) present(addr, token string, passing ...error) *api.Response {
	conn, err := dialTLS(c.t, addr, c.trust())
	check(c.t, err)
	defer conn.Close()
	check(c.t, errOf(io.WriteString(conn, api.SessionPreamble)))
	return hello(conn, token, passing...)
}

func TestANodeThatListsANewTokenTakesIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	for i, addr := range c.addrs {
		name := fmt.Sprint("new", i)
		operator := c.session(addr, c.root)
		token := c.token(name, readsApp)
		eventually(t, "the node lists the token", func() bool { // At once, unless it was too starved to answer the creation.
			list := ask(operator, &api.Request{Id: 2, Tokens: new(api.Tokens)}).GetTokens()
			return slices.ContainsFunc(list.GetTokens(), func(listed *api.Token) bool { return listed.Name == name })
		})
		if answer := c.present(addr, token, guard.ErrBehind); answer.GetRoutes() == nil {
			t.Errorf("node %d answered %v", i, answer)
		}
	}
}

func TestANodeThatMissesANewTokenSaysToTryAgainUntilItTakesIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	absent := c.Node(0)
	absent.Pause()
	token := c.token("new", readsApp)
	absent.Resume()
	if answer := c.present(absent.Addr, token, guard.ErrBehind, access.ErrTooNew); answer.GetRoutes() == nil {
		t.Errorf("the node answered %v", answer)
	}
	// It may have caught up before it was asked. It can't have heard of this one.
	cluster, serial := access.Parse(token)
	answer := c.present(absent.Addr, access.Text(cluster, serial+1, "secret"), guard.ErrBehind)
	if answer.GetCode() != api.Code_RETRY || answer.Message != access.ErrTooNew.Error() {
		t.Errorf("the next token got %v", answer)
	}
}
