package registry

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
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
		records = append(records, record.New(record.Registered, name, record.Origin{}, false, encodedInstance(name, "a")))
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
