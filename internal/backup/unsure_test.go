package backup

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestReadersMeetALossWhereARestoreLeavesOutWhatIsUnsure(t *testing.T) {
	t.Parallel()
	sure := &api.Event{Stream: "s", Data: []byte("a")}
	for name, page := range map[string]*api.BackupPart_Page{
		"an event":   {Events: []*api.Event{sure, {Stream: "s", Offset: 1, Unsure: true}}},
		"a deletion": {Events: []*api.Event{sure}, LeftOut: []*api.BackupPart_Floor{{Name: "s", Offset: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, []*api.BackupPart{
				{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
				{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "reader", Next: new(uint64(1))}}},
				{Part: &api.BackupPart_Page_{Page: page}},
				{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: uint64(len(page.Events))}}},
			})
			contents, err := Verify(bytes.NewReader(file), quiet)
			check(t, err)
			c, _ := start(t, 1)
			done, err := Restore(t.Context(), c, bytes.NewReader(file), contents, Options{Unsure: DropUnsure}, quiet)
			if check(t, err); !slices.Equal(done.OvertakenCursors, []string{"reader"}) {
				t.Errorf("the overtaken cursors are %q", done.OvertakenCursors)
			}
			first, err := c.Read(t.Context(), "s", client.ReadOptions{})
			check(t, err)
			if _, err = c.Read(t.Context(), "s", client.ReadOptions{After: first.Cursor()}); len(first.Events) != 1 || !errors.Is(err, client.ErrLost) {
				t.Errorf("a reader gets %d events, and then %v", len(first.Events), err)
			}
		})
	}
}

func TestAnUnsureValueIsServedOnlyIfTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	file := fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "owner", Value: []byte("a")}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{UnsureState: []string{"owner"}}}},
	})
	for choice, want := range map[Unsure]error{"": client.ErrLost, DropUnsure: client.ErrLost, KeepUnsure: nil} {
		t.Run(string(choice), func(t *testing.T) {
			t.Parallel()
			contents, err := Verify(bytes.NewReader(file), quiet)
			check(t, err)
			c, cluster := start(t, 1)
			_, err = Restore(t.Context(), c, bytes.NewReader(file), contents, Options{Unsure: choice}, quiet)
			check(t, err)
			check(t, cluster.WaitRepaired(t.Context()))
			if _, err := c.LoadCursor(t.Context(), "owner"); !errors.Is(err, want) {
				t.Errorf("the value gives %v, want %v", err, want)
			}
		})
	}
}

func TestAKeptUnsureValueKeepsItsMark(t *testing.T) {
	t.Parallel()
	parts := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}}}
	var unsure []string
	for i, key := range strings.Split("abcdefghijklmnop", "") {
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: key, Value: []byte("old")}}})
		if i%2 == 0 {
			unsure = append(unsure, key)
		}
	}
	file := fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{UnsureState: unsure}}}))
	for _, shards := range []int{2, 4} { // The second restores a backup of the first.
		c, cluster := start(t, shards)
		_, err := restoreInto(t, c, file, quiet)
		check(t, err)
		check(t, cluster.WaitRepaired(t.Context()))
		_, err = c.Put(t.Context(), unsure[0], []byte("new"), client.PutOptions{})
		check(t, err)
		unsure = unsure[1:]
		values, err := c.Values(t.Context(), "")
		check(t, err)
		got, err := c.Get(t.Context(), unsure[0])
		if check(t, err); len(values) != 16 || !got.Unsure {
			t.Errorf("in %d shards there are %d values, and an unsure one is %+v", shards, len(values), got)
		}
		for _, v := range values {
			if v.Unsure != slices.Contains(unsure, v.Key) {
				t.Errorf("in %d shards, the value is %+v", shards, v)
			}
		}
		file = take(t, c, func(*api.BackupPart) {})
	}
}

func TestAnUnsureCursorSaysResyncFirst(t *testing.T) {
	t.Parallel()
	c, _ := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "sure", Next: new(uint64(1))}}},
		{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "unsure", Next: new(uint64(1))}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Events: []*api.Event{{Stream: "s", Data: []byte("a")}, {Stream: "s", Offset: 1, Data: []byte("b")}}}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 2, UnsureState: []string{"unsure"}}}},
	}), quiet)
	check(t, err)
	for name, want := range map[string][]client.EventType{"sure": {client.Appended}, "unsure": {client.Resync, client.Appended}} {
		cursor, revision, err := c.LoadCursorRevision(t.Context(), name)
		check(t, err)
		if listed, err := c.SavedCursors(t.Context()); listed[name] != cursor {
			t.Errorf("the %s cursor is loaded as %q, and listed as %q: %v", name, cursor, listed[name], err)
		}
		_, err = c.Read(t.Context(), "s", client.ReadOptions{After: cursor})
		if _, gap := errors.AsType[*client.GapError](err); gap != (name == "unsure") {
			t.Errorf("a read from the %s cursor gives %v", name, err)
		}
		w, err := c.WatchStream(t.Context(), "s", client.WatchOptions{After: cursor})
		check(t, err)
		defer w.Close()
		var got []client.EventType
		e := client.Event{Type: client.Progress}
		for e.Type != client.Appended {
			e, err = w.Next(t.Context())
			if check(t, err); e.Type != client.Progress {
				got = append(got, e.Type)
			}
		}
		if !slices.Equal(got, want) || string(e.Data) != "b" {
			t.Errorf("a watch from the %s cursor gives %v, and then %q", name, got, e.Data)
		}
		_, err = c.SaveCursorWith(t.Context(), name, w.Cursor(), client.SaveOptions{IfRevision: &revision})
		check(t, err)
		if cursor, err = c.LoadCursor(t.Context(), name); cursor != w.Cursor() {
			t.Errorf("%q is saved, and %q loaded: %v", w.Cursor(), cursor, err)
		}
	}
}
