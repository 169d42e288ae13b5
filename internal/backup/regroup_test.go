package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// manyStreams is how many backlogs one record takes.
const manyStreams = 4096

func TestMoreShardsNeitherSkipNorRepeatAnEvent(t *testing.T) {
	for seed, streams := range []int{1, 10, 100, 20 * manyStreams, 20 * manyStreams} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		const oldShards, newShards, floor = 3, 6, 1000
		count := min(10*streams, 8*manyStreams)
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
		r.starts = slices.Repeat([]uint64{floor}, r.cluster.Shards)
		r.followPlaces()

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
		if cursorRepeats || groupRepeats {
			t.Errorf("seed %d: the cursor repeats: %t; the group: %t", seed, cursorRepeats, groupRepeats)
		}
	}
}

// Every stream of the old shard happens to go to one new shard.
func TestAllThatAShardCanParkStaysParkedInAnHeir(t *testing.T) {
	definition, _ := (&api.GroupDefinition{Generation: 1}).MarshalVT()
	r := &restoring{cluster: client.Cluster{Shards: 2}, starts: []uint64{1 << 60, 1 << 60}, contents: &Contents{
		Shards: 1, shards: make([]shardContents, 1),
		States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition}},
	}}
	check(t, r.followGroups())
	r.followPlaces()
	sent, old := map[groups.ParkedKey]bool{}, r.regroupings[0].old[0]
	old.Parked = map[groups.ParkedKey]groups.Parked{}
	for name := 0; len(sent) < api.MaxParked+manyStreams; name++ {
		e := &api.Event{Stream: fmt.Sprintf("%0*d", api.MaxNameBytes, name), Offset: uint64(len(sent)), TimeMs: 1 << 41}
		if r.cluster.ShardOf(e.Stream) != 0 {
			continue
		}
		parked := len(sent) < api.MaxParked
		if key := (groups.ParkedKey{Stream: e.Stream, Offset: record.Offset(e.Offset)}); parked {
			old.Parked[key] = groups.Parked{Key: key, Error: strings.Repeat("x", api.MaxFailureBytes)}
		}
		offset := *r.ends[0]
		*r.sending(0, e) = offset + 1
		sent[groups.ParkedKey{Stream: e.Stream, Offset: record.Offset(offset)}] = parked
	}

	machines, err := DecodeMachines(0, nil)
	check(t, err)
	ledger := machines[groups.Ledgers.Name].(*groups.Ledger)
	ledger.Driver = idleDriver{}
	for _, entry := range groups.Split(r.movedStates()[1]) {
		proposal := ledger.Import(machine.Write{Write: &api.Write{Name: "workers"}, Offset: record.Offset(*r.ends[0])}, entry)
		if entry.SizeVT() > api.MaxBatchBytes || proposal.Refusal != api.Code_OK {
			t.Fatalf("a part of the progress has %d bytes, and gets %v", entry.SizeVT(), proposal.Refusal)
		}
	}
	p := ledger.Current("workers")
	for key, wasParked := range sent {
		_, parked := p.Parked[key]
		if due := key.Offset >= p.Next || p.Backlogs[key.Stream].From == key.Offset; parked != wasParked || due == wasParked {
			t.Fatalf("the event at %d is parked: %t, and due: %t", key.Offset, parked, due)
		}
	}
}

type idleDriver struct{ groups.Driver }

func (idleDriver) Replaced(string) {}

func TestOtherShardsGiveAGroupNoEventFromBeforeItsStart(t *testing.T) {
	definition, _ := (&api.GroupDefinition{Generation: 1, NotBeforeMs: 2000}).MarshalVT()
	r := &restoring{cluster: client.Cluster{Shards: 4}, starts: slices.Repeat([]uint64{100}, 4), contents: &Contents{
		Shards: 2, shards: make([]shardContents, 2),
		States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition, Places: []*api.BackupPart_Place{{Shard: 1, Next: 1}}}},
	}}
	check(t, r.followGroups())
	r.followPlaces()
	for old, stream := range []string{nameIn(0, "unscanned"), nameIn(1, "passed")} {
		*r.sending(uint32(old), &api.Event{Stream: stream, TimeMs: 1000}) = 101
	}
	for _, entry := range r.movedStates()[1:] {
		if p, _ := groups.ProgressIn(entry); len(p.Backlogs) > 0 || p.Next != record.Offset(*r.ends[entry.Shard]) {
			t.Errorf("the group is to get %v, and all from %d", p.Backlogs, p.Next)
		}
	}
}

