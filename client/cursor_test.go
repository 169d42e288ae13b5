package client

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/place"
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
		Cursor(place.Place{Cluster: 7, Next: []uint64{1, 2, 3, 4}}.String()): "for all 4 shards",
		cluster.CursorAt(2, place.NotBegun):                                  "snapshot",
	} {
		if _, err := cluster.offset(cursor, 2); !errors.Is(err, ErrBadCursor) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", cursor, err, want)
		}
	}
}

func TestAPartialListingsCursorAsksForTheMissingSnapshots(t *testing.T) {
	l := Listing{Shards: []ShardState{{Shard: 1, Next: 10}, {Shard: 2, Next: 0}}, Missing: []uint32{0, 3}, cluster: 7}
	next, err := Cluster{ID: 7}.offsets(l.Cursor(), place.AnySource, 0, 4)
	if want := []uint64{place.NotBegun, 10, 0, place.NotBegun}; err != nil || !reflect.DeepEqual(next, want) {
		t.Errorf("got %v, %v, want %v", next, err, want)
	}
}

// A node parses its callers' cursors in this way, and a parsed one takes many times its length.
func TestACursorIsParsedOnlyIfTheClusterCouldHaveOneSoLong(t *testing.T) {
	cluster := Cluster{ID: 7, Shards: 2000}
	longest := place.Place{Cluster: 7, Next: make([]uint64, cluster.Shards)}
	for i := range longest.Next {
		longest.Set(i, uint64(i+1), place.NotBegun-1)
	}
	if shards, err := cluster.LocateAll(Cursor(longest.String())); len(shards) != cluster.Shards {
		t.Errorf("the longest cursor gave %d shards, %v", len(shards), err)
	}
	huge := place.Place{Cluster: 7, Next: make([]uint64, 1_000_000)}
	if shards, err := cluster.LocateAll(Cursor(huge.String())); !errors.Is(err, ErrBadCursor) || !strings.Contains(err.Error(), "too long") {
		t.Errorf("a cursor of a million shards gave %d, %v", len(shards), err)
	}
}
