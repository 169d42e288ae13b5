package pack

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

var update = flag.Bool("update", false, "write the files of testdata, which is right only for a new format")

// tinyLayout gives a few dozen entries an index of several levels.
var tinyLayout = layout{dataBytes: 64, indexBytes: 32, rootBytes: 32}

// awkwardNames are prefixes of each other, have the lowest and highest bytes, and include the shortest and longest.
var awkwardNames = []string{"", "a", "a\x00", "a/b", "a/bc", "ab", "a\xff", "b", "\xff", strings.Repeat("\xff", 255), strings.Repeat("n", 255)}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A history makes up one shard's cuts, with several epochs, gaps, and writes of several events.
type history struct {
	*rand.Rand
	epoch record.Epoch
	next  record.Offset
}

func newHistory(seed uint64) *history {
	return &history{Rand: rand.New(rand.NewPCG(seed, 0)), epoch: 1}
}

func (h *history) name() string {
	if h.IntN(3) == 0 {
		return fmt.Sprint("wf/", h.IntN(40))
	}
	return awkwardNames[h.IntN(len(awkwardNames))]
}

func (h *history) write() (records []record.Record) {
	kinds := []record.Kind{record.Event, record.Event, record.Event, record.Registered, record.Expired, record.CursorSaved, record.Command}
	p := record.Parts{Kind: kinds[h.IntN(len(kinds))], Name: h.name(), Origin: record.Origin{Producer: 1, Sequence: uint64(h.next)}}
	if h.IntN(4) == 0 {
		p.Fields = p.Fields.With(record.TagHeaders, api.EncodeHeaders(map[string]string{"k": "v"}))
	}
	for p.More = true; p.More; p.Origin = (record.Origin{}) {
		p.More, p.Data = p.Kind == record.Event && h.IntN(3) == 0, bytes.Repeat([]byte{byte(h.Uint32())}, h.IntN(1<<h.IntN(8)))
		records = append(records, p.Encode())
	}
	return records
}

func (h *history) cut(writes int) *Cut {
	var stretches []record.Stretch
	var entries []record.Entry
	for i := range writes {
		if i == 0 || h.IntN(20) == 0 {
			h.epoch += record.Epoch(h.IntN(2))
			h.next += record.Offset(h.IntN(2)) << 36
			stretches = append(stretches, record.Stretch{Epoch: h.epoch, Range: record.Range{From: h.next}})
		}
		for _, r := range h.write() {
			entries = append(entries, record.Entry{Epoch: h.epoch, Offset: h.next, Record: r})
			h.next++
		}
		stretches[len(stretches)-1].Range.To = h.next
	}
	return must(NewCut(3, stretches, entries))
}

func written(write func(io.Writer, layout) error, l layout) []byte {
	var b bytes.Buffer
	must(0, write(&b, l))
	return b.Bytes()
}

func openPack(b []byte) (*Pack, error)   { return OpenPack(bytes.NewReader(b), int64(len(b))) }
func openTable(b []byte) (*Table, error) { return OpenTable(bytes.NewReader(b), int64(len(b))) }

func (c *Cut) writeTable(to io.Writer, l layout) error {
	return must(openPack(written(c.writePack, l))).writeTable(to, l, func(entry) error { return nil })
}

func (p *Pack) page(q record.Query) (record.Page, error) {
	page := record.Page{Next: q.Start()}
	err := p.Read(q, &page)
	return page, err
}

// query begins in one of a cut's stretches, and may reach beyond it.
func (h *history) query(c *Cut) (record.Query, record.Stretch) {
	s := c.Stretches[h.IntN(len(c.Stretches))]
	at, far := s.Range.From+record.Offset(h.Uint64N(uint64(s.Range.To-s.Range.From))), record.Offset(h.IntN(200))
	q := record.Query{
		Shard: c.Shard, Epoch: s.Epoch, Range: record.Range{From: at, To: at + 1 + far}, Filter: record.Filter{Class: record.Class(h.IntN(7))},
		Backward: h.IntN(2) == 0, MaxRecords: 1 << h.IntN(8), MaxBytes: 1 << h.IntN(16), NoHoles: far%2 == 0,
	}
	if q.Backward {
		q.Range, q.WholeWrites = record.Range{From: at - min(at, far), To: at + 1}, q.Filter.Class == record.All && h.IntN(2) == 0
	}
	if q.Filter.Class != record.All {
		q.Filter.Name = h.name()
	}
	return q, s
}

