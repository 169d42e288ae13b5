package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
)

func lingering(name string, ttlMs uint32) *api.Instance {
	return &api.Instance{Service: "s", Instance: name, TtlMs: ttlMs, LingerMs: new(uint32(3_600_000))}
}

// The others are renewed as soon as they are marked, so more flips are always due than the pace allows.
func TestLeasesThatKeepLapsingDoNotKeepAnotherFromItsMark(t *testing.T) {
	const others, perSweep, ttl, start = 400, 10, 10 * sec, time.Hour
	for name, c := range map[string]struct {
		tenant access.Tenant
		locks  bool
		late   time.Duration
	}{
		"of another tenant": {tenant: 7, late: 2 * sweep},
		"of its own tenant": {late: 2 * others / perSweep * sweep},
		"locks":             {locks: true, late: 2*others/perSweep*sweep + sec},
	} {
		p := newPipeline()
		for i := range others {
			p.propose("s", c.tenant, p.Register(lingering(fmt.Sprint(i), 1000), c.locks, Caller{Producer: 1, Tenant: c.tenant}, p.next, start))
		}
		p.register(lingering("dead", 10_000), 0)
		p.commitAt(others+1, start)
		for now := start; !p.table.Get(Key{"s", "dead"}).Unheard; now += sweep {
			if now > start+ttl+c.late {
				t.Errorf("beside leases %s, it is not marked %v after its TTL", name, c.late)
				break
			}
			for _, l := range p.leases[:others] {
				if l.Unheard {
					p.Renew(l.Key, l.Incarnation, now, now)
				}
			}
			p.Sweep(now, "", &Evidence{ProvenAt: now}, p.next)
			for range perSweep {
				if flip, ok := p.NextFlip(p.next); ok {
					p.propose("s", 0, flip.Change)
					p.commitAt(1, now)
				}
			}
		}
	}
}

func TestAMarkAndARevivalChangeNoRevision(t *testing.T) {
	p, key, now := newPipeline(), Key{"s", "a"}, time.Hour
	p.register(lingering("a", 1000), 0)
	p.commitAt(1, now)
	for _, unheard := range []bool{true, false} {
		for ; p.table.Get(key).Unheard != unheard; now += sweep {
			p.Sweep(now, "", &Evidence{ProvenAt: now}, p.next)
			p.flipAll(now)
		}
		firstUpdate := machine.Write{Write: &api.Write{Update: &api.Instance{Service: "s", Instance: "a", Incarnation: 1}}}
		if code := p.mayReplace(firstUpdate); code != api.Code_OK {
			t.Errorf("with unheard=%v, a first update without a revision gets %v", unheard, code)
		}
		p.Renew(key, 1, now, now)
	}
}
