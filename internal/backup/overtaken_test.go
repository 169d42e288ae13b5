package backup

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/streams"
)

func TestANamespacesRetentionOvertakesABackup(t *testing.T) {
	floors, page := record.Floors{{}, {Prefix: "short/"}}, new(api.BackupPart_Page)
	shard := &takingShard{firstFloors: floors, moment: &moment{end: 10, floors: floors, trimOf: streams.New().Of}}
	(&taking{copied: new(nameFilter)}).fill(shard, page, client.Page{Floors: []*api.BackupPart_Floor{
		{IsPrefix: true}, {Name: "short/", IsPrefix: true, Offset: 8}, {Name: "short/a", Offset: 5},
	}})
	// Format 3 marks such a page as a loss too, though nothing is lost.
	for _, page.LossUnaccepted = range []bool{false, true} {
		c := new(Contents)
		check(t, c.add(&api.BackupPart{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}}))
		c.addPage(new(api.BackupPart_Page))
		if c.addPage(page); c.Overtaken != 1 || c.Unaccepted != 0 {
			t.Errorf("%d shards count as overtaken, and %d losses as unaccepted", c.Overtaken, c.Unaccepted)
		}
	}
}
