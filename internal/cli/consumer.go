package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/harborline/tideline/client"
)

// lastReadWait is how long a watch that is stopping waits for its consumer to come back.
const lastReadWait = 3 * time.Second

var errConsumerGone = errors.New("the reader of the output has gone")

// A consumer is whoever reads a watch's output, and says how far a saved cursor may go.
//
// What is written to a pipe dies with its reader, in the pipe or in the reader's buffer.
// So a pipe gets an event only when it is empty, and a reader that comes back for the
// next one has handled the last. Nothing else shows that, however long it has had.
// Any other output has an event once it is written, and synced if it is a file.
type consumer struct {
	// handled is the cursor after all that the consumer is done with.
	handled client.Cursor

	pipe *pipe // nil for any other output
	out  io.Writer
	file outputFile // nil unless the output is a regular file
	// midLine is set while the file ends in half a line from an earlier run, as after a power cut.
	midLine bool
	// wrote is set if some of the present event has been written.
	wrote bool
	// read is the cursor after all that it has taken from the pipe.
	read client.Cursor
	// busy is set once it has taken anything, since it may still be at work on the last.
	busy bool
}

// An outputFile is the part of an os.File that a consumer needs.
type outputFile interface {
	io.Seeker
	Fd() uintptr
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(int64) error
}

// newConsumer makes out write through the consumer, if that has a name and reads a pipe.
func newConsumer(out *output, start client.Cursor, named bool) *consumer {
	c := &consumer{handled: start, read: start, out: out.stdout}
	if named {
		c.pipe, out.stdout = openPipe(c.out), c
		if file, ok := c.out.(outputFile); ok {
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				c.file, c.midLine = file, endsMidLine(file, info.Size())
			}
		}
	}
	return c
}

func (c *consumer) Write(b []byte) (int, error) {
	if c.pipe != nil && c.pipe.closed() {
		return 0, errConsumerGone // SIGPIPE would end the watch before its last save.
	}
	if c.midLine {
		if _, err := io.WriteString(c.out, "\n"); err != nil {
			return 0, err
		}
		c.midLine = false
	}
	c.wrote = true
	n, err := c.out.Write(b)
	if err != nil && n > 0 && c.file != nil {
		return 0, errors.Join(err, c.takeBack(int64(n)))
	}
	return n, err
}

// takeBack removes what a failed write left of a line, unless another program has written after it.
func (c *consumer) takeBack(n int64) error {
	start, err := c.file.Seek(-n, io.SeekCurrent)
	if err != nil {
		return err
	}
	if info, err := c.file.Stat(); err != nil || info.Size() != start+n {
		return err
	}
	return c.file.Truncate(start)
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

// advance follows the printing of an event, and waits until the consumer has read it.
func (c *consumer) advance(ctx context.Context, after client.Cursor) error {
	if c.pipe == nil {
		c.handled = after
		return nil
	}
	if c.wrote {
		if err := c.pipe.awaitEmpty(ctx); err != nil {
			return err
		}
		c.handled, c.busy, c.wrote = c.read, true, false
	} else if c.pipe.closed() {
		return errConsumerGone
	}
	if c.read = after; !c.busy {
		c.handled = c.read
	}
	return nil
}

// finish offers one more line that is no event, if the output has such lines. A consumer that takes it is done with the last event.
func (c *consumer) finish(printProgress func(client.Cursor) error) {
	if c.wrote || c.pipe == nil || c.handled == c.read || printProgress(c.read) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lastReadWait)
	defer cancel()
	_ = c.advance(ctx, c.read) // Otherwise the next run repeats that event.
}

// sync puts what was written to a file on its disk. Otherwise a power cut could take events that a saved cursor has passed.
func (c *consumer) sync() error {
	file, ok := c.out.(interface {
		Stat() (fs.FileInfo, error)
		Sync() error
	})
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
