package salvage

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestAValueWhoseDeletionIsUnsureIsKeptAndNamed(t *testing.T) {
	st, err := newState(0, shardlog.SavedState{}, shardmap.Shard{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	for offset, data := range []string{"acknowledged", ""} {
		st.apply(record.Entry{Offset: record.Offset(offset), Record: record.New(record.CursorSaved, "key", record.Origin{}, false, []byte(data))})
	}
	var got api.Response
	st.machines[cursors.Definition.Name].(*cursors.Machine).Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSOR, Name: "key"}}, &got)
	if named := st.unsureState(nil); string(got.Cursor) != "acknowledged" || !slices.Equal(named, []string{"key"}) {
		t.Errorf("the value is %q, and %q are named", got.Cursor, named)
	}
}
