package salvage

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// eventThen returns the remains of a shard with an event, and a record that removes it.
func eventThen(kind record.Kind, fields record.Fields, unsureFrom record.Offset) *Remains {
	entries := []record.Entry{
		{Epoch: 1, Offset: 0, Record: record.Parts{Kind: record.Event, Name: "orders", Data: []byte("paid")}.Encode()},
		{Epoch: 1, Offset: 1, Record: record.Parts{Kind: kind, Name: "orders", Fields: fields, Data: codec.Append(nil, []any{record.Trim{Before: 2, At: 1}, 2})}.Encode()},
	}
	log := piece{record.Range{To: 2}, func(take func(batch) error) error { return take(batch{entries: entries}) }}
	info := new(shardmap.Shard)
	return &Remains{
		known:  &shardmap.Map{Shards: []*shardmap.Shard{info}},
		shards: []shardRemains{{floors: info.Floors(), pieces: []piece{log}, end: 2, unsureFrom: unsureFrom}},
	}
}

func TestADeletionThatMayHaveBeenRefusedLeavesItsEventsAsTheyWere(t *testing.T) {
	conditional := record.Fields{}.With(record.TagConditional, nil)
	trim := record.Fields{}.With(record.TagMachine, []byte(api.StreamsMachine))
	recovered := eventThen(record.Deleted, nil, 2)
	recovered.known.Shards[0].Unsure = record.Ranges{{From: 1, To: 2}}
	for name, c := range map[string]struct {
		remains *Remains
		unsure  []bool
		spared  int
	}{
		"committed":              {eventThen(record.Deleted, conditional, 2), nil, 0},
		"without a condition":    {eventThen(record.Deleted, nil, 1), []bool{false}, 1},
		"a committed trim":       {eventThen(record.Command, trim, 2), nil, 0},
		"an unsure trim":         {eventThen(record.Command, trim, 1), []bool{false}, 1},
		"of an unsure event":     {eventThen(record.Command, trim, 0), []bool{true}, 1},
		"left out by a recovery": {recovered, []bool{false}, 0},
		"perhaps refused":        {eventThen(record.Deleted, conditional, 1), []bool{false}, 1},
	} {
		var unsure []bool
		var listed int
		for part, err := range c.remains.Parts() {
			if err != nil {
				t.Fatal(err)
			}
			listed += len(part.GetPage().GetLeftOut())
			for _, e := range part.GetPage().GetEvents() {
				unsure = append(unsure, e.Unsure)
			}
		}
		if c.remains.Spared["orders"] != c.spared || listed != c.spared {
			t.Errorf("%s: the spared events are %v", name, c.remains.Spared)
		}
		if !slices.Equal(unsure, c.unsure) {
			t.Errorf("%s: the events' marks are %v, want %v", name, unsure, c.unsure)
		}
	}
}

func TestACursorFromBeyondTheRemainsSaysResync(t *testing.T) {
	for next, want := range map[uint64]bool{2: false, 3: true} {
		r := eventThen(record.Event, nil, 2)
		cursor := record.Parts{Kind: record.CursorSaved, Name: "reader", Data: []byte(place.Place{Next: []uint64{next}}.String())}.Encode()
		log := piece{record.Range{To: 1}, func(take func(batch) error) error {
			return take(batch{entries: []record.Entry{{Epoch: 1, Record: cursor}}})
		}}
		r.known.Shards, r.shards = append(r.known.Shards, new(shardmap.Shard)), append(r.shards, shardRemains{pieces: []piece{log}, end: 1, unsureFrom: 1})
		contents, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {})
		if err != nil {
			t.Fatal(err)
		}
		if len(contents.Cursors) != 1 || contents.Cursors[0].Overtaken != want {
			t.Errorf("a cursor at offset %d is saved as %v", next, contents.Cursors)
		}
	}
}

func TestWhatAnArchiveHasRemovedSinceADiskStoppedIsLacking(t *testing.T) {
	for floor, lacks := range []bool{true, false} {
		r := eventThen(record.Event, nil, 2)
		stub := record.Entry{Epoch: 1, Record: record.Parts{Kind: record.Event, Name: "orders"}.Encode().Stub()}
		pack := piece{record.Range{To: 1}, func(take func(batch) error) error { return take(batch{entries: []record.Entry{stub}}) }}
		r.shards[0] = shardRemains{floors: record.Floors{{Offset: record.Offset(floor)}}, pieces: []piece{pack}, uploadedSince: record.Ranges{pack.Range}, end: 1, unsureFrom: 1}
		r.shards[0].saved.Next = 1
		if contents, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {}); err != nil || (contents.Unaccepted > 0) != lacks {
			t.Errorf("with the floor %d, the backup lacks %v, and gives %v", floor, r.Lacks, err)
		}
	}
}

