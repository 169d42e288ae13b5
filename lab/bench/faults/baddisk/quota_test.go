package baddisk

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFullDiskHasOnlyTheRoomThatIsFreed(t *testing.T) {
	dir := t.TempDir()
	fs, err := New("")
	if err != nil {
		t.Fatal(err)
	}
	create := func(name string, size int) vfs.File {
		f, err := fs.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		if _, err := f.Write(make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		return f
	}
	wantFree := func(want uint64) {
		t.Helper()
		if usage, err := fs.GetDiskUsage(dir); err != nil || usage.AvailBytes != want {
			t.Fatalf("%d bytes are free (%v), want %d", usage.AvailBytes, err, want)
		}
	}
	log := create("log", 100)
	wantWrite := func(size, fits int) {
		t.Helper()
		n, err := log.Write(make([]byte, size))
		if n != fits || errors.Is(err, syscall.ENOSPC) != (fits < size) {
			t.Fatalf("wrote %d of %d bytes (%v), want %d", n, size, err, fits)
		}
	}
	create("ballast", 3*blockBytes)

	full := Fault{Quota: Fill(dir)}
	fs.Set(full)
	wantFree(0)
	wantWrite(blockBytes, blockBytes-100) // The rest of its last block.
	wantWrite(1, 0)
	if _, err := log.WriteAt([]byte("overwritten"), 0); err != nil {
		t.Fatal(err)
	}
	if err := log.Preallocate(0, 2*blockBytes); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("preallocating on a full disk gave %v", err)
	}

	if err := fs.Remove(filepath.Join(dir, "ballast")); err != nil {
		t.Fatal(err)
	}
	wantWrite(blockBytes, blockBytes)
	// A restarted node finds the same room.
	fs.Set(Fault{})
	fs.Set(full)
	wantFree(2 * blockBytes)
	wantWrite(3*blockBytes, 2*blockBytes)
	wantFree(0)

	fs.Set(Fault{})
	wantWrite(blockBytes, blockBytes)
}
