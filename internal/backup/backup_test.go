package backup

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func quiet[T any](T) {}

// overtaken returns a backup of one shard, in which retention rose to offset 20
// after the first page, and records below 31 were lost. Each payload is a letter.
func overtaken(t *testing.T) []byte {
	cursor := func(name string, next uint64) *api.BackupPart {
		return &api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: name, Next: &next}}}
	}
	page := func(horizon, lostUntil, offset uint64, letters string) *api.BackupPart {
		p := &api.BackupPart_Page{Horizon: horizon, LostUntil: lostUntil}
		for i := range letters {
			p.Events = append(p.Events, &api.Event{Stream: "s", Offset: offset + 2*uint64(i), Data: []byte{letters[i]}})
		}
		return &api.BackupPart{Part: &api.BackupPart_Page_{Page: p}}
	}
	parts := []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		cursor("before-loss", 22), cursor("between", 34), cursor("end", 99), cursor("on", 33), cursor("trimmed", 12),
		page(10, 0, 10, "ab"), page(20, 0, 20, "cd"), page(20, 31, 0, ""), page(20, 0, 31, "efg"),
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 7}}},
	}
	var file bytes.Buffer
	_, err := Write(&file, func() (part *api.BackupPart, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}, quiet)
	check(t, err)
	return file.Bytes()
}

func TestDamageIsNeverRestored(t *testing.T) {
	file := overtaken(t)
	decode := func(file []byte) (all []string) {
		for part := range parts(bytes.NewReader(file)) {
			all = append(all, part.String())
		}
		return all
	}
	for i := range file {
		if _, err := Verify(bytes.NewReader(file[:i]), quiet); err == nil {
			t.Errorf("the first %d of %d bytes passed", i, len(file))
		}
		flipped := slices.Clone(file)
		flipped[i] ^= 1 << (i % 8)
		// A few bits of Zstandard's headers change nothing.
		if _, err := Verify(bytes.NewReader(flipped), quiet); err == nil && !reflect.DeepEqual(decode(flipped), decode(file)) {
			t.Errorf("a flipped bit in byte %d passed", i)
		}
	}
	if _, err := Verify(io.MultiReader(bytes.NewReader(file), bytes.NewReader(file[len(formatLine):])), quiet); err == nil {
		t.Error("two backups in one file passed")
	}
	if _, err := Verify(strings.NewReader(formatName+"2\n"), quiet); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("a later format gave %v", err)
	}
}

func TestRestoreHidesNoGap(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	file := overtaken(t)
	contents, err := Verify(bytes.NewReader(file), quiet)
	check(t, err)
	restored, err := Restore(t.Context(), c, bytes.NewReader(file), contents, quiet)
	check(t, err)
	if !slices.Equal(restored.DroppedCursors, []string{"trimmed", "before-loss"}) || contents.Losses != 1 {
		t.Errorf("%v were dropped, with %d losses", restored.DroppedCursors, contents.Losses)
	}

	for name, want := range map[string]string{"never-saved": "cdefg", "on": "fg", "between": "g", "end": ""} {
		after, err := c.LoadCursor(t.Context(), name)
		check(t, err)
		page, err := c.Read(t.Context(), "s", client.ReadOptions{After: after})
		check(t, err)
		var got []byte
		for _, e := range page.Events {
			got = append(got, e.Data...)
		}
		if string(got) != want {
			t.Errorf("after the cursor %q come %q, want %q", name, got, want)
		}
	}
}
