package storage

import (
	"encoding/binary"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// The manifest lists the packs and tables, so that a start reads one file however many there are. It is replaced
// whole, and only now and then. A pack counts from when its own name is synced, and describes itself. So a start
// also takes up the packs that are newer than the manifest, or all of them if that is damaged (packadopt.go).
//
//	manifest  wall clock | next id | items | checksum (4)
//	pack      1 | shard | id | written | first epoch, offset | last epoch | length | ms since its check |
//	          size | record bytes | stamp | damaged | thinned: floors, purged | count of stretches | for each: epoch, start, length
//	table     2 | shard | end | salt | size
//
// Numbers are uvarints. Epochs and offsets after a pack's first are counted from that. scrubtimes.go says what the wall clock is for.
const manifestName = "manifest"

const (
	packItem = 1 + iota
	tableItem
)

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// saveManifest needs the work lock.
func (p *packs) saveManifest() error { return p.saveManifestWith(packLoss{}) }

// A packLoss is what damage has left of one pack. The zero value names no pack.
type packLoss struct {
	id   packID
	left []record.Stretch
}

// saveManifestWith also records a loss that the list doesn't show yet.
func (p *packs) saveManifestWith(loss packLoss) error {
	if p.env.dir.isBroken(manifestName) {
		return nil // Each start then finds the packs by itself.
	}
	p.setUnsaved(false)
	b := p.encodeManifest(loss)
	// The tables' names must be synced before a manifest has them.
	err := ignoreMissing(p.dir.sub(p.tablesIn).sync())
	if err == nil {
		err = p.env.dir.replaceLarge(manifestName, b, &throttle{env: p.env, hurried: true, finishes: true})
	}
	if err != nil {
		p.setUnsaved(true)
	} else {
		p.dropFlags()
	}
	p.hasManifest = p.hasManifest || err == nil
	return err
}

func (p *packs) setUnsaved(unsaved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsaved = unsaved
}

func (p *packs) encodeManifest(loss packLoss) []byte {
	now, pace := time.Now(), throttle{env: p.env, hurried: true}
	b := appendNumbers(nil, uint64(now.UnixNano()), uint64(p.nextID))
	for info := range p.all {
		first, stretches, damaged := info.first, p.stretchesOf(info), uint64(0)
		if info.id == loss.id {
			stretches, info.damaged = loss.left, true
		}
		if info.damaged {
			damaged = 1
		}
		b = appendNumbers(b, packItem, uint64(info.shard), uint64(info.id), info.written,
			uint64(first.epoch), uint64(first.offset), uint64(info.end.epoch-first.epoch), uint64(info.end.offset-first.offset),
			uint64(max(now.Sub(p.opened)-info.checkedAt, 0).Milliseconds()),
			uint64(info.size), uint64(info.recordBytes), uint64(info.stamp), damaged, info.thinned.floors, uint64(info.thinned.purged), uint64(len(stretches)))
		for _, s := range stretches {
			b = appendNumbers(b, uint64(s.Epoch-first.epoch), uint64(s.Range.From-first.offset), uint64(s.Range.To-s.Range.From))
		}
		_ = pace.rest() // A Store that is closing saves its manifest too.
	}
	for _, shard := range p.shardIDs() {
		for _, t := range p.tablesOf(shard) {
			b = appendNumbers(b, tableItem, uint64(shard), uint64(t.end), t.salt, uint64(t.size))
		}
	}
	return logfile.Seal(b, 0, 0)
}

// loadManifest is for Open. After an error, nothing is listed.
func (p *packs) loadManifest() error {
	sealed, err := p.env.dir.readFile(manifestName)
	if err != nil {
		return err
	}
	b, ok := logfile.Unseal(sealed, 0)
	next := func() uint64 {
		value, n := binary.Uvarint(b)
		b, ok = b[max(n, 0):], ok && n > 0
		return value
	}
	sinceSave, nextID := max(p.opened.Sub(time.Unix(0, int64(next()))), 0), packID(next())
	var stretches []record.Stretch
	for ok && len(b) > 0 {
		kind, shard, id := next(), record.ShardID(next()), packID(next())
		if kind == tableItem {
			t := p.newTable(shard, id, next())
			t.size = int64(next())
			p.inspect(shard, func(s *shardPacks) { s.tables = append(s.tables, t) })
			continue
		}
		info := packInfo{packFile: packFile{id, next(), shard}, first: position{record.Epoch(next()), record.Offset(next())}}
		onward := func() position {
			return position{info.first.epoch + record.Epoch(next()), info.first.offset + record.Offset(next())}
		}
		info.end, info.checkedAt = onward(), -sinceSave-time.Duration(next())*time.Millisecond
		info.size, info.recordBytes, info.stamp, info.damaged = uint32(next()), uint32(next()), uint32(next()), next() == 1
		info.thinned, stretches = thinning{next(), record.Offset(next())}, stretches[:0]
		for count := next(); ok && count > 0; count-- {
			at := onward()
			stretches = append(stretches, record.Stretch{Epoch: at.epoch, Range: record.Range{From: at.offset, To: at.offset + record.Offset(next())}})
		}
		if ok = ok && kind == packItem; ok {
			p.inspect(shard, func(s *shardPacks) { s.add(info, stretches) })
		}
	}
	if !ok {
		clear(p.shards)
		return logfile.ErrDamaged
	}
	p.nextID, p.hasManifest = nextID, true
	return nil
}
