package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestOtherShardsSkipNoEventAndRepeatNoneInSilence(t *testing.T) {
	for seed, streams := range []int{1, 10, 100, 20 * maxBacklogs, 20 * maxBacklogs} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		const oldShards, newShards, floor = 3, 2, 1000
		count := min(10*streams, 8*maxBacklogs)
		cursor := &api.BackupPart_SavedCursor{}
		for range oldShards {
			cursor.Nexts = append(cursor.Nexts, random.Uint64N(uint64(count/oldShards)))
		}
		definition, _ := (&api.GroupDefinition{Generation: 1}).MarshalVT()
		r := &restoring{cluster: client.Cluster{Shards: newShards}, contents: &Contents{
			Shards: oldShards, shards: make([]shardContents, oldShards), Cursors: []*api.BackupPart_SavedCursor{cursor},
			States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition, Places: placesOf(cursor)}},
		}}
		if err := r.followGroups(); err != nil {
			t.Fatal(err)
		}
		r.followPlaces(floor)

		due := map[*api.Event]bool{}
		var oldEnds [oldShards]uint64
		for range count {
			e := &api.Event{Stream: fmt.Sprint(random.IntN(streams))}
			old, offset := api.ShardOf(e.Stream, oldShards), *r.ends[r.cluster.ShardOf(e.Stream)]
			e.Offset, oldEnds[old] = oldEnds[old], oldEnds[old]+1
			*r.sending(old, e) = offset + 1
			due[e], e.Offset = e.Offset >= cursor.Nexts[old], offset
		}

		moved, progress := r.moveCursor(cursor), []*groups.Progress{}
		for _, entry := range r.movedStates()[1:] {
			p, _ := groups.ProgressIn(entry)
			progress = append(progress, p)
		}
		var cursorRepeats, groupRepeats bool
		for e, due := range due {
			shard, offset := r.cluster.ShardOf(e.Stream), record.Offset(e.Offset)
			backlog := progress[shard].Backlogs[e.Stream]
			byCursor, byGroup := e.Offset >= moved.nexts[shard], offset >= progress[shard].Next || backlog.From <= offset && offset < backlog.End
			if due && (!byCursor || !byGroup) {
				t.Fatalf("seed %d: the cursor (%t) or the group (%t) doesn't get %v", seed, byCursor, byGroup, e)
			}
			cursorRepeats, groupRepeats = cursorRepeats || byCursor != due, groupRepeats || byGroup != due
		}
		if cursorRepeats != moved.repeats || groupRepeats != (r.result.Repeating != nil) || groupRepeats && streams <= maxBacklogs {
			t.Errorf("seed %d: the cursor repeats: %t, and says %t; the group: %t, and says %v", seed, cursorRepeats, moved.repeats, groupRepeats, r.result.Repeating)
		}
	}
}
