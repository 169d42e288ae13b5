package registry

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

func encodedInstance(service, name string) []byte {
	data, _ := (&api.Instance{Service: service, Instance: name, Incarnation: 7, TtlMs: 1000, Meta: map[string]string{"k": "v"}}).MarshalVT()
	return data
}

func TestEqualTablesHaveEqualCheckpoints(t *testing.T) {
	var records []record.Record
	for i := range 100 {
		name := fmt.Sprint("name-", i)
		records = append(records,
			record.New(record.CursorSaved, name, record.Origin{}, false, []byte{1}),
			record.New(record.Registered, name, record.Origin{}, false, encodedInstance(name, "a")))
	}
	forward, backward := NewTable(), NewTable()
	for _, r := range records {
		forward.Apply(r)
	}
	for _, r := range slices.Backward(records) {
		backward.Apply(r)
	}
	if !bytes.Equal(forward.Capture()(), backward.Capture()()) {
		t.Error("two tables with the same contents have different checkpoints")
	}
}

// The earlier format had no limit on the state, and kept the cursors in a map.
func TestALargeCheckpointInTheEarlierFormatCanBeRead(t *testing.T) {
	cursors := map[string][]byte{}
	for i := range 1<<17 + 1 {
		cursors[fmt.Sprint(i)] = []byte{1}
	}
	const holder = 9
	table, err := Decode(codec.Append(nil, map[int]any{1: [][]any{{holder, encodedInstance("billing", "a")}}, 2: cursors}))
	if err != nil {
		t.Fatal(err)
	}
	if reg := table.Get(Key{"billing", "a"}); reg == nil || reg.Holder != holder || len(table.Cursors()) != len(cursors) {
		t.Errorf("got the registration %v and %d cursors", reg, len(table.Cursors()))
	}
}
