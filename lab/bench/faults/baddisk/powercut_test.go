package baddisk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func syncDir(fs *FS, dir string) {
	d := must(fs.OpenDir(dir))
	check(errors.Join(d.Sync(), d.Close()))
}

// Each write has a byte value of its own, so each byte that survives says which
// write it is from. None may be older than the last sync, and some must be lost.
func TestPowerCutKeepsWhatWasSynced(t *testing.T) {
	var lostAll, lostSome int
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir, undo := t.TempDir(), t.TempDir()
		fs, path := must(New(undo)), filepath.Join(dir, "log")
		f := must(fs.Create(path+".tmp", vfs.WriteCategoryUnspecified))
		var synced []byte
		const writes, syncedWrites = 12, 6
		for i := range writes {
			size := must(f.Stat()).Size()
			must(f.WriteAt(bytes.Repeat([]byte{byte(i + 1)}, 1+random.IntN(9000)), size-random.Int64N(size/4+1)))
			if i+1 == syncedWrites {
				check(errors.Join(f.SyncData(), fs.Rename(path+".tmp", path)))
				syncDir(fs, dir)
				synced = must(os.ReadFile(path))
			}
		}
		check(f.Close())
		written := must(os.ReadFile(path))

		must(New(undo)) // A restart in between syncs nothing.
		if n := must(PowerCut(dir, undo, random)); n != writes-syncedWrites {
			t.Fatalf("seed %d: %d writes were unsynced", seed, n)
		}
		left := must(os.ReadFile(path))
		if len(left) < len(synced) {
			t.Fatalf("seed %d: %d bytes are left of %d synced", seed, len(left), len(synced))
		}
		for i, b := range synced {
			if left[i] != b && left[i] <= syncedWrites {
				t.Fatalf("seed %d: byte %d was synced as %d and is now %d", seed, i, b, left[i])
			}
		}
		if slices.Equal(left, synced) {
			lostAll++
		} else if !slices.Equal(left, written) {
			lostSome++
		}
	}
	if lostAll == 0 || lostSome == 0 {
		t.Errorf("%d cuts lost every unsynced write and %d lost some: want both kinds", lostAll, lostSome)
	}
}

func TestPowerCutLosesUnsyncedNames(t *testing.T) {
	dir, undo := t.TempDir(), t.TempDir()
	fs := must(New(undo))
	for name := range 'z' - 'a' {
		f := must(fs.Create(filepath.Join(dir, string('a'+name)), vfs.WriteCategoryUnspecified))
		check(errors.Join(f.Sync(), f.Close()))
		if name == 0 {
			syncDir(fs, dir)
		}
	}
	must(PowerCut(dir, undo, rand.New(rand.NewPCG(1, 0))))
	if left := must(os.ReadDir(dir)); len(left) == 'z'-'a' || left[0].Name() != "a" {
		t.Errorf("want a, and not all the others, got %v", left)
	}
}

func TestFailedSyncCoversNothing(t *testing.T) {
	dir, undo := t.TempDir(), t.TempDir()
	fs := must(New(undo))
	f := must(fs.Create(filepath.Join(dir, "log"), vfs.WriteCategoryUnspecified))
	defer f.Close()
	must(f.Write([]byte("x")))
	fs.Set(Fault{FailSync: true})
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("sync returned %v", err)
	}
	if n := must(PowerCut(dir, undo, rand.New(rand.NewPCG(1, 0)))); n != 1 {
		t.Errorf("%d writes were unsynced, want 1", n)
	}
}