// plainRead is Pack.Read without a file.
func plainRead(entries []record.Entry, q record.Query, s record.Stretch) (page record.Page) {
	q.Range = record.Range{From: max(q.Range.From, s.Range.From), To: min(q.Range.To, s.Range.To)}
	entries = slices.Clone(entries)
	for offset := q.Range.From; offset < q.Range.To && !q.NoHoles; offset++ {
		if i := indexFrom(entries, offset); i == len(entries) || entries[i].Offset != offset {
			entries = slices.Insert(entries, i, record.Entry{Epoch: s.Epoch, Offset: offset, Record: record.Hole})
		}
	}
	if q.Backward {
		slices.Reverse(entries)
	}
	for _, e := range entries {
		if q.Range.From <= e.Offset && e.Offset < q.Range.To && q.Filter.Matches(e.Record) && logfile.Fill(&page, q, e) {
			return page
		}
	}
	page.Next = q.End()
	return page
}

func TestAPackAnswersAsItsRecordsWould(t *testing.T) {
	for seed := range uint64(40) {
		h := newHistory(seed)
		c := h.cut(1 + h.IntN(600))
		if seed%5 == 0 { // Only some of the records, perhaps none, as in one namespace's pack.
			kept := slices.DeleteFunc(slices.Clone(c.entries), func(e record.Entry) bool { return seed == 0 || len(e.Record.Name()) > 2 })
			c = must(NewCut(c.Shard, c.Stretches, kept))
		}
		for _, l := range []layout{tinyLayout, packLayout} {
			p := must(openPack(written(c.writePack, l)))
			if err := p.Check(); err != nil || !reflect.DeepEqual(p.Contents, c.Contents) {
				t.Fatalf("seed %d: the pack has %+v and %v, not %+v", seed, p.Contents, err, c.Contents)
			}
			for range 100 {
				q, s := h.query(c)
				if got, want := must(p.page(q)), plainRead(c.entries, q, s); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: %+v gave\n%v, not\n%v", seed, q, got, want)
				}
			}
		}
	}
}

// A closed epoch's dropped tail has the same offsets as the next epoch's first records.
func TestAPackHasNothingOfAnotherEpochShardOrRange(t *testing.T) {
	c := newHistory(1).cut(10)
	p, s := must(openPack(written(c.writePack, packLayout))), c.Stretches[0]
	for name, change := range map[string]func(*record.Query){
		"epoch":               func(q *record.Query) { q.Epoch += 100 },
		"shard":               func(q *record.Query) { q.Shard++ },
		"later":               func(q *record.Query) { q.Range = record.Range{From: c.Range().To, To: math.MaxUint64} },
		"from beyond its end": func(q *record.Query) { q.Range.To, q.Backward = c.Range().To+1, true },
	} {
		q := record.Query{Shard: c.Shard, Epoch: s.Epoch, Range: s.Range, MaxRecords: 1, MaxBytes: 1}
		if change(&q); !reflect.DeepEqual(must(p.page(q)), record.Page{Next: q.Start()}) {
			t.Errorf("a read of another %s got somewhere", name)
		}
	}
}

func TestACutRefusesRecordsThatAreNotOfItsStretches(t *testing.T) {
	stretches := []record.Stretch{{Epoch: 1, Range: record.Range{From: 5, To: 7}}, {Epoch: 2, Range: record.Range{From: 9, To: 11}}}
	at := func(epoch record.Epoch, offset record.Offset) record.Entry {
		return record.Entry{Epoch: epoch, Offset: offset, Record: record.New(record.Event, "s", record.Origin{}, false, nil)}
	}
	for name, entries := range map[string][]record.Entry{
		"past a closed end": {at(1, 9)}, "in a gap": {at(1, 7)}, "before": {at(1, 4)}, "twice": {at(1, 5), at(1, 5)}, "out of order": {at(2, 9), at(1, 5)},
	} {
		if _, err := NewCut(0, stretches, entries); err == nil {
			t.Errorf("a record %s was taken", name)
		}
	}
	if _, err := NewCut(0, []record.Stretch{stretches[1], stretches[0]}, nil); err == nil {
		t.Error("stretches out of order were taken")
	}
}

