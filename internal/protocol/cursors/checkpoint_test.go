package cursors

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

func newMachine() *Machine { return New(machine.NewRoom(api.MaxShardStateBytes)) }

func decoded(t *testing.T, section []byte) *Machine {
	m := newMachine()
	restore, err := m.Decode(section)
	if err != nil {
		t.Fatal(err)
	}
	restore()
	return m
}

func TestEqualCursorsHaveEqualCheckpoints(t *testing.T) {
	var entries []record.Entry
	for i := range record.Offset(100) {
		entries = append(entries, record.Entry{Offset: i, Record: record.New(record.CursorSaved, fmt.Sprint("name-", i), record.Origin{}, false, []byte{1})})
	}
	forward, backward := newMachine(), newMachine()
	for _, e := range entries {
		forward.Apply(e)
	}
	for _, e := range slices.Backward(entries) {
		backward.Apply(e)
	}
	if section := forward.Capture()(); !bytes.Equal(section, backward.Capture()()) || !bytes.Equal(section, decoded(t, section).Capture()()) {
		t.Error("machines with the same cursors have different checkpoints")
	}
}

func TestACursorFromACheckpointWithoutRevisionsIsNotTakenForAbsent(t *testing.T) {
	m := decoded(t, codec.Append(nil, map[int]any{45: []any{"the registry's"}, 46: [][]any{{"reader", 0, []byte("here")}}}))
	var found api.Response
	m.Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSOR, Name: "reader"}}, &found)
	save := func(revision uint64) api.Code {
		return m.Propose(machine.Write{Write: &api.Write{Name: "reader", Cursor: []byte("there"), Revision: &revision}, Offset: 9}).Refusal
	}
	if string(found.Cursor) != "here" || save(0) != api.Code_CONFLICT || save(found.Revision) != api.Code_OK {
		t.Errorf("it is %q at revision %d, and a save must name exactly that", found.Cursor, found.Revision)
	}
}

func TestACheckpointKeepsALateSaveFromBringingADeletedCursorBack(t *testing.T) {
	m := newMachine()
	m.Apply(record.Entry{Offset: 7, Record: record.New(record.CursorSaved, "reader", record.Origin{Producer: 1}, false, nil)})
	m = decoded(t, m.Capture()())
	save := func(seen uint64) api.Code {
		return m.Propose(machine.Write{Write: &api.Write{Name: "reader", Cursor: []byte("late"), MaxRevision: &seen}, Producer: 2, Offset: 9}).Refusal
	}
	if before, after := save(7), save(8); before != api.Code_OVERTAKEN || after != api.Code_OK {
		t.Errorf("a save from before the deletion got %v, and one from after it %v", before, after)
	}
}

func TestDeletingAnEmptyValueTakesARevisionLikeAnyOther(t *testing.T) {
	m := newMachine()
	if code := m.Propose(machine.Write{Write: &api.Write{Name: "flag", Cursor: []byte{}, EmptyValue: true, Revision: new(uint64(0))}, Offset: 1}).Refusal; code != api.Code_OK {
		t.Fatalf("the put got %v", code)
	}
	remove := func(revision *uint64) api.Code {
		return m.Propose(machine.Write{Write: &api.Write{Name: "flag", Cursor: []byte{}, Revision: revision}, Offset: 2}).Refusal
	}
	if bare, named := remove(nil), remove(new(machine.Revision(1))); bare != api.Code_CONFLICT || named != api.Code_OK {
		t.Errorf("it got %v without a revision, and %v with it", bare, named)
	}
}

func TestDeletionsFromACheckpointInDoubtLetNoLateSaveThrough(t *testing.T) {
	remove := func(m *Machine, at record.Offset) {
		m.Apply(record.Entry{Offset: at, Record: record.New(record.CursorSaved, fmt.Sprint(at), record.Origin{Producer: 1}, false, nil)})
	}
	m := newMachine()
	m.IsUnsure = func(revision uint64) bool { return revision <= 2 }
	for at := range record.Offset(5) {
		remove(m, at)
	}
	m = decoded(t, m.Capture()())
	for next := record.Offset(5); next < deletionsKept+10; next++ {
		for at := range uint64(5) {
			late := &api.Write{Name: fmt.Sprint(at), Cursor: []byte("late"), MaxRevision: &at}
			if code := m.Propose(machine.Write{Write: late, Producer: 2, Offset: next}).Refusal; code != api.Code_OVERTAKEN {
				t.Fatalf("at %d, a save from before deletion %d got %v", next, at, code)
			}
		}
		remove(m, next)
	}
}

func TestAWriteThatNamesNothingTakesOnlyANameThatIsFreeAsFarAsTheShardRemembers(t *testing.T) {
	m := newMachine()
	for i := range record.Offset(deletionsKept + 1) {
		m.Apply(record.Entry{Offset: i, Record: record.New(record.CursorSaved, fmt.Sprint("deleted-", i), record.Origin{}, false, nil)})
	}
	m.Apply(record.Entry{Offset: 2000, Record: record.New(record.CursorSaved, "taken", record.Origin{}, false, []byte{1})})
	for _, c := range []struct {
		name, value string
		want        api.Code
	}{
		{"new", "x", api.Code_OK},
		{"new", "again, while that is pending", api.Code_OVERTAKEN},
		{"deleted-0", "x", api.Code_OK},
		{"deleted-1", "x", api.Code_OVERTAKEN},
		{"deleted-2", "", api.Code_OK},
		{"taken", "x", api.Code_OVERTAKEN},
		{"taken", "", api.Code_OVERTAKEN},
	} {
		w := &api.Write{Name: c.name, Cursor: []byte(c.value), MaxRevision: new(uint64), Relayed: true, Unstated: true}
		if got := m.Propose(machine.Write{Write: w, Offset: 3000}).Refusal; got != c.want {
			t.Errorf("%+v got %v", c, got)
		}
	}
}
