package archivetest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"testing"

	"github.com/harborline/tideline/internal/server/archive"
)

// CheckBucket holds a bucket to the contract of archive.Bucket.
func CheckBucket(t *testing.T, b archive.Bucket) {
	expect := func(what string, err, want error) {
		t.Helper()
		if !errors.Is(err, want) || want == io.EOF && err != io.EOF {
			t.Fatalf("%s gave %v, want %v", what, err, want)
		}
	}
	expectList := func(want map[string]int64) {
		t.Helper()
		if sizes, err := b.List("c/1/"); err != nil || !maps.Equal(sizes, want) {
			t.Fatalf("the folder has %v (%v), want %v", sizes, err, want)
		}
	}
	expectList(nil)
	for _, name := range []string{"c/1/a", "c/1/a", "c/1/b", "c/10/other"} {
		expect("a put", b.Put(name, []byte("0123456789")), nil)
	}
	expectList(map[string]int64{"a": 10, "b": 10})
	part := make([]byte, 3)
	if expect("a read", b.ReadAt("c/1/a", part, 7), nil); string(part) != "789" {
		t.Fatalf("a read gave %q", part)
	}
	expect("a read across the end", b.ReadAt("c/1/a", part, 8), io.EOF)
	expect("a read beyond the end", b.ReadAt("c/1/a", part, 20), io.EOF)
	expect("a delete", b.Delete("c/1/a"), nil)
	expect("a second delete", b.Delete("c/1/a"), nil)
	expect("a read of what is gone", b.ReadAt("c/1/a", part, 0), fs.ErrNotExist)
	expectList(map[string]int64{"b": 10})
}