func TestTheLargestRecordFitsAPack(t *testing.T) {
	data := make([]byte, 4<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	entries := []record.Entry{{Epoch: 1, Record: record.New(record.Event, strings.Repeat("n", 255), record.Origin{}, false, data)}}
	c := must(NewCut(0, []record.Stretch{{Epoch: 1, Range: record.Range{To: 1}}}, entries))
	if got := must(must(openPack(written(c.writePack, packLayout))).Entries()); !reflect.DeepEqual(got, entries) {
		t.Fatal("the record has changed")
	}
}

// A node that has had one epoch change after another has more to describe than the first read takes.
func TestAPackWithALongDescriptionOpens(t *testing.T) {
	h := newHistory(1)
	stretches := make([]record.Stretch, 20_000)
	for i := range stretches {
		from := record.Offset(i)<<32 + record.Offset(h.Uint32()>>1)
		stretches[i] = record.Stretch{Epoch: record.Epoch(i), Range: record.Range{From: from, To: from + 1}}
	}
	b := written(must(NewCut(0, stretches, nil)).writePack, packLayout)
	if len(b) < tailBytes || !slices.Equal(must(openPack(b)).Stretches, stretches) {
		t.Fatalf("a pack of %d bytes has other stretches", len(b))
	}
}

// checks opens a file of either kind, and checks all of it.
var checks = map[string]func([]byte) error{
	"pack": func(b []byte) error {
		p, err := openPack(b)
		if err != nil {
			return err
		}
		return p.Check()
	},
	"table": func(b []byte) error {
		t, err := openTable(b)
		if err != nil {
			return err
		}
		return t.Check()
	},
}

func filesOf(c *Cut, l layout) map[string][]byte {
	return map[string][]byte{"pack": written(c.writePack, l), "table": written(c.writeTable, l)}
}

func TestDamageToAnyByteIsFound(t *testing.T) {
	for kind, b := range filesOf(newHistory(2).cut(30), tinyLayout) {
		for i := range b {
			flipped := slices.Clone(b)
			flipped[i] ^= 1 << (i % 8)
			for how, damaged := range map[string][]byte{"flipped": flipped, "cut short": b[:i], "without its start": b[i+1:]} {
				if err := checks[kind](damaged); !errors.Is(err, ErrDamaged) {
					t.Fatalf("a %s that is %s at byte %d of %d gave %v", kind, how, i, len(b), err)
				}
			}
		}
	}
}

// The checksums can't show a record that a writer's bug or bad memory changed before they were made.
func TestACheckFindsRecordsThatChangedWhileTheyWerePacked(t *testing.T) {
	c := newHistory(1).cut(10)
	c.entries[0].Record = append(slices.Clone(c.entries[0].Record), 0)
	if err := checks["pack"](written(c.writePack, packLayout)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the check gave %v", err)
	}
}

// A bucket may serve one range from an object and the next from another.
func TestABlockOfAnotherPackIsDamage(t *testing.T) {
	packWith := func(data string) []byte {
		entries := []record.Entry{{Epoch: 1, Record: record.New(record.Event, "s", record.Origin{}, false, []byte(data))}}
		return written(must(NewCut(0, []record.Stretch{{Epoch: 1, Range: record.Range{To: 1}}}, entries)).writePack, packLayout)
	}
	ours, theirs := packWith("ours"), packWith("evil")
	p := must(openPack(ours))
	copy(ours[:p.file.rootAt], theirs)
	q := record.Query{Epoch: 1, Range: record.Range{To: 1}, Filter: record.Filter{Class: record.Stream, Name: "s"}, MaxRecords: 1, MaxBytes: 1}
	if page, err := p.page(q); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the read gave %v and %v", page, err)
	}
}