func TestABackupThatLacksHeadsIsIncomplete(t *testing.T) {
	for name, c := range map[string]struct {
		pieces []piece
		lacks  int
	}{
		"whole":   {[]piece{{record.Range{From: 1, To: 4}, func(func(batch) error) error { return nil }}}, 0},
		"damaged": {[]piece{{record.Range{From: 1, To: 4}, func(func(batch) error) error { return errGone }}}, 1},
		"missing": {nil, 1},
	} {
		r := eventThen(record.Event, nil, 4)
		r.known.Shards[0].Horizon, r.known.Shards[0].Remembered = 4, &shardmap.Remembered{From: 1}
		r.shards[0].pieces, r.shards[0].saved.Next, r.shards[0].end = c.pieces, 4, 4
		contents, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {})
		if err != nil || contents.Unaccepted != c.lacks || contents.Losses != c.lacks || len(r.Lacks) != c.lacks {
			t.Errorf("%s: the backup lacks %v, and gives %v", name, r.Lacks, err)
		}
	}
}

func TestACommitNoteVouchesOnlyForItsOwnEpoch(t *testing.T) {
	event := record.Parts{Kind: record.Event, Name: "orders"}.Encode()
	note := func(below byte) record.Record {
		return record.Parts{Kind: record.Command, Fields: record.Fields{}.With(record.TagMachine, []byte(streams.CommitNotes.Name)), Data: []byte{below}}.Encode()
	}
	for name, c := range map[string]struct {
		entries []record.Entry
		want    record.Offset
	}{
		"one epoch":               {[]record.Entry{{Epoch: 1, Record: event}, {Epoch: 1, Record: event}, {Epoch: 1, Record: note(2)}}, 2},
		"a tail that may be void": {[]record.Entry{{Epoch: 1, Record: event}, {Epoch: 3, Record: event}, {Epoch: 3, Record: note(2)}}, 0},
		"a note in each":          {[]record.Entry{{Epoch: 1, Record: event}, {Epoch: 1, Record: note(1)}, {Epoch: 3, Record: event}, {Epoch: 3, Record: note(3)}}, 3},
	} {
		var s shardRemains
		for i, e := range c.entries {
			e.Offset = record.Offset(i)
			s.pieces = append(s.pieces, piece{record.Range{From: e.Offset, To: e.Offset + 1}, func(take func(batch) error) error { return take(batch{entries: []record.Entry{e}}) }})
		}
		if s.heedCommitNotes(); s.unsureFrom != c.want {
			t.Errorf("%s: the records are unsure from %d, want %d", name, s.unsureFrom, c.want)
		}
	}
}

func TestAValueThatMayNeverHaveBeenCommittedIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		unsureFrom record.Offset
		recovered  record.Ranges
		want       []string
	}{
		"committed":            {3, nil, nil},
		"a put":                {2, nil, []string{"owner"}},
		"a deletion":           {1, nil, []string{"gone", "owner"}},
		"left by a recovery":   {3, record.Ranges{{From: 2, To: 3}}, []string{"owner"}},
		"written again surely": {3, record.Ranges{{To: 1}}, nil},
	} {
		var entries []record.Entry
		for i, put := range [][2]string{{"owner", "nobody"}, {"gone", ""}, {"owner", "a"}} {
			entries = append(entries, record.Entry{Epoch: 1, Offset: record.Offset(i), Record: record.Parts{Kind: record.CursorSaved, Name: put[0], Data: []byte(put[1])}.Encode()})
		}
		r := eventThen(record.Event, nil, c.unsureFrom)
		r.shards[0].pieces = []piece{{record.Range{To: 3}, func(take func(batch) error) error { return take(batch{entries: entries}) }}}
		r.known.Shards[0].Unsure = c.recovered
		if contents, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {}); err != nil || !slices.Equal(contents.UnsureState, c.want) {
			t.Errorf("%s: the backup has %+v, and gives %v", name, contents, err)
		}
	}
}

func TestAnArchiveFromBeforeTheUpgradeWithoutItsFirstPackLacksHeads(t *testing.T) {
	snapshot := firstSnapshot()
	snapshot.Shard.Horizon, snapshot.Shard.Remembered, snapshot.State.Next = 4, new(shardmap.Remembered), 4
	r := &Remains{known: &shardmap.Map{Shards: []*shardmap.Shard{snapshot.Shard}}}
	s := archivedShard{known: r.known}
	s.Snapshot, s.Snapshots = snapshot, []shardmap.Object{{Range: record.Range{To: 4}}}
	left, err := s.remains(4)
	if err != nil {
		t.Fatal(err)
	}
	r.shards = []shardRemains{left}
	if _, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {}); err != nil {
		t.Fatal(err)
	}
	if len(r.Lacks) == 0 {
		t.Error("the backup passes for complete")
	}
}
