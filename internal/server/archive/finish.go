package archive

import (
	"fmt"

	"github.com/harborline/tideline/internal/protocol/history"
)

// resumedFolder has an empty object, named FINISH-NODE, for each node that has voided the
// final markers of a shardmap.Finish. None is ever deleted, since a marker may be uploaded late.
func resumedFolder(cluster uint64) string { return fmt.Sprintf("%016x/resumed/", cluster) }

// VoidMarkers implements history.Archive.
func (a *Archive) VoidMarkers(p history.Place, finish uint64) (shared bool, _ error) {
	if _, err := a.isMarked(p); err != nil {
		return false, err
	}
	if err := a.bucket.Put(fmt.Sprintf("%s%d-%x", resumedFolder(p.Cluster), finish, p.Node), nil); err != nil {
		return false, err
	}
	voided, err := a.Voided(p.Cluster)
	return voided[finish] > 1, err
}

// Voided implements history.Archive.
func (a *Archive) Voided(cluster uint64) (map[uint64]int, error) {
	names, err := a.bucket.List(resumedFolder(cluster))
	voided := map[uint64]int{}
	for name := range names {
		var finish uint64
		if _, err := fmt.Sscanf(name, "%d-", &finish); err == nil {
			voided[finish]++
		}
	}
	return voided, err
}
