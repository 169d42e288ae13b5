package pack

import (
	"io"
	"iter"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

var everywhere = record.Range{To: math.MaxUint64}

func collect[T any](items iter.Seq2[T, error]) (all []T, _ error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

// A model is a Directory without files.
type model []*Cut

func (m model) extents(f record.Filter, within record.Range) (extents []Extent) {
	for _, c := range m {
		var x Extent
		for _, e := range c.entries {
			if f.Matches(e.Record) {
				if x.Records == 0 {
					x.From = e.Offset
				}
				x.To, x.Records, x.Bytes = e.Offset+1, x.Records+1, x.Bytes+uint64(len(e.Record))
			}
		}
		if x.Records > 0 && max(x.From, within.From) < min(x.To, within.To) {
			extents = append(extents, x)
		}
	}
	return extents
}

func (m model) streams(prefix, after string) (streams []Stream) {
	all := map[string]Stream{}
	for _, c := range m {
		for _, e := range c.entries {
			if name := string(e.Record.Name()); e.Record.Kind() == record.Event && strings.HasPrefix(name, prefix) && (after == "" || name > after) {
				s, seen := all[name]
				if !seen {
					s.Name, s.From = name, e.Offset
				}
				s.To, s.Records, s.Bytes = e.Offset+1, s.Records+1, s.Bytes+uint64(len(e.Record))
				all[name] = s
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		streams = append(streams, all[name])
	}
	return streams
}

func withCut(d Directory, c *Cut, l layout) Directory {
	return must(d.With(must(openTable(written(c.writeTable, l)))))
}

func merged(d Directory, expiry Expiry, l layout) Directory {
	if !d.MergeDue() {
		return d
	}
	return must(d.With(must(openTable(written(func(to io.Writer, l layout) error { return d.merge(to, expiry, l) }, l)))))
}

func TestADirectoryAnswersAsItsRecordsWould(t *testing.T) {
	for seed := range uint64(6) {
		h, l := newHistory(seed), []layout{tinyLayout, tableLayout}[seed%2]
		var d Directory
		var m model
		for range 75 {
			m = append(m, h.cut(1+h.IntN(12)))
			if d = withCut(d, m[len(m)-1], l); h.IntN(5) > 0 { // Some merges are put off.
				d = merged(d, Expiry{}, l)
			}
			offset := func() record.Offset {
				entries := m[h.IntN(len(m))].entries
				return entries[h.IntN(len(entries))].Offset + record.Offset(h.IntN(2))
			}
			for range 10 {
				f, within := record.Filter{Class: record.Stream + record.Class(h.IntN(2)), Name: h.name()}, record.Range{From: offset(), To: offset()}
				want, backward := m.extents(f, within), h.IntN(2) == 0
				if backward {
					slices.Reverse(want)
				}
				if got := must(collect(d.Extents(f, within, backward))); !slices.Equal(got, want) {
					t.Fatalf("seed %d: the extents of %v in %v are %v, not %v", seed, f, within, got, want)
				}
				f.Class = record.Stream
				all := append([]Extent{{}}, m.extents(f, everywhere)...)
				if got := must(d.Head(f.Name)); got != all[len(all)-1].To {
					t.Fatalf("seed %d: the head of %q is %d, and its extents are %v", seed, f.Name, got, all[1:])
				}
			}
			prefix, after := h.name(), []string{"", h.name()}[h.IntN(2)]
			prefix = prefix[:h.IntN(len(prefix)+1)]
			if got, want := must(collect(d.Streams(prefix, after))), m.streams(prefix, after); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: the streams of %q after %q are %v, not %v", seed, prefix, after, got, want)
			}
		}
	}
}

func TestADirectoryHasATableForEachDigitOfItsCuts(t *testing.T) {
	h := newHistory(1)
	var d Directory
	for cuts := int64(1); cuts <= 600; cuts++ {
		d = merged(withCut(d, h.cut(1), tableLayout), Expiry{}, tableLayout)
		if want := len(strings.ReplaceAll(strconv.FormatInt(cuts, fanOut), "0", "")); len(d.Tables()) != want || d.MergeDue() {
			t.Fatalf("%d cuts are in %d tables, not %d", cuts, len(d.Tables()), want)
		}
	}
}

// If a cut could be left out, a stream that was last written there would seem to have an older head.
func TestADirectoryRefusesATableThatDoesNotFit(t *testing.T) {
	h := newHistory(1)
	cuts := []*Cut{h.cut(3), h.cut(3), h.cut(3), h.cut(3)}
	d := withCut(withCut(Directory{}, cuts[0], tableLayout), cuts[1], tableLayout)
	elsewhere := must(NewCut(9, 2, cuts[2].Stretches, cuts[2].entries))
	overlapping := must(NewCut(3, 2, cuts[1].Stretches, cuts[1].entries))
	for name, c := range map[string]*Cut{"after a gap": cuts[3], "of an older cut": cuts[0], "of another shard": elsewhere, "with offsets again": overlapping} {
		if _, err := d.With(must(openTable(written(c.writeTable, tableLayout)))); err == nil {
			t.Errorf("a table %s was taken", name)
		}
	}
}

func TestAStreamKeepsItsHeadAndItsTotalsAfterItsEventsHaveExpired(t *testing.T) {
	h := newHistory(5)
	var d Directory
	var m model
	var floor record.Offset
	kept := func(name []byte) bool { return strings.HasPrefix(string(name), "a") }
	expiry := Expiry{Floor: func(name []byte) record.Offset {
		if kept(name) {
			return 0
		}
		return floor
	}}
	for range 64 {
		m = append(m, h.cut(10))
		floor = m[len(m)*3/4].Range().From
		d = merged(withCut(d, m[len(m)-1], tinyLayout), expiry, tinyLayout)
		if got, want := must(collect(d.Streams("", ""))), m.streams("", ""); !reflect.DeepEqual(got, want) {
			t.Fatalf("the streams are %v, not %v", got, want)
		}
	}
	for _, s := range m.streams("", "") {
		f, retained := record.Filter{Class: record.Stream, Name: s.Name}, record.Range{From: expiry.Floor([]byte(s.Name)), To: math.MaxUint64}
		all, want := must(collect(d.Extents(f, everywhere, false))), m.extents(f, retained)
		if got := must(collect(d.Extents(f, retained, false))); !slices.Equal(got, want) || len(all) > len(want)+1 || must(d.Head(s.Name)) != s.To {
			t.Errorf("%q has the extents %v, of which %v should be retained", s.Name, all, want)
		}
	}
}

func TestOnlyAMergeOfTheWholeDirectoryForgetsAStream(t *testing.T) {
	var d Directory
	var next record.Offset
	all := Expiry{Floor: func([]byte) record.Offset { return math.MaxUint64 }, Forget: 12}
	add := func(stream string, expiry Expiry) {
		entries := []record.Entry{{Epoch: 1, Offset: next, Record: record.New(record.Event, stream, record.Origin{}, false, nil)}}
		c := must(NewCut(0, uint64(next), []record.Stretch{{Epoch: 1, Range: record.Range{From: next, To: next + 1}}}, entries))
		d, next = merged(withCut(d, c, tableLayout), expiry, tableLayout), next+1
	}
	for range fanOut + 1 {
		add("old", Expiry{})
	}
	for range fanOut - 2 {
		if add("recent", all); must(d.Head("old")) != fanOut+1 {
			t.Fatalf("after %d cuts the head has gone back to %d", next, must(d.Head("old")))
		}
	}
	if add("recent", all); must(d.Head("old")) != 0 || must(d.Head("recent")) != next {
		t.Fatalf("after the whole merge the heads are %d and %d", must(d.Head("old")), must(d.Head("recent")))
	}
}

func TestAHeadTakesAtMostTwoReadsForEachTable(t *testing.T) {
	reads := new(int)
	d := busyDirectory(newWorkload(), 0o333, reads)
	*reads = 0
	if head := must(d.Head("wf/m")); head != 0 || *reads > 2*len(d.Tables()) {
		t.Fatalf("a new stream has the head %d, after %d reads of %d tables", head, *reads, len(d.Tables()))
	}
}
