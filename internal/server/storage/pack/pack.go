package pack

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// wholeReadBytes is how much is read at a time by those that want all of a file.
const wholeReadBytes = 4 << 20

// A Pack is an open pack. Its methods may be called from any goroutine.
type Pack struct {
	Contents
	file *file

	// loaded has all entries in order of offset, once a read has needed them.
	loaded  atomic.Pointer[[]record.Entry]
	loading sync.Mutex
}

// OpenPack reads the end of a pack. The source must stay readable while the Pack is in use.
func OpenPack(source io.ReaderAt, size int64) (p *Pack, err error) {
	p = new(Pack)
	if p.file, err = openFile(source, size, packMagic, &p.Contents); err != nil {
		return nil, err
	}
	if err := checkStretches(p.Stretches); err != nil {
		return nil, damaged(err.Error())
	}
	return p, nil
}

// Salvage opens a pack, and checks all its blocks. If some are damaged, it returns that error together with a pack in
// memory that has the whole writes in the others. That is nil if there are none, or if the pack's end is damaged,
// since nothing else says where its blocks are.
func Salvage(source Bytes) (*Pack, error) {
	p, err := OpenPack(source, int64(len(source)))
	if err != nil {
		return nil, err
	}
	damage := p.CheckBlocks()
	if damage == nil {
		return p, nil
	}
	p.file.salvaging = true
	entries, err := p.readAll()
	if err != nil {
		return nil, damage
	}
	entries = p.wholeWrites(entries)
	var stretches []record.Stretch
	for _, e := range entries {
		stretches = record.AppendStretch(stretches, record.Stretch{Epoch: e.Epoch, Range: record.Range{From: e.Offset, To: e.Offset + 1}})
	}
	var file bytes.Buffer
	if rest, err := NewCut(p.Shard, stretches, entries); err != nil || rest.WritePack(&file) != nil {
		return nil, damage
	}
	p, _ = OpenPack(Bytes(file.Bytes()), int64(file.Len())) // It has just been written.
	return p, damage
}

// wholeWrites leaves out each write of which a record may be missing.
func (p *Pack) wholeWrites(entries []record.Entry) []record.Entry {
	kept, whole, broken := entries[:0], 0, false
	var next record.Offset
	for _, e := range entries {
		if e.Offset != next {
			s, _ := p.stretchAt(e.Offset)
			kept, broken = kept[:whole], e.Offset != s.Range.From && !e.Record.BeginsWrite()
		}
		if next = e.Offset + 1; !broken {
			kept = append(kept, e)
		}
		if !e.Record.More() {
			whole, broken = len(kept), false
		}
	}
	return kept[:whole]
}

// Footprint returns about how much memory the Pack holds.
func (p *Pack) Footprint() int {
	const entryBytes, rootEntryBytes = 40, 100
	size := 1<<10 + len(p.file.root)*rootEntryBytes
	if all, ok := p.file.source.(Bytes); ok {
		size += len(all)
	}
	if p.loaded.Load() != nil {
		size += p.Bytes + p.Records*entryBytes
	}
	return size
}

// Read adds to a page, which must not be full, the records that match q from page.Next on. It gets
// nowhere unless that is in one of the pack's stretches, and ends with that stretch at the latest.
// After an error the page must be thrown away.
//
// A read of one name or a narrow prefix takes only its own blocks. Any other loads the whole
// pack, and keeps it in memory for the pages that follow, for as long as the Pack is kept.
func (p *Pack) Read(q record.Query, page *record.Page) error {
	q = q.Rest(page.Next)
	s, ok := p.stretchAt(q.First())
	if !ok || s.Epoch != q.Epoch || q.Shard != p.Shard || q.Range.From >= q.Range.To {
		return nil
	}
	q.Range = q.Range.Within(s.Range)

	var entries []record.Entry
	var err error
	switch matching, oneName, filtered := scanFor(q.Filter, q.Range); {
	case oneName:
		return p.readName(matching, q, page)
	case filtered && p.file.isNarrow(matching):
		matching.ahead = wholeReadBytes
		entries, err = p.collect(matching, nil)
	default:
		entries, err = p.Entries()
	}
	if err != nil {
		return err
	}
	entries = entries[indexFrom(entries, q.Range.From):indexFrom(entries, q.Range.To)]
	if q.Filter.Class == record.All && !q.NoHoles && len(entries) < int(q.Range.To-q.Range.From) {
		fillWithHoles(entries, q, page)
		return nil
	}
	for i := range entries {
		if q.Backward {
			i = len(entries) - 1 - i
		}
		if q.Matches(entries[i].Record) && logfile.Fill(page, q, entries[i]) {
			return nil
		}
	}
	page.Next = q.End()
	return nil
}

// fillWithHoles reads q's range, of which only some entries are left.
func fillWithHoles(entries []record.Entry, q record.Query, page *record.Page) {
	for full := false; !full && page.Next != q.End(); {
		e := record.Entry{Epoch: q.Epoch, Offset: q.Rest(page.Next).First(), Record: record.Hole}
		if i := indexFrom(entries, e.Offset); i < len(entries) && entries[i].Offset == e.Offset {
			e = entries[i]
		}
		full = logfile.Fill(page, q, e)
	}
}

