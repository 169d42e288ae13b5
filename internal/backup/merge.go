package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/harborline/tideline/api"
)

// Times never go back within a shard. So where a new shard takes the events of several old ones, they must come in order of
// time, or they would get later ones. A backup has them in another order, and may not fit in memory, so they go through a file.

// A spool keeps each old shard's pages of events.
type spool struct {
	file     *os.File
	size     int64
	shards   map[uint32]*spooledShard
	upcoming map[uint32]uint64
}

type spooledShard struct {
	id uint32
	// events has those of the present page that have yet to be given, and pages says where the later ones are.
	events []*api.Event
	pages  []extent
}

type extent struct{ at, size int64 }

// mergedByTime yields a backup's other parts, and then its events in order of time. Each shard's keep their order.
// Meanwhile upcoming has the offset of the next event of each shard that has one left.
func mergedByTime(all Parts, upcoming map[uint32]uint64) Parts {
	return func(yield func(*api.BackupPart, error) bool) {
		if err := merge(all, upcoming, func(part *api.BackupPart) bool { return yield(part, nil) }); err != nil {
			yield(nil, fmt.Errorf("ordering the events by time: %w", err))
		}
	}
}

func merge(all Parts, upcoming map[uint32]uint64, yield func(*api.BackupPart) bool) error {
	file, err := os.CreateTemp("", "tideline-restore-")
	if err != nil {
		return err
	}
	if os.Remove(file.Name()) != nil { // Where it can, it goes now, so that no kill leaves events behind.
		defer os.Remove(file.Name())
	}
	defer file.Close()
	s := spool{file: file, shards: map[uint32]*spooledShard{}, upcoming: upcoming}
	for part, err := range all {
		if page := part.GetPage(); err == nil && len(page.GetEvents()) > 0 {
			part, err = new(api.BackupPart), s.add(page) // The caller still gets its turn, in which it may stop.
		}
		if err != nil || !yield(part) {
			return err
		}
	}
	return s.drain(yield)
}

func (s *spool) add(page *api.BackupPart_Page) error {
	if s.shards[page.Shard] == nil {
		s.shards[page.Shard] = &spooledShard{id: page.Shard}
	}
	encoded, _ := page.MarshalVT() // It can't fail.
	size, err := s.file.Write(s2.Encode(nil, encoded))
	shard := s.shards[page.Shard]
	shard.pages, s.size = append(shard.pages, extent{s.size, int64(size)}), s.size+int64(size)
	return err
}

func (s *spool) drain(yield func(*api.BackupPart) bool) (err error) {
	var queue []*spooledShard
	for _, shard := range s.shards {
		if queue, err = s.enqueue(queue, shard); err != nil {
			return err
		}
	}
	for len(queue) > 0 && err == nil {
		first, n := queue[0], 1
		for n < len(first.events) && (len(queue) == 1 || first.events[n].TimeMs <= queue[1].events[0].TimeMs) {
			n++
		}
		if !yield(&api.BackupPart{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Shard: first.id, Events: first.events[:n]}}}) {
			return nil
		}
		first.events = first.events[n:]
		queue, err = s.enqueue(slices.Delete(queue, 0, 1), first)
	}
	return err
}

// enqueue puts a shard among others by the time of its next event, if it has one.
func (s *spool) enqueue(queue []*spooledShard, shard *spooledShard) ([]*spooledShard, error) {
	if len(shard.events) == 0 {
		if len(shard.pages) == 0 {
			delete(s.upcoming, shard.id)
			return queue, nil
		}
		page, compressed := new(api.BackupPart_Page), make([]byte, shard.pages[0].size)
		_, unread := s.file.ReadAt(compressed, shard.pages[0].at)
		encoded, err := s2.Decode(nil, compressed)
		if err := errors.Join(unread, err, page.UnmarshalVT(encoded)); err != nil {
			return nil, err
		}
		shard.events, shard.pages = page.Events, shard.pages[1:]
	}
	s.upcoming[shard.id] = shard.events[0].Offset
	i, _ := slices.BinarySearchFunc(queue, shard, func(a, b *spooledShard) int {
		return cmp.Or(cmp.Compare(a.events[0].TimeMs, b.events[0].TimeMs), cmp.Compare(a.id, b.id))
	})
	return slices.Insert(queue, i, shard), nil
}
