//go:build slow

package test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/localcluster"
)

// churn has an admin of a prefix make and revoke tokens as fast as it can. It returns the last serial.
func (c secureCluster) churn(token string) (issued *atomic.Uint64) {
	conn, issued := c.session(c.addrs[0], token), new(atomic.Uint64)
	go func() {
		for request := new(api.Tokens); ; time.Sleep(time.Millisecond) {
			answer := ask(conn, &api.Request{Id: 2, Tokens: request})
			if answer == nil {
				return
			}
			if request = new(api.Tokens); answer.Tokens != nil {
				next := answer.Tokens.Issued + 1
				issued.Store(next - 1)
				request.Create = &api.Token{Serial: next, Name: fmt.Sprint("churn", next), Hash: access.Hash(""), Read: []string{"app/"}}
				if i := slices.IndexFunc(answer.Tokens.Tokens, func(t *api.Token) bool { return len(t.Admin) == 0 }); i >= 0 {
					request.Revoke = answer.Tokens.Tokens[i].Serial
				}
			}
		}
	}()
	return issued
}

// With a node frozen, each of the admin's rounds takes 2 s, in which the tenant takes several serials.
func TestATenantCannotKeepTheClustersAdminFromMakingAToken(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	issued := c.churn(c.token("tenant", client.Rights{Admin: []string{"app/"}}))
	eventually(t, "the tenant makes tokens", func() bool { return issued.Load() > 5 })
	c.Node(2).Pause()
	defer c.Node(2).Resume()
	c.token("wanted", readsAll)
}

func TestTheLosersOfARaceForATokensNameAreRefused(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	var admins []*client.Client
	for i := range 4 {
		admins = append(admins, c.connect(c.token(fmt.Sprint("admin", i), client.Rights{Admin: []string{"app/"}})))
	}
	for round := range 3 {
		outcomes, winners := make(chan error, len(admins)), 0
		for _, admin := range admins {
			go func() {
				_, err := admin.CreateToken(deadline(t), fmt.Sprint("wanted", round), client.Rights{Read: []string{"app/"}})
				outcomes <- err
			}()
		}
		for range admins {
			if err := <-outcomes; err == nil {
				winners++
			} else if !errors.Is(err, client.ErrInvalid) {
				t.Fatalf("a loser got %v", err)
			}
		}
		if winners != 1 {
			t.Fatalf("%d have won", winners)
		}
	}
}
