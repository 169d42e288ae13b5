package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
)

// The simulator is deterministic, so a second cluster that plays the same seed is an exact copy, on a network of its own.
func TestACopyOfAClusterDeletesNothingFromTheOriginalsArchive(t *testing.T) {
	if knownbug.Expect(t, "copy-shares-the-archive", `the copy has deleted`) {
		return
	}
	config := archiving(time.Millisecond)
	config.Seed = *seed
	original, drill := newStory(t, config), newStory(t, config)
	drill.archiveMany(2)
	events := append(original.archiveMany(2), original.archiveMany(2)...)
	original.untilEvicted()
	needed := original.Bucket.Names(".pack")

	drill.Bucket.Objects, drill.ArchiveHarmed = original.Bucket.Objects, true
	for range 20 {
		drill.save("only a drill")
		drill.Run(time.Second)
	}
	for _, name := range needed {
		original.expect(original.Bucket.Objects[name] != nil, "the copy has deleted %s, and the original's disks have given up all below %d", name, original.evicted())
	}
	original.end(events...)
}
