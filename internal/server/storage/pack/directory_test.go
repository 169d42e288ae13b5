package pack

import (
	"io"
	"math"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

var everywhere = record.Range{To: math.MaxUint64}

// A model is a Directory without files.
type model []*Cut

func (m model) extents(f record.Filter, within record.Range) (extents record.Ranges) {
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
		extents = extents.Add(x.Within(within))
	}
	return extents
}

func withCut(d Directory, c *Cut, l layout) Directory {
	return append(d, must(openTable(written(c.writeTable, l))))
}

func merged(d Directory, floor record.Offset, l layout) *Table {
	return must(openTable(written(func(to io.Writer, l layout) error { return d.merge(to, 3, floor, nil, l) }, l)))
}

func (d Directory) head(stream string) (record.Offset, error) {
	found, _, err := d.Find(record.Filter{Class: record.Stream, Name: stream}, everywhere, true, 1)
	return found.End(), err
}

// Some cuts go back to earlier offsets, as those do that repair copies, that absorb others, or that follow a dropped tail.
func TestADirectoryAnswersAsItsRecordsWould(t *testing.T) {
	for seed := range uint64(6) {
		h, l := newHistory(seed), []layout{tinyLayout, tableLayout}[seed%2]
		var d Directory
		var m model
		offset := func() record.Offset {
			entries := m[h.IntN(len(m))].entries
			return entries[h.IntN(len(entries))].Offset + record.Offset(h.IntN(2))
		}
		for range 75 {
			m = append(m, h.cut(1+h.IntN(12)))
			if d = withCut(d, m[len(m)-1], l); h.IntN(3) == 0 {
				kept := h.IntN(len(d))
				d = append(d[:kept], merged(d[kept:], 0, l))
			}
			if h.IntN(4) == 0 {
				h.next = offset()
			}
			for range 20 {
				a, b, backward := offset(), offset(), h.IntN(2) == 0
				f, within := record.Filter{Class: record.Stream + record.Class(h.IntN(3))}, record.Range{From: min(a, b), To: max(a, b) + 1}
				if f.Class != record.Prefix {
					f.Name = h.name()
				}
				found, searched, err := d.Find(f, within, backward, 1+h.IntN(4))
				begins := backward && searched.To == within.To || !backward && searched.From == within.From
				if want := m.extents(f, searched); err != nil || !slices.Equal(found, want) || !begins || searched != within && len(found) == 0 {
					t.Fatalf("seed %d: %v in %v is at %v, not %v, in %v: %v", seed, f, within, found, want, searched, err)
				}
			}
		}
	}
}

func TestAMergeLeavesOutOnlyWhatIsBelowItsFloor(t *testing.T) {
	h := newHistory(5)
	var d Directory
	var m model
	for range 20 {
		m = append(m, h.cut(10))
		d = withCut(d, m[len(m)-1], tinyLayout)
	}
	d = Directory{merged(d, m[15].Range().From, tinyLayout)}
	for _, name := range awkwardNames {
		f := record.Filter{Class: record.Stream, Name: name}
		if found, _, err := d.Find(f, everywhere, false, 99); err != nil || !slices.Equal(found, m[15:].extents(f, everywhere)) {
			t.Errorf("%q is at %v, not %v: %v", name, found, m[15:].extents(f, everywhere), err)
		}
	}
}

func TestAHeadTakesAtMostTwoReadsForEachTable(t *testing.T) {
	reads := new(int)
	d := busyDirectory(newWorkload(), 0o333, reads)
	*reads = 0
	if head := must(d.head("wf/m")); head != 0 || *reads > 2*len(d) {
		t.Fatalf("a new stream has the head %d, after %d reads of %d tables", head, *reads, len(d))
	}
}

// A floor may rest inside a pack, and a deletion must find the timer there.
func TestADirectoryHasTheChangesOfTimersEvenBelowTheFloors(t *testing.T) {
	var entries []record.Entry
	for i, machine := range []string{api.StreamsMachine, api.TimersMachine, api.TimersMachine, api.StreamsMachine} {
		command := record.Parts{Kind: record.Command, Name: "s", Fields: record.Fields(nil).With(record.TagMachine, []byte(machine))}
		entries = append(entries, record.Entry{Epoch: 1, Offset: record.Offset(i), Record: command.Encode()})
	}
	d := withCut(nil, must(NewCut(3, []record.Stretch{{Epoch: 1, Range: record.Range{To: 4}}}, entries)), tinyLayout)
	folded := must(openTable(written(func(to io.Writer, l layout) error { return d.merge(to, 3, 0, record.Floors{{Offset: 3}}, l) }, tinyLayout)))
	found, _, err := Directory{folded}.Find(record.TrimmedWith("s")[1], everywhere, false, 99)
	if err != nil || !slices.Equal(found, record.Ranges{{From: 1, To: 3}}) {
		t.Errorf("they are at %v: %v", found, err)
	}
}