func TestOtherShardsKeepAGroupsCountOfGaps(t *testing.T) {
	g := regrouping{definition: new(api.BackupPart_State), shards: make([]regroupedShard, 4), old: []*groups.Progress{{Marks: groups.Marks{Gaps: 2}}, {Marks: groups.Marks{Gaps: 3}}}}
	var gaps uint64
	for _, entry := range g.progress(slices.Repeat([]*uint64{new(uint64)}, 4)) {
		p, _ := groups.ProgressIn(entry)
		gaps += p.Gaps
	}
	if gaps != 5 {
		t.Errorf("the group counts %d gaps", gaps)
	}
}

func TestAGapThatNoMemberHasBeenToldOfIsNotCountedAgain(t *testing.T) {
	for _, shards := range []int{1, 3} {
		definition, _ := (&api.GroupDefinition{Generation: 1}).MarshalVT()
		progress := &api.BackupPart_State{Machine: groups.Ledgers.Name, Name: "workers"}
		(&groups.Change{Begin: &groups.Identity{Generation: 1}, Marks: groups.Marks{Next: 9, Gaps: 1}, Parked: []groups.Parked{groups.Notice(5)}}).ExportTo(progress, 0)
		r := &restoring{cluster: client.Cluster{Shards: shards}, starts: slices.Repeat([]uint64{100}, shards), contents: &Contents{
			Shards: 1, shards: []shardContents{{horizon: 9, keptFrom: 9}},
			States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition}, progress},
		}}
		if shards > 1 {
			check(t, r.followGroups())
		}
		r.followPlaces()
		var gaps uint64
		for _, entry := range r.movedStates()[1:] {
			machines, err := DecodeMachines(0, nil)
			check(t, err)
			ledger := machines[groups.Ledgers.Name].(*groups.Ledger)
			ledger.Driver = idleDriver{}
			ledger.Import(machine.Write{Write: &api.Write{Name: "workers"}, Offset: 100}, entry)
			p := ledger.Current("workers")
			if gaps += p.Gaps; !slices.Equal(p.ParkedInOrder(), []groups.Parked{groups.Notice(p.Next)}) {
				t.Errorf("one of %d shards has the notices %v", shards, p.Parked)
			}
		}
		if gaps != 1 {
			t.Errorf("with %d shards, the group counts %d gaps", shards, gaps)
		}
	}
}

// The failing event of one stream has been trimmed, and that of another has not.
func TestFailuresStayWithTheirEventInARestore(t *testing.T) {
	for _, shards := range []int{1, 2} {
		definition, _ := (&api.GroupDefinition{Generation: 1}).MarshalVT()
		progress := &api.BackupPart_State{Machine: groups.Ledgers.Name, Name: "workers"}
		(&groups.Change{Begin: &groups.Identity{Generation: 1}, Marks: groups.Marks{Next: 9}, Backlogs: []groups.Backlog{
			{Stream: "kept", From: 1, End: 2, Count: 1, Failures: 2},
			{Stream: "trimmed", From: 2, End: 4, Count: 2, Failures: 3},
		}}).ExportTo(progress, 0)
		r := &restoring{cluster: client.Cluster{Shards: shards}, starts: slices.Repeat([]uint64{100}, shards), contents: &Contents{
			Shards: 1, shards: make([]shardContents, 1),
			States: []*api.BackupPart_State{{Machine: groups.Definitions.Name, Name: "workers", Data: definition}, progress},
		}}
		if shards > 1 {
			check(t, r.followGroups())
		}
		r.followPlaces()
		for _, e := range []*api.Event{{Stream: "kept", Offset: 1}, {Stream: "trimmed", Offset: 3}} {
			offset := *r.ends[r.cluster.ShardOf(e.Stream)]
			*r.sending(0, e) = offset + 1
		}

		failures := map[string]uint32{}
		for _, entry := range r.movedStates()[1:] {
			p, err := groups.ProgressIn(entry)
			check(t, err)
			for stream, b := range p.Backlogs {
				failures[stream] = b.Failures
			}
		}
		if failures["kept"] != 2 || failures["trimmed"] != 0 {
			t.Errorf("with %d shards, the streams' first events have the failures %v", shards, failures)
		}
	}
}
