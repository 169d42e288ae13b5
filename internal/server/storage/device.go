package storage

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The page cache is not the disk. It keeps a good copy of what has rotted on the device.
// And when Linux fails to write a page, it fails one sync, marks the page clean and keeps
// it, also for the node's next process. So whatever decides that the disk has something
// reads past the cache: the scan of a log file, the scrub, and Pebble (pebblefs.go).

const (
	// A direct read is of whole blocks, into memory that is aligned like them. The
	// runtime gives an array of directBytes pages of its own.
	blockBytes  = 4096
	directBytes = 1 << 20
)

// spareBuffers are for the scrub, the packer and the purger, which would otherwise make a megabyte of garbage at each read.
var spareBuffers = make(chan *[directBytes]byte, 3)

func takeBuffer() *[directBytes]byte {
	select {
	case buf := <-spareBuffers:
		return buf
	default:
		return new([directBytes]byte)
	}
}

func returnBuffer(buf *[directBytes]byte) {
	select {
	case spareBuffers <- buf:
	default:
	}
}

// deviceFS opens files whose ReadAt shows what the device has.
type deviceFS struct{ vfs.FS }

func (d directory) onDevice() directory { return directory{deviceFS{d.fs}, d.path} }

func (fs deviceFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	// Direct reads leave the cache to those who need it, and pass mapped pages, which can't be dropped.
	if !setDirect(f, true) {
		uncache(f)
		return f, nil
	}
	return directFile{f}, nil
}

type directFile struct{ vfs.File }

func (f directFile) ReadAt(p []byte, pos int64) (int, error) {
	n, err := f.readBlocks(p, pos)
	if errors.Is(err, syscall.EINVAL) { // The file system wants another alignment.
		setDirect(f.File, false)
		uncache(f.File)
		return f.File.ReadAt(p, pos)
	}
	return n, err
}

func (f directFile) readBlocks(p []byte, pos int64) (done int, err error) {
	if whole := len(p) / blockBytes * blockBytes; whole > 0 && pos%blockBytes == 0 && uintptr(unsafe.Pointer(&p[0]))%blockBytes == 0 {
		if done, err = f.File.ReadAt(p[:whole], pos); err != nil || done == len(p) {
			return done, err
		}
	}
	buf := takeBuffer()
	defer returnBuffer(buf)
	for done < len(p) && err == nil {
		skip := int((pos + int64(done)) % blockBytes)
		size := min((skip+len(p)-done+blockBytes-1)/blockBytes*blockBytes, directBytes)
		var n int
		n, err = f.File.ReadAt(buf[:size], pos+int64(done-skip))
		done += copy(p[done:], buf[min(skip, n):n])
	}
	if done == len(p) {
		return done, nil // The file may well end inside the last block.
	}
	return done, err
}

const readTestName = "read-test"

// testRead shows that the device can read back a new file. Storage that fails for a while may do so
// under every node. So what can't be replaced is given up only if it still can't be read after this.
func (d directory) testRead() error {
	if err := d.replace(readTestName, []byte(readTestName)); err != nil {
		return err
	}
	_, err := d.onDevice().readFile(readTestName)
	return errors.Join(err, d.remove(readTestName))
}

// A witnessReader remembers that a read failed, which a scan passes over.
type witnessReader struct {
	r      io.ReaderAt
	failed error
}

func (w *witnessReader) ReadAt(p []byte, pos int64) (int, error) {
	n, err := w.r.ReadAt(p, pos)
	if n < len(p) {
		w.failed = err
	}
	return n, err
}
