package backup

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// contentsWith sums up a backup of one shard, whose second page is the one given.
func contentsWith(t *testing.T, page *api.BackupPart_Page) *Contents {
	c := new(Contents)
	check(t, c.add(&api.BackupPart{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}}))
	c.addPage(new(api.BackupPart_Page))
	c.addPage(page)
	return c
}

// The command of b18acb5 calls a backup incomplete only if a horizon rises, or a page has loss_unaccepted.
func TestAnOlderCommandFailsABackupThatANamespacesRetentionOvertook(t *testing.T) {
	taking := taking{copied: new(nameFilter), firstFloors: []record.Floors{{{}, {Prefix: "short/"}}}}
	page := new(api.BackupPart_Page)
	taking.noteRemoved(page, client.Page{Floors: []*api.BackupPart_Floor{
		{IsPrefix: true}, {Name: "short/", IsPrefix: true, Offset: 8}, {Name: "short/a", Offset: 5},
	}}, 10)
	if !page.LossUnaccepted {
		t.Errorf("b18acb5 would take this page for complete: %v", page)
	}
	if c := contentsWith(t, page); c.Overtaken != 1 || c.Unaccepted != 0 {
		t.Errorf("%d shards count as overtaken, and %d losses as unaccepted", c.Overtaken, c.Unaccepted)
	}
}

type firstLine string

func (l *firstLine) WriteAt(line []byte, _ int64) (int, error) {
	*l = firstLine(line)
	return len(line), nil
}

// The restore of b18acb5 knows no floors, so it would leave a gap in the middle of such a stream.
func TestAnOlderRestoreRefusesAStreamThatWasTrimmedWhileItWasCopied(t *testing.T) {
	line := firstLine(formatLine)
	check(t, SetVersion(&line, contentsWith(t, &api.BackupPart_Page{Floors: []*api.BackupPart_Floor{{Name: "a", Offset: 5}}})))
	if line != headersLine {
		t.Errorf("the file begins with %q", line)
	}
}
