package guard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestATokenIsTakenAgainOnceAClockThatJumpedHasComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		g, text := New(false, Limits{}), access.Text(1, 1, "secret")
		g.TimeOfDay = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		g.Update(1, access.Tokens{Issued: 1, Live: []access.Token{{Serial: 1, Hash: access.Hash(text), ExpiresMs: time.Now().Add(time.Minute).UnixMilli()}}})

		ahead.Store(int64(time.Hour))
		time.Sleep(10 * time.Second)
		if _, err := g.Admit(text); err != access.ErrWrong {
			t.Errorf("past its time, the token got %v", err)
		}
		ahead.Store(0)
		pass, err := g.Admit(text)
		if again, _ := g.Admit(text); err != nil || pass.Revoked() || again != pass {
			t.Fatalf("with the clock right again, the token got %v", err)
		}
		time.Sleep(50 * time.Second)
		synctest.Wait()
		if _, err := g.Admit(text); err != access.ErrWrong || !pass.Revoked() {
			t.Errorf("at its true end, the token got %v, and its pass has ended: %v", err, pass.Revoked())
		}
	})
}
