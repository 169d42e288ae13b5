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
		t.Errorf("its rights are %q", pass.Rights)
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
