//go:build !race

// The race detector takes fresh pages of its own for each copy.

package pages

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACopyIntoAGrownBufferMeetsNoFreshPage(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	faults := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
			t.Fatal(err)
		}
		return int64(usage.Minflt)
	}
	data := bytes.Repeat([]byte("data"), 8<<20)
	debug.FreeOSMemory()

	b := Grow([]byte("head"), len(data))
	before := faults()
	b = append(b, data...)
	// Even in huge pages, the data would take 16.
	if n := faults() - before; n > 8 {
		t.Errorf("the copy caused %d page faults", n)
	}
	if string(b[:4]) != "head" || !bytes.Equal(b[4:], data) {
		t.Error("the bytes have changed")
	}
}
