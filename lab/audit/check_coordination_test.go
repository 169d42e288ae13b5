package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// goodCoordination returns a record in which each op ends before the next begins.
func goodCoordination() []op {
	first, second := entry{Name: sharedStreams + "s", ID: "a"}, entry{Name: sharedStreams + "s", ID: "b", Offset: 1}
	value := func(id string) []entry { return []entry{{Name: "key", ID: id}} }
	ops := []op{
		0:  {Kind: kindHeld, Fence: 1},
		1:  {Kind: kindWrite, Fence: 1, Entries: []entry{first}},
		2:  {Kind: kindHeld, Fence: 2},
		3:  {Kind: kindWrite, Fence: 2, Entries: []entry{second}},
		4:  {Kind: kindDelivery, Client: "go", Entries: []entry{first}},
		5:  {Kind: kindDelivery, Client: "python", Entries: []entry{second}},
		6:  {Kind: kindDelivery, Client: "python", Entries: []entry{first}},
		7:  {Kind: kindPut, Entries: value("late"), Error: "no answer"},
		8:  {Kind: kindPut, Entries: value("x"), IfValue: new("")},
		9:  {Kind: kindGet, Entries: value("late")},
		10: {Kind: kindPut, Entries: value("y"), IfValue: new("x"), Error: "conflict", Refused: true, Cause: client.ErrConflict.Error()},
		11: {Kind: kindPut, Entries: value("")},
		12: {Kind: kindGet, Entries: value("")},
		13: {Kind: kindReadBack, Entries: []entry{first, second}},
	}
	for i := range ops {
		ops[i].Sent, ops[i].Got = time.Duration(10*i), time.Duration(10*i+5)
		if ops[i].Kind == kindDelivery {
			ops[i].Attempt = 1
		}
	}
	return ops
}

// retry has the first delivery fail and ask for a delay. The event comes again 5 ns later, and the next follows.
func retry(ops []op, delay time.Duration) {
	ops[4].Error, ops[4].RetryAfter = "failed", delay
	ops[5].Entries, ops[6].Entries = ops[6].Entries, ops[5].Entries
	ops[5].Attempt = 2
}

func TestEachLieAboutGroupsLocksAndValuesIsCaught(t *testing.T) {
	for _, lie := range []struct {
		promise, story string
		tell           func(ops []op)
	}{
		{"", "the truth", func([]op) {}},
		{"G1", "a failed event is never tried again", func(ops []op) { ops[5].Error = "failed" }},
		{"G1", "an event is made up", func(ops []op) { ops[6].Entries[0].ID = "c" }},
		{"G2", "an event passes one that has failed", func(ops []op) { ops[4].Error = "failed" }},
		{"G2", "an event passes one that is in hand", func(ops []op) { ops[5].Sent = ops[4].Sent }},
		{"G2", "a member has two events of a stream", func(ops []op) { ops[6].Sent = ops[5].Sent }},
		{"G6", "an attempt counts a success", func(ops []op) { ops[6].Attempt = 2 }},
		{"", "a retry is on time", func(ops []op) { retry(ops, 5) }},
		{"G6", "a retry is early", func(ops []op) { retry(ops, 6) }},
		{"K1", "a holder goes on after the next", func(ops []op) { ops[0].Sent, ops[0].Got = ops[3].Sent, ops[3].Got }},
		{"K2", "an earlier holder writes", func(ops []op) { ops[1].Fence = 3 }},
		{"V1", "a put takes effect twice", func(ops []op) { ops[12].Entries[0].ID = "late" }},
		{"V1", "a refused put takes effect", func(ops []op) { ops[7].Refused = true }},
		{"V1", "a condition is ignored", func(ops []op) { ops[11].IfValue = new("x") }},
		{"V1", "a conflict has no cause", func(ops []op) { ops[10].IfValue = new("late") }},
		{"L2", "the load has seen a breach", func(ops []op) { ops[0].Kind, ops[0].Promise = kindBreach, "L2" }},
	} {
		ops := goodCoordination()
		lie.tell(ops)
		if found := check(ops).findings; strings.Join(slices.Sorted(maps.Keys(found)), " ") != lie.promise {
			t.Errorf("%s: want %q, and found %q", lie.story, lie.promise, found)
		}
	}
}