// Thin gives a Thinner all of the pack's records, and allocates only for those that survive. It calls rest between small steps.
func (p *Pack) Thin(t *record.Thinner, rest func()) error {
	var records arena
	seen := 0
	for stored, err := range p.file.entries(wholeFile(wholeReadBytes)) {
		var e record.Entry
		if err == nil {
			e, err = p.restore(stored, &records)
		}
		if err != nil {
			return err
		}
		if t.Survives(e) {
			t.Left = append(t.Left, e)
		} else {
			records.free = records.beforeLast
		}
		if seen++; seen%entriesPerRest == 0 {
			rest()
		}
	}
	return nil
}

// HasTrimmable reports whether one of record.TrimmedWith's filters picks any event or change of a timer below an offset.
func (p *Pack) HasTrimmable(f record.Filter, below record.Offset) (bool, error) {
	var records arena
	s, _, _ := scanFor(f, record.Range{To: below})
	for stored, err := range p.file.entries(s) {
		var e record.Entry
		if err == nil {
			e, err = p.restore(stored, &records)
		}
		if err != nil || e.Record.Kind() == record.Event || e.Record.ChangesTimer() {
			return err == nil, err
		}
	}
	return false, nil
}

// isNarrow reports whether a scan takes so little of the file that each page can repeat it.
func (f *file) isNarrow(s scan) bool {
	const share = 16
	return firstFrom(f.root, s.to)-firstFrom(f.root, s.from) <= len(f.root)/share
}

func indexFrom(entries []record.Entry, offset record.Offset) int {
	i, _ := slices.BinarySearchFunc(entries, offset, func(e record.Entry, offset record.Offset) int { return cmp.Compare(e.Offset, offset) })
	return i
}

func (p *Pack) readName(s scan, q record.Query, page *record.Page) error {
	if s.backward = q.Backward; q.MaxRecords > 1 {
		s.ahead = int64(min(q.MaxBytes, wholeReadBytes))
	}
	var records arena
	for stored, err := range p.file.entries(s) {
		var e record.Entry
		if err == nil {
			e, err = p.restore(stored, &records)
		}
		if err != nil || q.Filter.Matches(e.Record) && logfile.Fill(page, q, e) {
			return err
		}
	}
	page.Next = q.End()
	return nil
}

// Entries returns all of the pack's, in order of offset. The caller must not modify them.
func (p *Pack) Entries() ([]record.Entry, error) {
	p.loading.Lock()
	defer p.loading.Unlock()
	if loaded := p.loaded.Load(); loaded != nil {
		return *loaded, nil
	}
	entries, err := p.readAll()
	if err == nil {
		p.loaded.Store(&entries)
	}
	return entries, err
}

func (p *Pack) readAll() ([]record.Entry, error) {
	// The count is not to be trusted with more memory than a usual pack needs.
	return p.collect(wholeFile(wholeReadBytes), make([]record.Entry, 0, min(max(p.Records, 0), 1<<18)))
}

// Check reads all of the pack's blocks from the source, and compares its records with its digest.
// With OpenPack, that covers every byte.
func (p *Pack) Check() error {
	entries, err := p.readAll()
	if err == nil && (len(entries) != p.Records || digest(entries) != p.Digest) {
		return damaged("its records are not those that it describes")
	}
	return err
}

// CheckBlocks reads all of the pack's blocks from the source, and keeps none of them.
func (p *Pack) CheckBlocks() error { return p.WriteTable(io.Discard) }

// collect appends the entries that a scan finds, and puts them in order of offset.
func (p *Pack) collect(s scan, entries []record.Entry) ([]record.Entry, error) {
	var records arena
	for stored, err := range p.file.entries(s) {
		var e record.Entry
		if err == nil {
			e, err = p.restore(stored, &records)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	if !placeByOffset(entries, p.Range()) {
		slices.SortFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	}
	return entries, nil
}

// placeByOffset sorts without comparing, if the entries have each offset of a range once. They must all be in it.
func placeByOffset(entries []record.Entry, all record.Range) bool {
	if all.To-all.From != record.Offset(len(entries)) {
		return false
	}
	for i := range entries {
		for place := entries[i].Offset - all.From; int(place) != i; place = entries[i].Offset - all.From {
			if entries[place].Offset == entries[i].Offset {
				return false
			}
			entries[i], entries[place] = entries[place], entries[i]
		}
	}
	return true
}

// restore puts a record's name back.
func (p *Pack) restore(stored entry, records *arena) (record.Entry, error) {
	s, ok := p.stretchAt(stored.offset)
	if !ok || len(stored.name) == 0 || len(stored.value) == 0 {
		return record.Entry{}, damaged("it has an entry that is no record of its cut")
	}
	name := stored.name[1:]
	r := append(records.take(len(stored.name)+len(stored.value)), stored.value[0], byte(len(name)))
	e := record.Entry{Epoch: s.Epoch, Offset: stored.offset, Record: append(append(r, name...), stored.value[1:]...)}
	if e.Record.Check() != nil || classOf(e.Record) != stored.name[0] {
		return record.Entry{}, damaged("it has a malformed record")
	}
	return e, nil
}

// An arena gives many records room from few allocations, which grow so that a short page holds on to little.
type arena struct {
	free []byte
	// beforeLast is free as it was before the last take.
	beforeLast []byte
	last       int
}

// take returns an empty slice with room for n bytes.
func (a *arena) take(n int) []byte {
	const least, most = 4 << 10, 256 << 10
	if len(a.free) < n {
		a.last = min(max(2*a.last, least), most)
		a.free = make([]byte, max(n, a.last))
	}
	b := a.free[:0:n]
	a.beforeLast, a.free = a.free, a.free[n:]
	return b
}
