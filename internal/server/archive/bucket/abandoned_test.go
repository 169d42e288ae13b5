package bucket_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/internal/server/archive/bucket"
)

// A deleted event must leave the archive within 12 times --pack-after, also if a killed node was uploading it.
func TestACollectionRemovesTheUploadsThatNoChangeCanName(t *testing.T) {
	const earlier, present, another = 1, 2, 3
	for name, c := range map[string]struct {
		to, era, change int
		kind            string
		held, stays     bool
	}{
		"a pack for a change that is over":   {to: 20, era: present, change: 4, kind: "pack"},
		"an index for a change that is over": {to: 20, era: present, change: 4, kind: "index"},
		"a pack of expired records":          {to: 10, era: present, change: 5, kind: "pack"},
		"a pack of an earlier era":           {to: 20, era: earlier, change: 1, kind: "pack"},
		"a pack for the next change":         {to: 20, era: present, change: 5, kind: "pack", stays: true},
		"an index for the next change":       {to: 10, era: present, change: 5, kind: "index", stays: true},
		"a snapshot":                         {to: 10, era: present, change: 4, kind: "snapshot", stays: true},
		"a copy's pack":                      {to: 20, era: another, change: 4, kind: "pack", stays: true},
		"the original's pack, during a hold": {to: 20, era: earlier, change: 1, kind: "pack", held: true, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			dir := bucket.OpenDir(root)
			temp := fmt.Sprintf("0000000000000007/0/%020d-%d-%016x-%d-1-1-7.%s.0123456789abcdef.tmp", 0, c.to, c.era, c.change, c.kind)
			if err := dir.Put(temp, []byte("deleted")); err != nil {
				t.Fatal(err)
			}
			// It never gets old enough for a listing to remove it.
			if err := os.Chtimes(filepath.Join(root, temp), time.Time{}, time.Now().Add(24*time.Hour)); err != nil {
				t.Fatal(err)
			}
			of := history.ArchivedShard{
				Cluster: 7, Floor: 10, Archive: shardmap.Archive{NextChange: 5},
				Eras: shardmap.Eras{Line: []shardmap.Era{{ID: earlier}, {ID: present}}, Held: c.held},
			}
			result, err := archive.New(dir, bucket.OpenCache(t.TempDir()), nil).Collect(of, nil)
			if err != nil || result.Undeleted != nil {
				t.Fatal(err, result.Undeleted)
			}
			if _, err := os.Stat(filepath.Join(root, temp)); (err == nil) != c.stays {
				t.Errorf("whether the upload is still there is %t", err == nil)
			}
		})
	}
}
