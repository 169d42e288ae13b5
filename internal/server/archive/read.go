package archive

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// packsAtOnce is how many packs a read of one stream asks at the same time. Each takes two round trips to the bucket.
const packsAtOnce = 64

func has(r record.Range, offset record.Offset) bool { return r.From <= offset && offset < r.To }

func volumeWith(of history.ArchivedShard, offset record.Offset) (shardmap.Volume, bool) {
	i := slices.IndexFunc(of.Volumes, func(v shardmap.Volume) bool { return has(v.Index.Range, offset) })
	if i < 0 {
		return shardmap.Volume{}, false
	}
	return of.Volumes[i], true
}

// A plan is the packs that one step of a query reads, in the query's order. Nothing else matches before end.
type plan struct {
	parts []part
	end   record.Offset
}

type part struct {
	pack shardmap.Object
	span record.Range
}

// Read implements history.Archive.
func (a *Archive) Read(of history.ArchivedShard, q record.Query) (record.Page, error) {
	for rest := q; ; {
		p, err := a.plan(of, rest)
		switch {
		case err != nil:
			return record.Page{}, err
		case len(p.parts) > 0:
			return a.follow(of, q, p)
		case p.end == q.End():
			return record.Page{Next: p.end}, nil
		}
		rest = rest.Rest(p.end)
	}
}

// RulesOut implements history.Archive.
func (a *Archive) RulesOut(of history.ArchivedShard, q record.Query) bool {
	for q.MaxRecords = 1; q.Range.From < q.Range.To; {
		p, ok := a.planByMirror(of, q)
		if !ok || len(p.parts) > 0 {
			return false
		}
		q = q.Rest(p.end)
	}
	return true
}

// plan asks the index of the volume in which q starts.
func (a *Archive) plan(of history.ArchivedShard, q record.Query) (p plan, err error) {
	v, found := volumeWith(of, q.First())
	if !found {
		return p, fmt.Errorf("no volume has offset %d of shard %d", q.First(), of.Shard)
	}
	err = a.useIndex(of, v, p.maker(q, v.Index))
	return p, err
}

// planByMirror makes do with an index that has been replaced, if the bucket went down before the
// new one was mirrored. That may name packs which are gone, but lacks no stream.
func (a *Archive) planByMirror(of history.ArchivedShard, q record.Query) (p plan, ok bool) {
	if v, found := volumeWith(of, q.First()); found && a.useMirrored(of, v.Index, p.maker(q, v.Index)) == nil {
		return p, true
	}
	mirrored, _ := a.mirror.List(folderOf(of)) // If this fails, the bucket is asked.
	for _, o := range newestFirst(mirrored, indexKind) {
		if o.Change < of.NextChange && !isForeign(of, o) && has(o.Range, q.First()) && a.useMirrored(of, o, p.maker(q, o)) == nil {
			return p, true
		}
	}
	return p, false
}

// maker returns a function that sets p to the plan for the part of q that an index covers.
func (p *plan) maker(q record.Query, o shardmap.Object) func(*index) error {
	q.Range = q.Range.Within(o.Range)
	return func(x *index) (err error) {
		*p, err = x.plan(q)
		return err
	}
}

func (x *index) plan(q record.Query) (p plan, err error) {
	found, width := record.Ranges{q.Range}, 1
	if pack.IsInDirectory(q.Filter) {
		width = min(packsAtOnce, q.MaxRecords)
		if found, q.Range, err = (pack.Directory{x.table}).Find(q.Filter, q.Range, q.Backward, width); err != nil {
			return p, err
		}
	}
	if q.Backward {
		slices.Reverse(found)
	}
	for _, span := range found {
		for rest := q.In(record.Stretch{Range: span}); rest.Range.From < rest.Range.To; {
			if len(p.parts) == width {
				p.end = rest.Start()
				return p, nil
			}
			o, listed := x.packWith(rest.First())
			if !listed {
				return p, fmt.Errorf("no pack has offset %d", rest.First())
			}
			in := rest.In(record.Stretch{Range: rest.Range.Within(o.Range)})
			p.parts, rest = append(p.parts, part{o, in.Range}), rest.Rest(in.End())
		}
	}
	p.end = q.End()
	return p, nil
}

