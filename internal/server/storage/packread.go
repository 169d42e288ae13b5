package storage

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

var errNotAsListed = fmt.Errorf("%w: it doesn't have the records that the manifest lists", logfile.ErrDamaged)

// A packSource reads a pack or a table, and holds no descriptor between reads.
type packSource struct {
	packs *packs
	name  string
}

func (p *packs) source(name string) packSource { return packSource{p, name} }

func (s packSource) ReadAt(b []byte, pos int64) (int, error) {
	f := lazyFile{handles: s.packs.handles, dir: s.packs.dir, name: s.name, unmapped: true}
	defer f.release()
	return f.ReadAt(b, pos)
}

// openFile reads the end of a sound pack, or all of a damaged one.
func (p *packs) openFile(info packInfo) (*pack.Pack, error) {
	if info.damaged {
		return p.load(info, p.dir, new(fileReader))
	}
	return info.open(p.source(info.name()), int64(info.size))
}

// stream is openFile for one who reads all of the pack once.
func (p *packs) stream(info packInfo) (*pack.Pack, error) {
	if info.damaged {
		return p.openFile(info)
	}
	return info.open(pack.Streamed{ReaderAt: p.source(info.name())}, int64(info.size))
}

// cached is openFile through the cache of open packs.
func (p *packs) cached(info packInfo) (*pack.Pack, error) {
	return p.cache.get(info.id, func() (*pack.Pack, error) { return p.openFile(info) })
}

// load reads all of a pack into the reader's buffer.
func (p *packs) load(info packInfo, dir directory, reader *fileReader) (*pack.Pack, error) {
	if info.damaged {
		salvaged, err := info.salvage(dir)
		// A table made from less than the pack is listed with would hide the streams that it has lost since.
		if listed := p.stretchesOf(info); salvaged == nil || countOf(commonTo(listed, salvaged)) < countOf(listed) {
			return nil, cmp.Or(err, errNotAsListed)
		}
		return salvaged, nil
	}
	file, err := reader.readWhole(dir, info.name())
	if err != nil {
		return nil, err
	}
	return info.open(pack.Bytes(file), int64(len(file)))
}

// open fails if another pack has taken this one's name.
func (info packInfo) open(source io.ReaderAt, size int64) (*pack.Pack, error) {
	opened, err := pack.OpenPack(source, size)
	if err != nil {
		return nil, err
	}
	if found := infoOf(opened.Contents, int(size), 0); found.shard != info.shard || found.first != info.first || found.end != info.end {
		return nil, errNotAsListed
	}
	return opened, nil
}

// read takes one step of q, from page.Next. It gets nowhere only if no pack holds the next record.
func (p *packs) read(q record.Query, page *record.Page, job *search) *readFailure {
	if q = q.Rest(page.Next); q.Range.From >= q.Range.To {
		return nil
	}
	if pack.IsInDirectory(q.Filter) {
		if indexed, tables := p.indexedFrom(q); indexed.From < indexed.To {
			q.Range = indexed
			return p.readByDirectory(q, tables, page, job)
		}
	}
	info, offsets, ok := p.find(q.Shard, position{q.Epoch, q.First()})
	if !ok {
		return nil
	}
	q.Range = q.Range.Within(offsets)
	return p.readPack(info, q, page)
}

// readPack needs a pack that is listed as holding all of q's range.
func (p *packs) readPack(info packInfo, q record.Query, page *record.Page) *readFailure {
	from := page.Next
	opened, err := p.cached(info)
	if err == nil {
		err = opened.Read(q, page)
	}
	if q.Filter.Class != record.Stream || info.damaged {
		p.cache.trim(info.id, page.Next == info.first.offset || page.Next == info.end.offset)
	}
	if err == nil && page.Next != from {
		return nil
	}
	err = cmp.Or(err, errNotAsListed)
	return &readFailure{p.dir.join(info.name()), err, func() { p.recheck(info.packFile, err) }}
}

// indexedFrom returns a shard's tables, and the offsets from q's start on that are all in packs whose names those have.
func (p *packs) indexedFrom(q record.Query) (indexed record.Range, tables []*table) {
	first := q.First()
	p.inspect(q.Shard, func(s *shardPacks) {
		for _, held := range s.stretches.held(q.Epoch) {
			if held.From <= first && first < held.To {
				indexed, tables = held.Within(q.Range), s.tables
			}
		}
		for _, info := range s.unindexed() {
			switch {
			case info.empty || q.Epoch < info.first.epoch || q.Epoch > info.end.epoch:
			case info.end.offset <= first:
				indexed.From = max(indexed.From, info.end.offset)
			case info.first.offset > first:
				indexed.To = min(indexed.To, info.first.offset)
			default:
				indexed = record.Range{}
				return
			}
		}
	})
	return indexed, tables
}

// A lookUp is what a shard's directory has told a search.
type lookUp struct {
	tables   []*table
	found    record.Ranges
	searched record.Range
	// width is how many packs to read at a time. It grows while they have few of the name's records, since each takes two reads.
	width int
}

// readByDirectory reads only the packs that may have the name. tables must have the names of all packs in q's range.
func (p *packs) readByDirectory(q record.Query, tables []*table, page *record.Page, job *search) *readFailure {
	known := &job.lookUp
	known.width = max(known.width, 1)
	if !slices.Equal(known.tables, tables) || q.First() < known.searched.From || q.First() >= known.searched.To {
		directory, err := p.openTables(tables)
		if err == nil {
			// The directory knows no epochs, so one look-up serves all the stretches of a skim.
			onward := record.Query{Range: job.bounds, Backward: q.Backward}.Rest(q.Start())
			known.found, known.searched, err = directory.Find(q.Filter, onward.Range, q.Backward, known.width)
		}
		if known.tables = tables; err != nil {
			return &readFailure{p.dir.join(tables[len(tables)-1].name), err, func() { p.suspectTables(q.Shard, tables) }}
		}
	}
	q.Range = q.Range.Within(known.searched)
	infos, ranges, end := p.packsWith(known.found, q, known.width)
	had := len(page.Entries)
	whole, bad := readTogether(ranges, q, page, func(i int, q record.Query, part *record.Page) *readFailure { return p.readPack(infos[i], q, part) })
	if whole {
		page.Next = end
	}
	if len(ranges) > 0 && len(page.Entries)-had <= fewMatches*len(ranges) {
		known.width = min(known.width*widening, widest(), q.MaxRecords-len(page.Entries))
	}
	return bad
}

// packsWith returns the first packs, up to so many, that hold the found offsets in q's range, and which
// of those each holds. Reading them takes q as far as end.
func (p *packs) packsWith(found record.Ranges, q record.Query, most int) (infos []packInfo, ranges []record.Range, end record.Offset) {
	for i := range found {
		if q.Backward {
			i = len(found) - 1 - i
		}
		part := q
		for part.Range = found[i].Within(q.Range); part.Range.From < part.Range.To; {
			info, offsets, ok := p.find(q.Shard, position{q.Epoch, part.First()})
			if !ok || len(infos) == most {
				return infos, ranges, part.Start()
			}
			in := part.In(record.Stretch{Epoch: q.Epoch, Range: offsets.Within(part.Range)})
			infos, ranges, part = append(infos, info), append(ranges, in.Range), part.Rest(in.End())
		}
	}
	return infos, ranges, q.End()
}
