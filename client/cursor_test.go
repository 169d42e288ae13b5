package client

import (
	"errors"
	"reflect"
	"strings"
	"testing"
)

func TestABadCursorSaysWhatIsWrong(t *testing.T) {
	cluster := Cluster{ID: 7, Shards: 4}
	good := cluster.CursorAt(2, 1000)
	if next, err := cluster.offset(good, 2); next != 1000 || err != nil {
		t.Fatalf("a good cursor gave %d, %v", next, err)
	}
	for cursor, want := range map[Cursor]string{
		"hello!":                         "garbled",
		good[:len(good)-2]:               "garbled",
		Cluster{ID: 8}.CursorAt(2, 1000): "from cluster 0000000000000008",
		cluster.CursorAt(3, 1000):        "for shard 3, not shard 2",
		place{cluster: 7, next: []uint64{1, 2, 3, 4}}.cursor(): "for all 4 shards",
		cluster.CursorAt(2, notBegun):                          "snapshot",
	} {
		if _, err := cluster.offset(cursor, 2); !errors.Is(err, ErrBadCursor) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", cursor, err, want)
		}
	}
}

func TestAPartialListingsCursorAsksForTheMissingSnapshots(t *testing.T) {
	l := Listing{Shards: []ShardState{{Shard: 1, Next: 10}, {Shard: 2, Next: 0}}, Missing: []uint32{0, 3}, cluster: 7}
	next, err := Cluster{ID: 7}.offsets(l.Cursor(), anySource, 0, 4)
	if want := []uint64{notBegun, 10, 0, notBegun}; err != nil || !reflect.DeepEqual(next, want) {
		t.Errorf("got %v, %v, want %v", next, err, want)
	}
}

// A cursor means what it was made from, and with any one character changed it means nothing.
func FuzzCursor(f *testing.F) {
	f.Add(uint64(1), uint32(0), uint64(0), uint64(notBegun), uint(0), byte('x'))
	f.Add(uint64(1<<63), uint32(255), uint64(1<<40), uint64(3), uint(27), byte('\n'))
	f.Fuzz(func(t *testing.T, cluster uint64, first uint32, a, b uint64, at uint, char byte) {
		want := place{cluster, source(at), first, []uint64{a, b}, missed(char % 3)}
		cursor := want.cursor()
		if got, err := parseCursor(cursor); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%v came back as %v, %v", want, got, err)
		}
		changed := []byte(cursor)
		changed[at%uint(len(changed))] = char
		if got, err := parseCursor(Cursor(changed)); Cursor(changed) != cursor && !errors.Is(err, ErrBadCursor) {
			t.Fatalf("%q, changed to %q, gave %v, %v", cursor, changed, got, err)
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add("")
	f.Add(string(cursorAt(7, logSource, 2, 1000)))
	f.Fuzz(func(t *testing.T, text string) {
		p, err := parseCursor(Cursor(text))
		if (err == nil && len(p.next) == 0) || (err != nil && !errors.Is(err, ErrBadCursor)) {
			t.Fatalf("%q gave %v, %v", text, p, err)
		}
	})
}
