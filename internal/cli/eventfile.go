package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/harborline/tideline/internal/durable"
)

// An eventFile is a regular file to which a named watch writes. A sync is its acknowledgement.
// It never joins an event to half a line that a full disk or a power cut has left.
type eventFile struct {
	file outputFile
	// midLine is set while the file ends in half a line from an earlier run.
	midLine bool
	// named is set once the file's name is on the disk.
	named bool
}

// An outputFile is the part of an os.File that an eventFile needs.
type outputFile interface {
	io.WriteSeeker
	Fd() uintptr
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(int64) error
}

// asEventFile returns nil unless w is a regular file.
func asEventFile(w io.Writer) *eventFile {
	if file, ok := w.(outputFile); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return &eventFile{file: file, midLine: endsMidLine(file, info.Size())}
		}
	}
	return nil
}

// consume is a consumer. Without the sync, a power cut could take events that the saved cursor has passed.
func (f *eventFile) consume(_ context.Context, batch []byte) error {
	if _, err := f.Write(batch); err != nil {
		return err
	}
	if err := f.file.Sync(); err != nil || f.named {
		return err
	}
	if path, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", f.file.Fd())); err == nil { // Only Linux tells.
		if err := durable.SyncName(path); err != nil {
			return err
		}
	}
	f.named = true
	return nil
}

// Write takes whole lines, and writes all of them or none.
func (f *eventFile) Write(lines []byte) (int, error) {
	if f.midLine {
		if _, err := io.WriteString(f.file, "\n"); err != nil {
			return 0, err
		}
		f.midLine = false
	}
	n, err := f.file.Write(lines)
	if err != nil && n > 0 {
		return 0, errors.Join(err, f.takeBack(int64(n)))
	}
	return n, err
}

// takeBack removes what a failed write left, unless another program has written after it.
func (f *eventFile) takeBack(n int64) error {
	start, err := f.file.Seek(-n, io.SeekCurrent)
	if err != nil {
		return err
	}
	if info, err := f.file.Stat(); err != nil || info.Size() != start+n {
		return err
	}
	return f.file.Truncate(start)
}

// endsMidLine is false if it can't tell. The file is open only for writing, and Linux can open it again.
func endsMidLine(file outputFile, size int64) bool {
	again, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return false
	}
	defer again.Close()
	var last [1]byte
	_, err = again.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}
