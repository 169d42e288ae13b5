package place

import (
	"errors"
	"reflect"
	"testing"
)

// A cursor means what it was made from, and with any one character changed it means nothing.
func FuzzCursor(f *testing.F) {
	f.Add(uint64(1), uint32(0), uint64(0), uint64(NotBegun), uint(0), byte('x'))
	f.Add(uint64(1<<63), uint32(255), uint64(1<<40), uint64(3), uint(27), byte('\n'))
	f.Add(uint64(7), uint32(0), uint64(1), uint64(4), uint(1), byte('a'))
	f.Add(uint64(7), uint32(0), uint64(1), uint64(2), uint(30), byte('b'))
	f.Fuzz(func(t *testing.T, cluster uint64, first uint32, a, b uint64, at uint, char byte) {
		want := Place{cluster, Source(at), first, []uint64{a, b}, Missed(char % 3), nil, int64(a % 2 * b)}
		want.Set(0, a%3, a) // The two are of the first history, of one other, or of different ones.
		want.Set(1, b%3, b)
		cursor := want.String()
		if got, err := Parse(cursor); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%v came back as %v, %v", want, got, err)
		}
		changed := []byte(cursor)
		changed[at%uint(len(changed))] = char
		if got, err := Parse(string(changed)); string(changed) != cursor && !errors.Is(err, ErrBad) {
			t.Fatalf("%q, changed to %q, gave %v, %v", cursor, changed, got, err)
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add("")
	f.Add(Place{Cluster: 7, Source: LogSource, First: 2, Next: []uint64{1000}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		p, err := Parse(text)
		if (err == nil && len(p.Next) == 0) || (err != nil && !errors.Is(err, ErrBad)) {
			t.Fatalf("%q gave %v, %v", text, p, err)
		}
	})
}

func TestAPlaceReachesOnlyThoseThatAreNowhereAheadOfIt(t *testing.T) {
	at := func(first uint32, next ...uint64) Place { return Place{Cluster: 7, First: first, Next: next} }
	restored := Place{Cluster: 7, Next: []uint64{9}, Missed: MissedRegistry}
	for _, c := range []struct {
		from, to Place
		want     bool
	}{
		{at(2, 5), at(2, 6), true},
		{at(2, 5), at(2, 5), true},
		{at(2, 5), at(2, 4), false},
		{at(2, 5), at(3, 6), false},
		{at(2, 5), Place{Cluster: 8, First: 2, Next: []uint64{6}}, false},
		{at(0, 5, 5), at(0, 9, 4), false},
		{at(0, 5, NotBegun), at(0, 5, 0), true},
		{at(0, 5, 0), at(0, 5, NotBegun), false},
		{at(0, 5), at(0, 6, 6), false},
		{restored, at(0, NotBegun, 1), true},
		{restored, at(0, 8), false},
	} {
		if got := c.to.Reaches(c.from); got != c.want {
			t.Errorf("from %+v to %+v: got %t", c.from, c.to, got)
		}
	}
}

func TestACursorWithATimeHasAFormatThatTheLastReleaseReads(t *testing.T) {
	const newestOfTheLastRelease = 4
	b, err := encoding.DecodeString(Place{Cluster: 7, Source: LogSource, Next: []uint64{5}, NotBefore: 1 << 40}.String())
	if err != nil || b[0] > newestOfTheLastRelease {
		t.Errorf("it is %x, %v", b, err)
	}
}
