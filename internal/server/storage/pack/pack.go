package pack

import (
	"cmp"
	"io"
	"slices"
	"sync"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// wholeReadBytes is how much is read at a time by those that want all of a file.
const wholeReadBytes = 4 << 20

// A Pack is an open pack. Its methods may be called from any goroutine.
type Pack struct {
	Contents
	file *file

	mu sync.Mutex
	// loaded has all entries in order of offset, once an unfiltered read has needed them.
	loaded []record.Entry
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

// Read answers q as disk.History does. The page gets nowhere unless q starts in one of the pack's
// stretches, and ends with that stretch at the latest.
//
// A read of one stream or service takes only its own blocks. An unfiltered read loads the
// whole pack, and keeps it in memory for the pages that follow, for as long as the Pack is kept.
func (p *Pack) Read(q record.Query) (record.Page, error) {
	page, first := record.Page{Next: q.Start()}, q.Start()
	if q.Backward {
		first--
	}
	s, ok := p.stretchAt(first)
	if !ok || s.Epoch != q.Epoch || q.Shard != p.Shard || q.Range.From >= q.Range.To {
		return page, nil
	}
	q.Range = record.Range{From: max(q.Range.From, s.Range.From), To: min(q.Range.To, s.Range.To)}

	var entries []record.Entry
	var err error
	switch q.Filter.Class {
	case record.Stream, record.Service:
		return p.readName(q)
	case record.Prefix:
		matching := withPrefix(storedName(q.Filter))
		matching.ahead = wholeReadBytes
		entries, err = p.collect(matching, nil)
	default:
		entries, err = p.load()
	}
	if err != nil {
		return page, err
	}
	entries = entries[indexFrom(entries, q.Range.From):indexFrom(entries, q.Range.To)]
	for i := range entries {
		if q.Backward {
			i = len(entries) - 1 - i
		}
		if logfile.Fill(&page, q, entries[i]) {
			return page, nil
		}
	}
	page.Next = q.End()
	return page, nil
}

func indexFrom(entries []record.Entry, offset record.Offset) int {
	i, _ := slices.BinarySearchFunc(entries, offset, func(e record.Entry, offset record.Offset) int { return cmp.Compare(e.Offset, offset) })
	return i
}

func (p *Pack) readName(q record.Query) (page record.Page, err error) {
	s := ofName(storedName(q.Filter), q.Range)
	if s.backward = q.Backward; q.MaxRecords > 1 {
		s.ahead = int64(min(q.MaxBytes, wholeReadBytes))
	}
	var records arena
	for stored, err := range p.file.entries(s) {
		var e record.Entry
		if err == nil {
			e, err = p.restore(stored, &records)
		}
		if err != nil {
			return record.Page{Next: q.Start()}, err
		}
		if logfile.Fill(&page, q, e) {
			return page, nil
		}
	}
	page.Next = q.End()
	return page, nil
}

// load returns all entries in order of offset.
func (p *Pack) load() ([]record.Entry, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.loaded != nil {
		return p.loaded, nil
	}
	entries, err := p.readAll()
	p.loaded = entries
	return entries, err
}

func (p *Pack) readAll() ([]record.Entry, error) {
	// The count is not to be trusted with more memory than a usual pack needs.
	return p.collect(wholeFile(wholeReadBytes), make([]record.Entry, 0, min(max(p.Records, 0), maxBlockEntries)))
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
	slices.SortFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	return entries, nil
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
	last int
}

// take returns an empty slice with room for n bytes.
func (a *arena) take(n int) []byte {
	const least, most = 4 << 10, 256 << 10
	if len(a.free) < n {
		a.last = min(max(2*a.last, least), most)
		a.free = make([]byte, max(n, a.last))
	}
	b := a.free[:0:n]
	a.free = a.free[n:]
	return b
}
