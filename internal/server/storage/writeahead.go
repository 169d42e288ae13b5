package storage

import "github.com/harborline/tideline/internal/trial"
import "github.com/harborline/tideline/internal/server/storage/logfile"

// A log that has no spare to overwrite (recycle.go) would lengthen its file with every batch. So a small batch that does
// so brings zeros for the next few to overwrite. They are a tail like that of a recycled file, and are cut off with it.

const (
	// The zeros are for batchesAhead more batches of the same size, and at least leastAheadBytes.
	batchesAhead, leastAheadBytes = 16, 64 << 10
	// A batch beyond largestAheadBatch brings none. Writing its bytes twice would cost more than lengthening the file does.
	largestAheadBatch = 64 << 10
)

// padded returns a batch with the zeros that should be written after it.
func (l *recordLog) padded(h *head, batch logfile.Batch) []byte {
	end := batch.End()
	switch size := int64(len(batch.Bytes)); {
	case end <= h.length:
		// The kernel would first read a block that is written only in part, unless it was still in the page cache.
		end = min(wholeBlocks(end), h.length)
	case !trial.NoZeros && h == &l.live && size <= largestAheadBatch && !l.space.isTight():
		ahead := min(max(batchesAhead*size, leastAheadBytes), h.fileBytes/16)
		end = max(end, min(wholeBlocks(end+ahead), h.fileBytes))
	}
	return append(batch.Bytes, make([]byte, end-batch.End())...)
}

func wholeBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }
