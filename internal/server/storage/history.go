package storage

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// Held implements disk.History.
func (s *Store) Held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	// Records move from the log to packs, so in this order none is missed on its way.
	held := s.records.catalog.held(shard, epoch)
	for _, r := range s.records.packs.held(shard, epoch) {
		held = held.Add(r)
	}
	return held
}

// HeldFrom implements disk.History.
func (s *Store) HeldFrom(shard record.ShardID, epoch record.Epoch) []record.Stretch {
	held := s.records.catalog.heldFrom(shard, epoch)
	s.records.packs.inspect(shard, func(packed *shardPacks) { held = append(held, packed.stretches.heldFrom(epoch)...) })
	return unionOf(held)
}

// Read implements disk.History.
func (s *Store) Read(q record.Query, done func(record.Page)) {
	s.readers.submit(func() {
		page := s.records.read(q)
		s.deliver(func() { done(page) })
	})
}

// Skim implements disk.History.
func (s *Store) Skim(q record.Query, stretches []record.Stretch, done func(passed int)) {
	s.readers.submit(func() {
		passed := s.records.skim(q, stretches)
		s.deliver(func() { done(passed) })
	})
}

// Backfill implements disk.History.
func (s *Store) Backfill(run record.Run, age time.Duration, done func()) {
	writtenBy := s.records.clock.ago(age)
	s.write(s.backfiller, done, func() error {
		if err := s.records.writeBackfill(run, writtenBy); err != nil {
			return err
		}
		if s.records.closeIfFull(&s.records.backfill) {
			s.janitorWake.notify()
		}
		// Repair can write megabytes in one of the janitor's ticks.
		s.space.poll()
		return nil
	})
}

// Age implements disk.History.
func (s *Store) Age(shard record.ShardID, epoch record.Epoch, offset record.Offset) time.Duration {
	return s.records.age(logfile.Segment{Shard: shard, Epoch: epoch}, offset)
}

// Clock implements disk.History.
func (s *Store) Clock() time.Duration { return time.Duration(s.records.clock.now()) * time.Microsecond }

// AdvanceClock implements disk.History.
func (s *Store) AdvanceClock(to time.Duration) { s.records.clock.advance(micros(to)) }

// Drop implements disk.History.
func (s *Store) Drop(floors []disk.Floor) {
	s.records.floors.Store(&floors)
	s.janitorWake.notify()
}

// Keep implements disk.History.
func (s *Store) Keep(shards []bool) {
	s.records.kept.Store(&keptShards{shards, s.records.keptShards().calls + 1})
	s.janitorWake.notify()
}
