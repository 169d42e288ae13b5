package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
)

func TestAnOvertakenBackupFailsAndReplacesNoCompleteOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	save := func(laterHorizon uint64) error {
		parts := []*api.BackupPart{
			{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}},
			{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: 5}}},
			{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: laterHorizon, Events: []*api.Event{{Stream: "s", Offset: 9}}}}},
			{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
		}
		return saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, func() (part *api.BackupPart, _ error) {
			part, parts = parts[0], parts[1:]
			return part, nil
		})
	}
	if err := save(5); err != nil {
		t.Fatal(err)
	}
	if save(9) == nil {
		t.Error("a backup that lacks events succeeded")
	}
	for name, overtaken := range map[string]int{path: 0, path + incomplete: 1} {
		f, err := os.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if c, err := backup.Verify(f, func(*backup.Contents) {}); err != nil || c.Events != 1 || c.Overtaken != overtaken {
			t.Errorf("%s holds %+v (%v)", name, c, err)
		}
	}
}
