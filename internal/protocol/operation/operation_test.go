package operation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/streams"
	"github.com/harborline/tideline/lab/sim"
)

func add(delta string) *api.Write {
	return &api.Write{Name: "stock", Command: &api.Command{Operation: "counter.add", Args: []byte(delta)}}
}

func TestANewOperationTakesEffectOnceThroughFailoversAndCheckpoints(t *testing.T) {
	c := sim.New(t, sim.Config{Shards: 1, Retention: time.Second})
	client := c.NewClient()
	expect := func(want string) {
		t.Helper()
		get := &api.Lookup{Filter: &api.Filter{Name: "stock"}, Command: &api.Command{Operation: "counter.get"}}
		if got := client.LookupWith(0, get).Must().Response.Result; string(got) != want {
			t.Fatalf("the counter is %s, want %s", got, want)
		}
	}
	refused := func(w *api.Write, want error) {
		t.Helper()
		if err := client.Write(w).Wait().Err; !errors.Is(err, want) || !errors.Is(err, clientcore.ErrRefused) {
			t.Errorf("%v got %v, want %v", w, err, want)
		}
	}

	var adds []*sim.Op
	for i := range 100 {
		adds = append(adds, client.Write(add("1")))
		if c.Run(200 * time.Microsecond); i == 50 {
			c.Writer(0).Crash()
		}
	}
	for _, op := range adds {
		op.Must()
	}
	expect("100")

	// The second is judged while the first is not yet committed.
	first := client.Write(add("-60"))
	refused(add("-60"), clientcore.ErrConflict)
	first.Must()
	refused(add("many"), clientcore.ErrInvalid)
	refused(&api.Write{Name: "stock", Command: &api.Command{Operation: "counter.get"}}, clientcore.ErrInvalid)
	next, former := add("2"), add("1")
	next.Fence, former.Fence = &api.Fence{Lock: "job", Token: 2}, &api.Fence{Lock: "job", Token: 1}
	end := client.Write(next).Must().Response.Offset

	restart := func() {
		for _, n := range c.Nodes {
			n.Start()
		}
		c.Settle()
	}
	restart()
	c.RunUntil(time.Minute, func() bool { return uint64(c.Map().Shards[0].Horizon) > end })
	for _, n := range c.Nodes {
		n.Crash()
	}
	restart()
	refused(former, clientcore.ErrFenced)
	expect("42")
}

// Every release that can run beside this one has these machines.
func TestTheWritesOfALaterMachineWaitForAClusterVersion(t *testing.T) {
	everywhere := []*machine.Definition{nil, registry.Definition, cursors.Definition, fences.Definition, streams.Definition, groups.Definitions, groups.Ledgers}
	for _, op := range operation.Rows() {
		if op.Right != access.Read && !slices.Contains(everywhere, op.Machine) && op.Since <= api.OldestClusterVersion {
			t.Errorf("%q needs a Since, or replicas of an older release would skip its records", op.Name)
		}
	}
}

func TestANewOperationNeedsTheRightInItsRow(t *testing.T) {
	r := &api.Request{Write: add("1")}
	for rights, allowed := range map[*access.Rights]bool{
		{Write: []string{"sto"}}: true, {Read: []string{""}}: false, {Write: []string{"other"}}: false,
	} {
		if err := operation.Authorize(rights, r); (err == nil) != allowed {
			t.Errorf("with %+v, got %v", *rights, err)
		}
	}
}
