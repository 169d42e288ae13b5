package durable

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestEveryDirectoryOnTheWayIsSynced(t *testing.T) {
	dir := t.TempDir()
	var synced []string
	err := syncName(filepath.Join(dir, "file"), func(f *os.File) error {
		synced = append(synced, f.Name())
		return syscall.EINVAL
	})
	if err != nil || len(synced) < 2 || !slices.Equal(synced[:2], []string{dir, filepath.Dir(dir)}) {
		t.Errorf("%v were synced, with the error %v", synced, err)
	}
	if err := syncName(dir, func(*os.File) error { return syscall.EIO }); !errors.Is(err, syscall.EIO) {
		t.Errorf("a failing disk gave %v", err)
	}
}
