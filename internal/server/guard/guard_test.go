package guard

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

func TestANodesOwnTokenHasOnlyItsRights(t *testing.T) {
	g := New(false, Limits{})
	pass, err := g.Admit(g.Issue(access.Rights{Read: []string{"public/"}}))
	if err != nil {
		t.Fatal(err)
	}
	if pass.Need(access.Read, "public/a") != nil || pass.Need(access.Read, "private/a") == nil {
		t.Errorf("its rights are %v", pass.Rights)
	}
}

// BenchmarkRequest is all that tokens add to a session's request.
func BenchmarkRequest(b *testing.B) {
	pass := newPass(access.Rights{Write: []string{"billing/", "jobs/", "orders/"}}, nil)
	r := &api.Request{Write: &api.Write{Name: "orders/eu/17"}}
	for b.Loop() {
		if pass.Request(r) != nil || pass.Revoked() {
			b.Fatal("denied")
		}
	}
}

func TestATenantCannotMakeTokensFasterThanTheyCanBeRevoked(t *testing.T) {
	g := New(false, Limits{})
	var pass *Pass
	for serial := access.TokenID(1); pass == nil || g.MayMakeToken(pass); serial++ {
		if serial > 2*tokensAtOnce {
			t.Fatalf("it has moved to a new token %d times", serial)
		}
		g.Update(1, access.Tokens{Issued: serial, Live: []access.Token{{Serial: serial, Sponsor: 1}}})
		pass = g.passes[serial]
	}
	if pass.Serial < tokensAtOnce {
		t.Errorf("it was stopped after %d", pass.Serial)
	}
}
