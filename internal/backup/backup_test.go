package backup

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	return fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		cursor("before-loss", 22), cursor("between", 34), cursor("end", 99), cursor("on", 33), cursor("trimmed", 12),
		page(10, 0, 10, "ab"), page(20, 0, 20, "cd"), page(20, 31, 0, ""), page(20, 0, 31, "efg"),
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 7}}},
	})
}

func fileOf(t *testing.T, parts []*api.BackupPart) []byte {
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
	if _, err := Verify(io.MultiReader(bytes.NewReader(file), bytes.NewReader(file[len(formatLine(api.PlainBackupFormat)):])), quiet); err == nil {
		t.Error("two backups in one file passed")
	}
	if _, err := Verify(strings.NewReader(formatLine(api.BackupFormat+1)), quiet); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("a later format gave %v", err)
	}
}

// restore returns a client of a new cluster, into which it has restored file.
func restore(t *testing.T, file []byte) (*client.Client, *Contents, Restored) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	contents, err := Verify(bytes.NewReader(file), quiet)
	check(t, err)
	restored, err := Restore(t.Context(), c, bytes.NewReader(file), contents, Options{}, quiet)
	check(t, err)
	return c, contents, restored
}

func TestRestoreHidesNoGap(t *testing.T) {
	c, contents, restored := restore(t, overtaken(t))
	if !slices.Equal(restored.OvertakenCursors, []string{"trimmed", "before-loss"}) || contents.Losses != 1 {
		t.Errorf("%v were overtaken, with %d losses", restored.OvertakenCursors, contents.Losses)
	}

	// A second backup and restore must not forget what the first one knew.
	var second []*api.BackupPart
	check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error { second = append(second, part); return nil }))
	again, _, _ := restore(t, fileOf(t, second))

	for _, c := range []*client.Client{c, again} {
		// A resync, or a read's error for a gap, is a question mark.
		for name, want := range map[string]string{"never-saved": "cd?efg", "on": "fg", "between": "g", "end": "", "trimmed": "?cd?efg", "before-loss": "?d?efg"} {
			after, err := c.LoadCursor(t.Context(), name)
			check(t, err)
			if got := read(t, c, after); got != want {
				t.Errorf("after the cursor %q come %q, want %q", name, got, want)
			}
			if after == "" {
				continue
			}
			if got := watch(t, c, after); got != want {
				t.Errorf("a watch from the cursor %q gives %q, want %q", name, got, want)
			}
		}
	}
}

func read(t *testing.T, c *client.Client, after client.Cursor) (got string) {
	page, err := c.Read(t.Context(), "s", client.ReadOptions{After: after})
	if gap, ok := errors.AsType[*client.GapError](err); ok {
		return "?" + read(t, c, gap.Resume)
	}
	check(t, err)
	for _, e := range page.Events {
		got += string(e.Data)
	}
	if page.More {
		got += read(t, c, page.Cursor())
	}
	return got
}

// watch goes on until it is current, and is resumed from its cursor after each event.
func watch(t *testing.T, c *client.Client, after client.Cursor) string {
	w, err := c.WatchStream(t.Context(), "s", client.WatchOptions{After: after})
	check(t, err)
	defer w.Close()
	for {
		switch e, err := w.Next(t.Context()); {
		case err != nil:
			t.Fatal(err)
		case e.Type == client.Resync:
			return "?" + watch(t, c, w.Cursor())
		case e.Type == client.Appended:
			return string(e.Data) + watch(t, c, w.Cursor())
		case e.Staleness < client.UnknownStaleness:
			return ""
		}
	}
}

// An append's timeout runs while it queues, so over a slow link a long queue is a failure.
func TestRestoreQueuesLittleAheadOfItsAnswers(t *testing.T) {
	const events, eventBytes, mostBytes = 80, 100_000, 5 << 20
	all := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}}}
	for offset := range uint64(events) {
		page := &api.BackupPart_Page{Events: []*api.Event{{Stream: "s", Offset: offset, Data: make([]byte, eventBytes)}}}
		all = append(all, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
	}
	file := fileOf(t, append(all, &api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: events}}}))
	contents, err := Verify(bytes.NewReader(file), quiet)
	check(t, err)
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()

	var resumed atomic.Bool
	pause := sync.OnceFunc(func() {
		for _, n := range cluster.Nodes() {
			n.Pause()
		}
		time.AfterFunc(500*time.Millisecond, func() {
			resumed.Store(true)
			for _, n := range cluster.Nodes() {
				n.Resume()
			}
		})
	})
	var unanswered uint64
	restored, err := Restore(t.Context(), c, bytes.NewReader(file), contents, Options{}, func(sent uint64) {
		if pause(); !resumed.Load() {
			unanswered = sent * eventBytes
		}
	})
	check(t, err)
	if unanswered > mostBytes || restored.Events != events {
		t.Errorf("it restored %d events, and sent %d bytes without an answer", restored.Events, unanswered)
	}
}