// follow reads a plan's packs at the same time. Each but the first gets only a share of the page,
// or a stream that fills it from one pack would be read from all the others for nothing.
func (a *Archive) follow(of history.ArchivedShard, q record.Query, p plan) (record.Page, error) {
	pages, errs := make([]record.Page, len(p.parts)), make([]error, len(p.parts))
	in := func(i int) record.Query { return q.In(record.Stretch{Range: p.parts[i].span}) }
	var reading sync.WaitGroup
	for i, part := range p.parts {
		share := in(i)
		if i > 0 {
			share.MaxBytes = max(q.MaxBytes/len(p.parts), 1)
		}
		reading.Go(func() { pages[i], errs[i] = a.readPack(of, part.pack, share) })
	}
	reading.Wait()
	page := record.Page{Next: q.Start()}
	for i, got := range pages {
		if errs[i] != nil && i == 0 {
			return page, errs[i]
		} else if errs[i] != nil {
			return page, nil
		}
		for _, e := range got.Entries {
			if logfile.Fill(&page, q, e) {
				return page, nil
			}
		}
		if page.Next = got.Next; got.Next != in(i).End() {
			return page, nil
		}
	}
	page.Next = p.end
	return page, nil
}

// openPack fails if another pack has taken this one's name.
func openPack(of history.ArchivedShard, o shardmap.Object, source io.ReaderAt) (*pack.Pack, error) {
	p, err := pack.OpenPack(source, o.Size)
	if err == nil && (p.Shard != of.Shard || p.Digest != o.Digest) {
		return nil, errOtherContents
	}
	return p, err
}

// readPack answers a query within a pack's range. Unless it fails, the page covers at least one offset.
func (a *Archive) readPack(of history.ArchivedShard, o shardmap.Object, q record.Query) (record.Page, error) {
	name, page, whole := nameOf(of, o, packKind), record.Page{Next: q.Start()}, q.Filter.Class != record.Stream
	if whole {
		a.loading <- struct{}{}
		defer func() { <-a.loading }()
	}
	err := a.packs.use(name, func() (*pack.Pack, error) {
		// A small pack takes one round trip in place of two.
		const smallBytes = 128 << 10
		if o.Size > smallBytes {
			return openPack(of, o, objectReader{a.bucket, name})
		}
		contents, err := download(a.bucket, name, o)
		if err != nil {
			return nil, err
		}
		return openPack(of, o, pack.Bytes(contents))
	}, func(p *pack.Pack) error { return readEpochs(p, q, &page) })
	if whole && (page.Next == o.Range.To || page.Next == o.Range.From) {
		a.packs.forget(name) // Its reader has moved on, and those of other shards need the room.
	}
	return page, blame(err, of, shardmap.Volume{}, o, packKind)
}

// readEpochs is Pack.Read across the pack's stretches. The offsets of its range that none has were skipped, or are lost.
func readEpochs(p *pack.Pack, q record.Query, page *record.Page) error {
	for !page.Full(q) && page.Next != q.End() {
		next := page.Next
		i := slices.IndexFunc(p.Stretches, func(s record.Stretch) bool { return has(s.Range, q.Rest(next).First()) })
		if i < 0 {
			page.Next = nextStretch(p.Stretches, q.Rest(next))
			continue
		}
		q.Epoch = p.Stretches[i].Epoch
		if err := p.Read(q, page); err != nil {
			return err
		} else if page.Next == next {
			break
		}
	}
	if page.Next == q.Start() {
		return errOtherContents
	}
	return nil
}

// nextStretch returns where a query that begins outside all stretches meets the first of them, or its end.
func nextStretch(stretches []record.Stretch, q record.Query) record.Offset {
	next := q.End()
	for _, s := range stretches {
		if part := s.Range.Within(q.Range); part.From < part.To && q.Backward {
			next = max(next, part.To)
		} else if part.From < part.To {
			next = min(next, part.From)
		}
	}
	return next
}