func TestANewerFormatIsNotDamageAndATableIsNoPack(t *testing.T) {
	files := filesOf(newHistory(1).cut(3), packLayout)
	if err := checks["pack"](files["table"]); !errors.Is(err, ErrDamaged) {
		t.Errorf("a table as a pack gave %v", err)
	}
	b := files["pack"]
	b[len(b)-len(packMagic)-5]++
	if err := checks["pack"](logfile.Seal(b[:len(b)-4], len(b)-footerBytes, 0)); !errors.Is(err, ErrFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("a newer format gave %v", err)
	}
}

var errTimeout = errors.New("timed out")

// A source counts its reads, and fails them while failing is set.
type source struct {
	bytes   []byte
	reads   *int
	read    int
	failing bool
}

func (s *source) ReadAt(b []byte, at int64) (int, error) {
	if s.failing {
		return 0, errTimeout
	}
	*s.reads++
	s.read += len(b)
	return bytes.NewReader(s.bytes).ReadAt(b, at)
}

func (s *source) size() int64 { return int64(len(s.bytes)) }

// Damage leads to repair, and on every copy to a loss. A source that is only down must lead to neither.
func TestASourceThatFailsIsNeitherDamageNorAnEmptyAnswer(t *testing.T) {
	c := newHistory(3).cut(100)
	packed, table := &source{bytes: written(c.writePack, tinyLayout), reads: new(int)}, &source{bytes: written(c.writeTable, tinyLayout), reads: new(int)}
	p, d := must(OpenPack(packed, packed.size())), Directory{must(OpenTable(table, table.size()))}
	read := func(f record.Filter) func() error {
		return func() error {
			_, err := p.page(record.Query{Shard: c.Shard, Epoch: c.Stretches[0].Epoch, Range: c.Range(), Filter: f, MaxRecords: 9, MaxBytes: 999})
			return err
		}
	}
	for name, try := range map[string]func() error{
		"open":   func() error { _, err := OpenPack(packed, packed.size()); return err },
		"stream": read(record.Filter{Class: record.Stream, Name: "a"}), "prefix": read(record.Filter{Class: record.Prefix}), "all": read(record.Filter{}),
		"head":  func() error { _, err := d.head("a"); return err },
		"merge": func() error { return d.Merge(io.Discard, 0, 0) },
	} {
		packed.failing, table.failing = true, true
		if err := try(); !errors.Is(err, errTimeout) || errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
		packed.failing, table.failing = false, false
		if err := try(); err != nil {
			t.Errorf("once the source was back, %s gave %v", name, err)
		}
	}
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errTimeout }

func TestAFailedWriteIsReported(t *testing.T) {
	c := newHistory(1).cut(5)
	d := withCut(nil, c, tableLayout)
	for _, err := range []error{c.WritePack(failingWriter{}), c.writeTable(failingWriter{}, tableLayout), d.Merge(failingWriter{}, 0, 0)} {
		if !errors.Is(err, errTimeout) {
			t.Errorf("the write gave %v", err)
		}
	}
}

// From a bucket, each read is a round trip.
func TestAStreamTakesOneReadAfterTheOpening(t *testing.T) {
	c := busyCut(newWorkload(), randomPayloads)
	s := &source{bytes: written(c.writePack, packLayout), reads: new(int)}
	page := must(must(OpenPack(s, s.size())).page(streamQuery(c, c.entries[0])))
	if *s.reads != 2 || page.Next != c.Range().To || s.read > tailBytes+page.Bytes+3*packLayout.dataBytes {
		t.Fatalf("%d events of %d bytes took %d reads of %d bytes", len(page.Entries), page.Bytes, *s.reads, s.read)
	}
}

