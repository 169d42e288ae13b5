package backup

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/groups"
)

// The group has handled the stream at offset 5, which was then deleted. It is owed the events at 1 to 3, of which 2 is parked.
func TestARestoreCountsAGapOnlyForAnEventThatTheGroupLacks(t *testing.T) {
	owed := []*api.Event{{Stream: "behind", Offset: 1}, {Stream: "parked", Offset: 2}, {Stream: "behind", Offset: 3}}
	for _, shards := range []int{1, 3} {
		for _, gone := range []uint64{0, 1, 2} {
			definition, _ := (&api.GroupDefinition{Generation: 1}).MarshalVT()
			progress := &api.BackupPart_State{Machine: groups.Ledgers.Name, Name: "workers"}
			(&groups.Change{
				Begin: &groups.Identity{Generation: 1}, Marks: groups.Marks{Next: 9},
				Backlogs: []groups.Backlog{{Stream: "behind", From: 1, End: 4, Count: 2}},
				Parked:   []groups.Parked{{Key: groups.ParkedKey{Stream: "parked", Offset: 2}}},
			}).ExportTo(progress, 0)
			r := &restoring{cluster: client.Cluster{Shards: shards}, starts: slices.Repeat([]uint64{100}, shards), contents: &Contents{
				Shards: 1, shards: []shardContents{{thinnedBelow: 6}},
				States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition}, progress},
			}}
			if shards > 1 {
				check(t, r.followGroups())
			}
			r.followPlaces()
			for _, e := range owed {
				if next := *r.ends[r.cluster.ShardOf(e.Stream)] + 1; e.Offset != gone {
					*r.sending(0, e) = next
				}
			}
			gap := slices.ContainsFunc(r.movedStates()[1].Places, func(p *api.BackupPart_Place) bool { return p.Overtaken })
			if gap != (gone != 0) {
				t.Errorf("with %d shards and without the event at %d, there is a gap: %t", shards, gone, gap)
			}
		}
	}
}
