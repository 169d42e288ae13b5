package archive

import (
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Highest implements history.Archive. It reads only the objects' names.
func (a *Archive) Highest(of history.ArchivedShard) (highest record.Offset, _ error) {
	sizes, err := a.bucket.List(folderOf(of))
	for name := range sizes {
		if o, _, ok := parseName(name); ok {
			highest = max(highest, o.Range.To)
		}
	}
	return highest, err
}