// An archive keeps these files for ever. The compressor may change, so the bytes that are written today are not compared.
func TestTheFilesOfFormat1StayReadable(t *testing.T) {
	if *update {
		for kind, b := range filesOf(newHistory(4).cut(60), tinyLayout) {
			must(0, os.WriteFile("testdata/format1."+kind, b, 0o644))
		}
	}
	p, table := must(openPack(must(os.ReadFile("testdata/format1.pack")))), must(openTable(must(os.ReadFile("testdata/format1.table"))))
	entries := must(p.Entries())
	if got := fmt.Sprintf("%d records, digest %x", len(entries), digest(entries)); got != "81 records, digest 60bd40d12b77e13c" {
		t.Errorf("the pack has %s", got)
	}
	for _, name := range awkwardNames {
		f := record.Filter{Class: record.Stream, Name: name}
		got, _, err := Directory{table}.Find(f, everywhere, false, 9)
		if want := (model{must(NewCut(p.Shard, p.Stretches, entries))}).extents(f, everywhere); err != nil || !slices.Equal(got, want) {
			t.Errorf("the table has %q in %v, not %v", name, got, want)
		}
	}
	want, got := map[string]Extent{}, map[string]Extent{}
	for _, e := range entries {
		if name := string(e.Record.Name()); e.Record.Kind() == record.Event {
			x, seen := want[name]
			if !seen {
				x.From = e.Offset
			}
			x.To, x.Records, x.Bytes = e.Offset+1, x.Records+1, x.Bytes+uint64(len(e.Record))
			want[name] = x
		}
	}
	for r, err := range table.rows(wholeFile(wholeReadBytes)) {
		if must(r, err).name[0] == classEvents {
			got[string(r.name[1:])] = r.Extent
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the table counts %v, not %v", got, want)
	}
}

func TestVerifyFindsAnyDifferenceFromTheCut(t *testing.T) {
	c := newHistory(7).cut(50)
	if err := c.Verify(must(openPack(written(c.writePack, tinyLayout))), io.Discard); err != nil {
		t.Fatal(err)
	}
	for i, e := range c.entries {
		changed := slices.Clone(c.entries)
		changed[i].Record = append(slices.Clone(e.Record), 0)
		for _, entries := range [][]record.Entry{changed, slices.Delete(slices.Clone(c.entries), i, i+1)} {
			other := must(NewCut(c.Shard, c.Stretches, entries))
			if c.Verify(must(openPack(written(other.writePack, tinyLayout))), io.Discard) == nil || other.Verify(must(openPack(written(c.writePack, tinyLayout))), io.Discard) == nil {
				t.Fatalf("a difference in record %d was not found", i)
			}
		}
	}
}

func TestSalvageKeepsOnlyTrueAndWholeWrites(t *testing.T) {
	c := newHistory(8).cut(60)
	file, kept := written(c.writePack, tinyLayout), 0
	for at := range file {
		b := slices.Clone(file)
		b[at] ^= 1
		p, err := Salvage(b)
		if err == nil {
			t.Fatalf("damage to byte %d was not reported", at)
		} else if p == nil {
			continue
		}
		kept += p.Records
		var want []record.Entry
		for _, s := range p.Stretches {
			from, to := indexFrom(c.entries, s.Range.From), indexFrom(c.entries, s.Range.To)
			if want = append(want, c.entries[from:to]...); from > 0 && c.entries[from-1].Record.More() || c.entries[to-1].Record.More() {
				t.Fatalf("damage to byte %d left %v, which has part of a write", at, s)
			}
		}
		if !reflect.DeepEqual(must(p.Entries()), want) {
			t.Fatalf("damage to byte %d changed records", at)
		}
	}
	if kept < len(file)*c.Records*8/10 {
		t.Errorf("a damaged byte left %d of %d records on average", kept/len(file), c.Records)
	}
}

func TestCompressionResumesAfterBlocksThatDoNotCompress(t *testing.T) {
	const half, size = 2000, 1000
	random := rand.NewChaCha8([32]byte{})
	var entries []record.Entry
	for i := range record.Offset(2 * half) {
		data := make([]byte, size)
		if i < half {
			_, _ = random.Read(data)
		}
		entries = append(entries, record.Entry{Epoch: 1, Offset: i, Record: record.New(record.Event, "s", record.Origin{}, false, data)})
	}
	c := must(NewCut(0, []record.Stretch{{Epoch: 1, Range: record.Range{To: 2 * half}}}, entries))
	file := written(c.writePack, packLayout)
	if most := half*size*21/20 + (mostSkips+1)*packLayout.dataBytes; len(file) > most {
		t.Errorf("the pack has %d bytes, want at most %d", len(file), most)
	}
	if err := c.Verify(must(OpenPack(Streamed{bytes.NewReader(file)}, int64(len(file)))), io.Discard); err != nil {
		t.Error(err)
	}
}
