package backup

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// No trim of the backup's moment explains the stubs, as after a recovery that has lost one.
func TestAStubVoidsNoEventsThatALossSeparatesFromIt(t *testing.T) {
	var contents Contents
	b := taking{copied: new(nameFilter), copiedAfterLoss: new(nameFilter), send: contents.add}
	s := &takingShard{firstFloors: record.Floors{{}}, moment: &moment{end: 9, floors: record.Floors{{}}, trimOf: func(string) record.Trim { return record.Trim{} }}}
	event := func(stream string, offset uint64) client.Event {
		return client.Event{Type: client.Appended, Name: stream, Offset: offset}
	}
	check(t, contents.add(&api.BackupPart{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}}))
	check(t, b.page(t.Context(), s, client.Page{Events: []client.Event{event("before", 0), event("across", 1)}, Next: 2}, nil))
	s.next, s.firstLoss = 3, 3
	stubs := []*api.BackupPart_Floor{{IsPrefix: true}, {Name: "before", Offset: 5}, {Name: "across", Offset: 6}}
	check(t, b.page(t.Context(), s, client.Page{Events: []client.Event{event("across", 3)}, Floors: stubs, Next: 9}, nil))

	if contents.isVoid(0, &api.Event{Stream: "before"}) || contents.removed["before"] != nil {
		t.Error("a restore would lack an event that the cluster serves")
	}
	if !contents.isVoid(0, &api.Event{Stream: "across", Offset: 3}) {
		t.Error("a restored stream would have a gap that nothing marks")
	}
}
