package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A shard's directory is a few tables. Together they have the names of all its packs up to some id, so it
// doesn't matter in what order those came, or whether they overlap. The indexer adds each new pack, and merges
// it with the newest tables, so that each is several times as large as all that are newer.
//
// Tables hold nothing that the packs don't. One that is damaged is made again, and meanwhile reads open its packs one by one.

const (
	tablesDir = "tables"
	// A table is merged with the newer ones unless it is tableRatio times their size.
	tableRatio = 6
	// packsPerMerge bounds the memory that a backlog takes.
	packsPerMerge = 16
)

type table struct {
	shard record.ShardID
	// It has the names of the packs whose ids are below end, but for those that older tables have.
	end  packID
	salt uint64
	size int64
	name string
	// opened is nil until the table is first read.
	opened atomic.Pointer[pack.Table]
}

func (p *packs) newTable(shard record.ShardID, end packID, salt uint64) *table {
	return &table{shard: shard, end: end, salt: salt, name: fmt.Sprintf("%s/%d-%d-%016x.table", p.tablesIn, shard, end, salt)}
}

// chooseTablesFolder returns a spare if the usual one has a bad inode. Tables that are not found there are made again.
func chooseTablesFolder(packs directory) string {
	if packs.sub(tablesDir).listingDamage() != nil {
		return tablesDir + spareSuffix
	}
	return tablesDir
}

// unindexed returns the packs that the directory lacks.
func (s *shardPacks) unindexed() []packInfo {
	if len(s.tables) == 0 {
		return s.infos
	}
	return s.from(s.tables[len(s.tables)-1].end)
}

func (p *packs) tablesOf(shard record.ShardID) (tables []*table) {
	p.inspect(shard, func(s *shardPacks) { tables = s.tables })
	return tables
}

// openTables reads the ends of those that have not been read yet.
func (p *packs) openTables(tables []*table) (pack.Directory, error) {
	opened := make(pack.Directory, len(tables))
	for i, t := range tables {
		if opened[i] = t.opened.Load(); opened[i] == nil {
			var err error
			if opened[i], err = pack.OpenTable(p.source(t.name), t.size); err != nil {
				return nil, err
			}
			t.opened.Store(opened[i])
		}
	}
	return opened, nil
}

// setTables needs the work lock, and mu.
func (p *packs) setTables(s *shardPacks, tables []*table) {
	for _, old := range s.tables {
		if !slices.Contains(tables, old) {
			p.doom(old.name, old.size)
		}
	}
	s.tables = slices.Clip(tables)
}

// checkTables reads a shard's tables from the device, and gives up the first that is damaged, with all that are newer.
func (p *packs) checkTables(shard record.ShardID, pace func(n int) bool) {
	for _, t := range p.tablesOf(shard) {
		err := p.checkTable(t, pace)
		if p.handles.forget(t.name); !isUnreadable(err) {
			continue
		}
		p.work.Lock()
		p.change(shard, func(s *shardPacks) {
			if i := slices.Index(s.tables, t); i >= 0 {
				p.setTables(s, s.tables[:i])
			} else {
				err = nil // A merge has replaced it.
			}
		})
		p.work.Unlock()
		if err != nil {
			p.damage.Add(1)
			p.logger.Warn("a table of streams is damaged, and is being made again from the packs", "file", p.dir.join(t.name), "error", err)
			p.indexerWake.notify()
		}
	}
}

func (p *packs) checkTable(t *table, pace func(n int) bool) error {
	r, _, err := p.dir.onDevice().open(t.name)
	if err != nil {
		return err
	}
	defer r.Close()
	opened, err := pack.OpenTable(pacedReader{r, p.env, pace}, t.size)
	if err != nil {
		return err
	}
	return opened.Check()
}

// suspectTables follows a failure to read some of a shard's tables, which a merge may just have replaced.
func (p *packs) suspectTables(shard record.ShardID, tables []*table) {
	if slices.Equal(tables, p.tablesOf(shard)) {
		for _, t := range tables {
			p.dir.uncache(t.name)
		}
		p.checkTables(shard, p.countScrubbed)
	}
}

