package registry

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

func describeAll(instances []*api.Instance) (described []string) {
	for _, in := range instances {
		described = append(described, fmt.Sprint(in.Instance, "#", in.Incarnation))
	}
	return described
}

func describePieces(t *testing.T, pieces ...[]byte) []string {
	t.Helper()
	var list api.Instances
	if err := list.UnmarshalVT(slices.Concat(pieces...)); err != nil {
		t.Fatal(err)
	}
	return describeAll(list.Instances)
}

// The service grows, is mostly unheard for a while, and shrinks, so that chunks split and merge and lists are refilled.
func TestSnapshotsAndSubsetsAgreeWithAPlainMap(t *testing.T) {
	random, m, plain := rand.New(rand.NewPCG(1, 2)), &Machine{Table: NewTable()}, map[string]*api.Instance{}
	filter, arc := record.Filter{Class: record.Service, Name: "s"}, &api.Arc{Start: 1<<64 - 1<<57, Size: 9}
	subset, mostChunks, untouched := m.Subset("s", arc), 0, 0
	members, _ := subset.Snapshot()
	var checks []func()
	for step := range uint64(3000) {
		phase, kind := step/1000, record.Registered
		in := &api.Instance{Service: "s", Instance: fmt.Sprint(random.IntN(200)), Incarnation: step + 1, Endpoint: strings.Repeat("x", random.IntN(4000))}
		if in.Draining = random.IntN(10) == 0; random.IntN(10) < []int{1, 9, 3}[phase] {
			in.Unheard, in.MarkedAt, in.HeardAmong = true, step, uint32(random.IntN(200))
		}
		if plain[in.Instance] = in; random.IntN(100) < []int{10, 10, 97}[phase] {
			kind = record.Deregistered
			delete(plain, in.Instance)
		}
		data, _ := in.MarshalVT()
		m.Table.Apply(record.New(kind, "s", record.Origin{}, false, data))

		all := slices.SortedFunc(maps.Values(plain), func(a, b *api.Instance) int { return strings.Compare(a.Instance, b.Instance) })
		offered := api.Offered(all, (*api.Instance).Standing)
		if subset.Touched() {
			members, _ = subset.Snapshot()
		} else {
			untouched++
		}
		serving := slices.DeleteFunc(slices.Clone(offered), (*api.Instance).GetDraining)
		if got, want := describePieces(t, members), describeAll(api.OnArc(arc, serving, (*api.Instance).GetInstance)); !slices.Equal(got, want) {
			t.Fatalf("step %d: the subset is %v, want %v", step, got, want)
		}
		if step%37 == 0 {
			whole, some := m.Table.Snapshot(filter), m.Table.Offered(filter)
			begun := some.Take(10_000)
			mostChunks = max(mostChunks, whole.Pieces)
			checks = append(checks, func() {
				if !slices.Equal(describePieces(t, watch.Whole(whole)...), describeAll(all)) ||
					!slices.Equal(describePieces(t, append(begun, watch.Whole(some)...)...), describeAll(offered)) {
					t.Fatalf("a snapshot from step %d doesn't show that state", step)
				}
			})
		}
	}
	for _, check := range checks {
		check()
	}
	if last := m.Table.Snapshot(filter).Pieces; mostChunks < 10 || last > 3 || untouched < 500 {
		t.Errorf("there were up to %d chunks and %d at the end, and %d changes passed the subset by", mostChunks, last, untouched)
	}
}

// BenchmarkALookUpAfterAChange is what a turn spends on one change to a service of 100,000, and the first page of a look-up.
func BenchmarkALookUpAfterAChange(b *testing.B) {
	table, changes := NewTable(), uint64(0)
	change := func() {
		changes++
		data, _ := (&api.Instance{Service: "s", Instance: fmt.Sprint(changes * 7919 % 100_000), Incarnation: changes, Endpoint: strings.Repeat("x", 250)}).MarshalVT()
		table.Apply(record.New(record.Registered, "s", record.Origin{}, false, data))
	}
	for range 100_000 {
		change()
	}
	for b.Loop() {
		change()
		snapshot := table.Offered(record.Filter{Class: record.Service, Name: "s"})
		snapshot.Take(256 << 10)
	}
}
