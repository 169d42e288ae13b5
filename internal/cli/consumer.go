package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/harborline/tideline/client"
)

const (
	// handlingTime is how long a consumer must outlive reading an event, if no other follows, for
	// that to count as handled. Without a limit, retention would overtake a quiet stream's cursor.
	handlingTime = time.Minute
	// dyingTime is how long a consumer gets to die of the signal that has stopped the watch.
	dyingTime = 500 * time.Millisecond
)

var errConsumerGone = errors.New("the reader of the output has gone")

// A consumer is whoever reads a watch's output, and says how far a saved cursor may go.
//
// What is written to a pipe dies with its reader, in the pipe or in the reader's buffer.
// So a pipe gets an event only when it is empty, and a reader that comes back for the
// next one has handled the last. Any other output has an event once it is written.
type consumer struct {
	// handled is the cursor after all that the consumer is done with.
	handled client.Cursor

	pipe *pipe // nil for any other output
	out  io.Writer
	// wrote is set if some of the present event has been written.
	wrote bool
	// read is the cursor after all that it has taken from the pipe, last at readAt.
	read   client.Cursor
	readAt time.Time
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
	if c.pipe != nil && c.pipe.closedWithin(0) {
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
		c.handled, c.readAt, c.wrote = c.read, time.Now(), false
	} else if c.pipe.closedWithin(0) {
		return errConsumerGone
	}
	if c.read = after; time.Since(c.readAt) >= handlingTime {
		c.handled = c.read
	}
	return nil
}

// finish leaves the last event to a consumer that outlives the watch, unless that is
// seen to be busy with it, because the next one is still waiting.
func (c *consumer) finish() {
	if c.pipe == nil || c.wrote || c.handled == c.read || c.pipe.closedWithin(dyingTime) {
		return
	}
	c.handled = c.read
}
