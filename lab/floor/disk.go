package floor

import (
	"context"
	"io"
	"sync"
)

// A Log is where a node writes its own records and those of the two nodes that it follows.
type Log interface {
	io.Writer
	Sync() error
}

// A disk writes and syncs whatever has gathered since its last sync, in a goroutine of its own.
type disk struct {
	work chan struct{}

	mu            sync.Mutex // guards the rest
	queued        []byte
	added, synced counts
	failure       error
}

func startDisk(ctx context.Context, log Log) *disk {
	d := &disk{work: make(chan struct{}, 1)}
	go d.run(ctx, log)
	return d
}

// add takes a copy of a batch, from the writer for which this node has that place.
func (d *disk) add(place int, records []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queued = append(d.queued, records...)
	d.added[place]++
}

// exchange has what was added written, and returns what is synced.
func (d *disk) exchange() (counts, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.added != d.synced {
		select {
		case d.work <- struct{}{}:
		default:
		}
	}
	return d.synced, d.failure
}

func (d *disk) run(ctx context.Context, log Log) {
	var records []byte
	for err := error(nil); err == nil; {
		select {
		case <-d.work:
		case <-ctx.Done():
			return
		}
		d.mu.Lock()
		records, d.queued = d.queued, records[:0]
		taken := d.added
		d.mu.Unlock()

		if len(records) > 0 {
			if _, err = log.Write(records); err == nil {
				err = log.Sync()
			}
		}

		d.mu.Lock()
		if d.failure = err; err == nil {
			d.synced = taken
		}
		d.mu.Unlock()
	}
}
