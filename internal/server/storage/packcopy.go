package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// PackWith implements disk.Packs.
func (s *Store) PackWith(shard record.ShardID, epoch record.Epoch, offset record.Offset) (disk.Pack, bool) {
	p := s.records.packs
	info, _, ok := p.find(shard, position{epoch, offset})
	if !ok || info.damaged {
		return disk.Pack{}, false
	}
	stretches := p.stretchesOf(info)
	return disk.Pack{ID: uint64(info.id), Size: int(info.size), Stretches: stretches, Age: s.records.clock.since(info.written)}, len(stretches) > 0
}

// ReadPack implements disk.Packs.
func (s *Store) ReadPack(shard record.ShardID, id uint64, at, size int, done func([]byte)) {
	s.readers.submit(func() {
		piece := s.records.packs.readPiece(shard, packID(id), at, size)
		s.deliver(func() { done(piece) })
	})
}

func (p *packs) readPiece(shard record.ShardID, id packID, at, size int) []byte {
	var info packInfo
	p.inspect(shard, func(s *shardPacks) {
		if found := s.info(id); found != nil {
			info = *found
		}
	})
	if size = min(size, int(info.size)-at); at < 0 || size <= 0 {
		return nil
	}
	piece := make([]byte, size)
	if _, err := p.source(info.name()).ReadAt(piece, int64(at)); err != nil {
		return nil // The peer asks for its records next, and that read deals with any damage.
	}
	return piece
}

// AddPack implements disk.Packs.
func (s *Store) AddPack(shard record.ShardID, described disk.Pack, pieces [][]byte, done func(added bool)) {
	s.packAdders.submit(func() {
		added := s.failure() == nil && !s.space.isFull() && s.addPack(shard, described, pieces)
		s.space.poll() // Repair can write hundreds of megabytes in one of the janitor's ticks.
		s.deliver(func() { done(added) })
	})
}

func (s *Store) addPack(shard record.ShardID, described disk.Pack, pieces [][]byte) bool {
	buffer := fileReaders.Get().(*fileReader)
	defer fileReaders.Put(buffer)
	buffer.whole = buffer.whole[:0]
	for _, piece := range pieces {
		buffer.whole = append(buffer.whole, piece...)
	}
	opened, err := pack.OpenPack(pack.Bytes(buffer.whole), int64(len(buffer.whole)))
	var table bytes.Buffer
	if err == nil {
		err = opened.WriteTable(&table)
	}
	if err == nil && (opened.Shard != shard || !slices.Equal(opened.Stretches, described.Stretches)) {
		err = errors.New("it is not the pack that was offered")
	}
	if err != nil {
		s.logger.Warn("a peer's pack can't be used, so its records will be copied one page at a time", "shard", shard, "error", err)
		return false
	}
	p := s.records.packs
	// Repair has a pace of its own, so this only yields.
	return p.tolerate(p.store(checkedPack{Contents: opened.Contents, file: buffer.whole, table: table.Bytes()}, s.records.clock.ago(described.Age), &throttle{env: s.env, hurried: true}))
}
