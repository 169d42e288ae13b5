package server

import (
	"context"
	"path/filepath"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/internal/server/archive/bucket"
)

const (
	// mirrorDir, in the data directory, has copies of the archive's indexes. It may be deleted at any time.
	mirrorDir = "archive-indexes"
	// archiveCooling is how long, at least, an object that nobody reads stays in memory.
	archiveCooling = 15 * time.Second
)

// openArchive returns nil if the node has none. The archive serves until ctx ends.
func (c Config) openArchive(ctx context.Context, run func(work, done func()), pace bucket.Pace) (history.Archive, error) {
	if c.Archive == nil {
		return nil, nil
	}
	objects, err := c.Archive.Open(ctx, pace)
	if err != nil {
		return nil, err
	}
	a := archive.New(objects, bucket.OpenCache(filepath.Join(c.Dir, mirrorDir)), run)
	go func() {
		for cool := time.Tick(archiveCooling); ; a.Cool() {
			select {
			case <-cool:
			case <-ctx.Done():
				return
			}
		}
	}()
	return a, nil
}

// uploadPace has uploads wait for the node's budget for bulk flows, until ctx ends.
func (l *eventLoop) uploadPace(ctx context.Context) bucket.Pace {
	return func(most int) int {
		granted := make(chan int, 1)
		l.inbox.post(func() { l.node.AskToUpload(most, func(bytes int) { granted <- bytes }) })
		select {
		case bytes := <-granted:
			return bytes
		case <-ctx.Done():
			return most
		}
	}
}
