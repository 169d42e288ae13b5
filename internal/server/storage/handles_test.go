package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestHandlesAreBoundedAndOutliveEviction(t *testing.T) {
	h := &handles{open: make(map[string]*handle)}
	dir := directory{vfs.NewMem(), "/"}
	var files []*lazyFile
	read := func(i int) {
		var b [1]byte
		if _, err := files[i].ReadAt(b[:], 0); err != nil || b[0] != byte(i) {
			t.Fatalf("file %d gave %d, %v", i, b[0], err)
		}
	}
	for i := range maxHandles + 100 {
		if err := dir.replace(fmt.Sprint(i), []byte{byte(i)}); err != nil {
			t.Fatal(err)
		}
		files = append(files, &lazyFile{handles: h, dir: dir, name: fmt.Sprint(i)})
		read(i)
	}
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		t.Fatal(err)
	}
	if len(h.open) != int(min(maxHandles, descriptors.Cur/8)) {
		t.Fatalf("%d files are kept open", len(h.open))
	}
	h.close()
	for i, f := range files {
		read(i)
		if f.release(); f.handle.users != 0 {
			t.Fatalf("file %d is still open", i)
		}
	}
}
