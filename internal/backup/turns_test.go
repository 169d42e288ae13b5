package backup

import (
	"bytes"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/operator"
)

// A restore under --max-bytes keeps the end of the file, which must therefore have every shard's newest events.
func TestShardsTakeTurnsThoughTheirOffsetsHaveSkipped(t *testing.T) {
	t.Parallel()
	const events = 10 * Rounds
	c, _ := start(t, 2)
	for shard := range uint32(2) {
		_, err := c.Append(t.Context(), nameIn(shard, "s"), bytes.Fields(bytes.Repeat([]byte("x "), events))...)
		check(t, err)
	}
	_, err := operator.New(c).RaiseFloor(t.Context(), 0)
	check(t, err)
	var copied [2]int
	ahead := 0
	take(t, c, func(part *api.BackupPart) {
		copied[part.GetPage().GetShard()] += len(part.GetPage().GetEvents())
		ahead = max(ahead, copied[0]-copied[1], copied[1]-copied[0])
	})
	if copied != [2]int{events, events} || ahead > events/4 {
		t.Errorf("the backup has %v events, and one shard was %d ahead of the other", copied, ahead)
	}
}
