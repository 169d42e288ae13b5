package cli

import (
	"context"
	"errors"
	"io"
	"io/fs"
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
	// wrote is set if some of the present event has been written.
	wrote bool
	// read is the cursor after all that it has taken from the pipe.
	read client.Cursor
	// busy is set once it has taken anything, since it may still be at work on the last.
	busy bool
}

// newConsumer makes out write through the consumer, if that has a name and reads a pipe.
func newConsumer(out *output, start client.Cursor, named bool) *consumer {
	c := &consumer{handled: start, read: start, out: out.stdout}
	if named {
		c.pipe, out.stdout = openPipe(c.out), c
	}
	return c
}

func (c *consumer) Write(b []byte) (int, error) {
	if c.pipe != nil && c.pipe.closed() {
		return 0, errConsumerGone // SIGPIPE would end the watch before its last save.
	}
	c.wrote = true
	return c.out.Write(b)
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
