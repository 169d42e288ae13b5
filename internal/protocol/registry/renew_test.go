package registry

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A renewal finds its lease by the incarnation, and must still be judged as the table would judge it.
func TestARenewalIsRefusedUnderAnotherNameOrOnceItsRegistrationIsDisowned(t *testing.T) {
	p, a, b := newPipeline(), Key{"s", "a"}, Key{"s", "b"}
	for _, key := range []Key{a, b} {
		p.register(&api.Instance{Service: key.Service, Instance: key.Instance, TtlMs: 10_000}, 0)
	}
	p.commit(2)
	reg := p.table.Get(a)
	renews := func(key Key) bool { return p.Renew(key, reg.Incarnation, time.Hour, time.Hour) == api.Code_OK }
	if !renews(a) || renews(b) {
		t.Errorf("the lease renews under its own name: %v, and under another: %v", renews(a), renews(b))
	}
	if p.table.End(reg); renews(a) {
		t.Error("the lease renews though its registration has ended")
	}
}
