package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A fileReader has the buffers for reading one file after another. With fresh ones for each, Open
// and the scrub would make garbage as fast as a busy node does, and its heap would grow as large.
type fileReader struct {
	logfile.Scanner
	logfile.SidecarReader
	whole []byte
}

// fileReaders serves Open, which loads several files at a time.
var fileReaders = sync.Pool{New: func() any { return new(fileReader) }}

// summary returns what f's sidecar says. The spans are valid until the reader's next use.
func (r *fileReader) summary(dir directory, f *file) (logfile.Summary, error) {
	sidecar, size, err := dir.open(f.sidecarName)
	if err != nil {
		return logfile.Summary{}, err
	}
	defer sidecar.Close()
	return r.Summary(sidecar, size, f.salt)
}

// checkSidecar verifies every byte of f's sidecar. It returns the extent that the sidecar
// gives for f, and the sidecar's own size.
func (r *fileReader) checkSidecar(dir directory, f *file) (logfile.Extent, int64, error) {
	sidecar, err := r.readWhole(dir, f.sidecarName)
	if err != nil {
		return logfile.Extent{}, 0, err
	}
	sum, err := r.Check(bytes.NewReader(sidecar), int64(len(sidecar)), f.salt)
	return sum.Extent, sum.Size, err
}

// readWhole returns a file's bytes, which are valid until the reader's next use.
func (r *fileReader) readWhole(dir directory, name string) ([]byte, error) {
	f, size, err := dir.open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r.whole = slices.Grow(r.whole[:0], int(size))[:size]
	return r.whole, readStart(f, r.whole)
}
