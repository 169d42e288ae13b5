package main

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// Nobody holds a lease whose registration had no answer, so its expiry can't break L2.
func TestTheLieAboutAHolderIsToldOfALeaseThatHadOne(t *testing.T) {
	var ops []op
	for i, failure := range []string{"", "outcome unknown"} {
		registered := entry{Type: client.Registered, Epoch: 1, Offset: uint64(2 * i), Name: "s", Instance: failure, ID: "id" + failure, Incarnation: uint64(i + 1)}
		expired := registered
		expired.Type, expired.ID = client.Expired, ""
		expired.Offset++
		ops = append(ops,
			op{Kind: kindWrite, Entries: []entry{registered}, TTL: time.Second, Error: failure},
			op{Kind: kindEntry, Entries: []entry{registered}},
			op{Kind: kindLetGo, Entries: []entry{expired}},
			op{Kind: kindEntry, Entries: []entry{expired}, Got: time.Second})
	}
	lies := liesFor(ops)
	told, _ := lies[slices.IndexFunc(lies, func(l lie) bool { return l.promise == "L2" })].into(ops)
	if before, after := check(ops).findings["L2"], check(told).findings["L2"]; len(before) != 0 || len(after) != 1 {
		t.Errorf("L2 found %q without the lie, and %q with it", before, after)
	}
}