// removeStrayTables is for Open. Those that are newer than the manifest are made again.
func (p *packs) removeStrayTables() error {
	listed := make(map[string]bool)
	for _, s := range p.shards {
		for _, t := range s.tables {
			listed[t.name] = true
		}
	}
	for _, folder := range []string{tablesDir, tablesDir + spareSuffix} {
		names, _ := p.dir.fs.List(p.dir.join(folder)) // Any that is missed only takes room.
		for _, name := range names {
			if name = folder + "/" + name; !listed[name] {
				if err := p.dir.remove(name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (p *packs) runIndexer() {
	for {
		var retry <-chan time.Time
		if !p.indexAll() {
			retry = time.After(retryTicks * p.tick)
		}
		select {
		case <-p.indexerWake:
		case <-retry:
		case <-p.closing:
			return
		}
	}
}

// indexAll takes the shards in turn until none can get further, and reports whether none has failed.
func (p *packs) indexAll() (whole bool) {
	reader, pace := new(fileReader), &throttle{env: p.env}
	for progress := true; progress; {
		progress, whole = false, true
		for _, shard := range p.shardIDs() {
			var infos []packInfo
			var tables []*table
			p.inspect(shard, func(s *shardPacks) {
				infos, tables = slices.Clone(s.unindexed()[:min(len(s.unindexed()), packsPerMerge)]), s.tables
			})
			if len(infos) > 0 {
				ok := !p.space.isFull() && pace.rest() == nil && p.index(infos, tables, reader, pace)
				progress, whole = progress || ok, whole && ok
			}
		}
	}
	return whole
}

// index adds to a shard's tables the first packs that they lack, and reports whether it has.
func (p *packs) index(infos []packInfo, tables []*table, reader *fileReader, pace *throttle) bool {
	var fresh pack.Directory
	var size int64
	for _, info := range infos {
		if info.empty {
			continue
		}
		t, bytes, err := p.tableOf(info, reader)
		if isUnreadable(err) {
			p.recheck(info.packFile, err)
		}
		if err != nil || pace.rest() != nil {
			return false
		}
		fresh, size = append(fresh, t), size+int64(bytes)
	}
	shard, kept := infos[0].shard, len(tables)
	for ; kept > 0 && tables[kept-1].size < max(tableRatio*size, p.smallTableBytes); kept-- {
		size += tables[kept-1].size
	}
	merging, err := p.openTables(tables[kept:])
	if err != nil {
		p.suspectTables(shard, tables)
		return false
	}
	merged := p.newTable(shard, infos[len(infos)-1].id+1, rand.Uint64())
	if !p.writeTable(merged, append(merging, fresh...), tables, pace) {
		return false
	}
	p.work.Lock()
	defer p.work.Unlock()
	current := slices.Equal(tables, p.tablesOf(shard))
	p.change(shard, func(s *shardPacks) {
		if current {
			p.setTables(s, append(slices.Clone(tables[:kept]), merged))
		} else {
			p.doom(merged.name, merged.size) // A table has been given up meanwhile, so this one might not follow on.
		}
	})
	return true
}

// tableOf returns a pack's table, in memory, and its size.
func (p *packs) tableOf(info packInfo, reader *fileReader) (*pack.Table, int, error) {
	p.mu.Lock()
	b := bytes.NewBuffer(p.freshTables[info.id])
	delete(p.freshTables, info.id)
	p.mu.Unlock()
	if b.Len() == 0 {
		opened, err := p.load(info, p.dir, reader)
		if err == nil {
			err = opened.WriteTable(b)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	t, err := pack.OpenTable(pack.Bytes(b.Bytes()), int64(b.Len()))
	return t, b.Len(), err
}

// writeTable merges parts, of which some are among tables, and leaves out what is below all of the shard's packs.
func (p *packs) writeTable(t *table, parts pack.Directory, tables []*table, pace *throttle) bool {
	if !p.tolerate(p.prepare()) {
		return false
	}
	var err error
	t.size, err = p.dir.writePaced(t.name, pace, func(to io.Writer) error {
		return parts.MergeAndFold(to, t.shard, p.lowest(t.shard), p.removalOf(t.shard).Floors)
	})
	if _, unread := errors.AsType[*pack.ReadError](err); unread {
		p.suspectTables(t.shard, tables)
		return false
	}
	return p.tolerate(err)
}

// lowest returns the lowest offset in any of a shard's packs. After a recovery, that may not be in the earliest epoch.
func (p *packs) lowest(shard record.ShardID) record.Offset {
	lowest := record.Offset(math.MaxUint64)
	p.inspect(shard, func(s *shardPacks) {
		for i := range s.infos {
			lowest = min(lowest, s.infos[i].first.offset)
		}
	})
	return lowest
}
