package registry

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A full shard has tens of thousands of services, and a turn takes hundreds of look-ups.
func TestAPrefixLookUpCostsOnlyWhatItFinds(t *testing.T) {
	table := NewTable()
	change := func(kind record.Kind, service string) {
		table.Apply(record.New(kind, service, record.Origin{}, false, encodedInstance(service, "a")))
	}
	for i := range 2000 {
		change(record.Registered, fmt.Sprint("other-", i))
	}
	for _, service := range []string{"b/2", "b", "b/1", "a/1", "b/3", "c/1"} {
		change(record.Registered, service)
	}
	change(record.Deregistered, "b/2")

	var got, want [][]byte
	for _, service := range []string{"b/1", "b/3"} {
		want = append(want, watch.Whole(table.Snapshot(record.Filter{Class: record.Service, Name: service}))...)
	}
	allocations := testing.AllocsPerRun(100, func() { got = watch.Whole(table.Snapshot(record.Filter{Class: record.Prefix, Name: "b/"})) })
	if len(got) != 2 || !reflect.DeepEqual(got, want) || allocations > 4 {
		t.Errorf("got %q with %v allocations, want %q", got, allocations, want)
	}
}
