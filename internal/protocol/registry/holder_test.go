package registry

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/silence"
)

func TestALeaseBelongsToWhoeverRegisteredIt(t *testing.T) {
	holder, other := record.Origin{Producer: 1, Tenant: 2}, record.Origin{Producer: 3, Tenant: 4}
	change := func(kind record.Kind, by record.Origin, incarnation uint64, endpoint string) record.Record {
		data, _ := (&api.Instance{Service: "s", Instance: "a", Incarnation: incarnation, Endpoint: endpoint}).MarshalVT()
		return record.New(kind, "s", by, false, data)
	}
	for name, records := range map[string][]record.Record{
		"another has updated it":       {change(record.Registered, holder, 1, "a"), change(record.Updated, other, 1, "b")},
		"another has enlarged it":      {change(record.Registered, holder, 1, "a"), change(record.Updated, other, 1, "longer")},
		"it replaced another's":        {change(record.Registered, other, 1, "a"), change(record.Registered, holder, 2, "b")},
		"and another has then updated": {change(record.Registered, other, 1, "a"), change(record.Registered, holder, 2, "b"), change(record.Updated, other, 2, "c")},
	} {
		table := NewTable()
		for _, r := range records {
			table.Apply(r)
		}
		restored, err := Decode(table.Capture()())
		if err != nil {
			t.Fatal(err)
		}
		for _, table := range []*Table{table, restored} {
			if got := NewLeases(table, time.Hour, time.Hour).leases[0].silence.Client; got != (silence.Client{Tenant: holder.Tenant, ID: holder.Producer}) {
				t.Errorf("%s: the next writer takes its client for %+v", name, got)
			}
		}
	}
}

// The holder has changed to a token of another tenant, whose renewals the writer is turning away.
func TestALeaseIsHeldForTheBacklogOfTheTokenThatRenewsIt(t *testing.T) {
	const ttl, start, renewer = 10 * sec, time.Hour, 7
	l := NewLeases(tableOf(1, ttl), start, time.Minute)
	l.Renew(l.leases[0].Key, 1, start, start)
	l.RenewedBy(1, renewer)
	for now := start; now < start+3*ttl; now += sweep {
		if len(l.Sweep(now, "", &Evidence{ProvenAt: now, Lags: map[access.Tenant]time.Duration{renewer: sec}}, 1)) > 0 {
			t.Fatalf("it expired after %v", now-start)
		}
	}
}
