package bucket_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/server/archive/bucket"
)

// A deleted event must leave the archive within 12 times --pack-after, also if a killed node was uploading it.
func TestAnAbandonedUploadGoesInTimeForAShortPackAfter(t *testing.T) {
	if knownbug.Expect(t, "killed-upload-keeps-deleted-events", `the abandoned upload is still there`) {
		return
	}
	const packAfter = 3 * time.Second
	root := t.TempDir()
	dir := bucket.OpenDir(root)
	if err := dir.Put("shard/pack.0123456789abcdef.tmp", []byte("deleted")); err != nil {
		t.Fatal(err)
	}
	left, killed := filepath.Join(root, "shard", "pack.0123456789abcdef.tmp"), time.Now().Add(-12*packAfter)
	if err := os.Chtimes(left, killed, killed); err != nil {
		t.Fatal(err)
	}
	if _, err := dir.List("shard/"); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(left); err == nil {
		t.Error("the abandoned upload is still there")
	}
}
