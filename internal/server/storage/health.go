package storage

import "github.com/harborline/tideline/internal/protocol/disk"

// Usage implements disk.Health. It is up to a tick out of date, and its sizes a tick more for each thousand files.
func (s *Store) Usage() disk.Usage {
	purging := s.maxBytes > 0 && s.purgesDone.Load() != s.purgesAsked.Load() // It must be from before the sizes.
	usage := s.space.usage()
	usage.Purging = purging
	usage.ReadingFor = max(longestSince(s.readers.began), longestSince(s.checkpoints.reading[:]))
	usage.Packed, usage.PacksWithin = s.packedBytes.Load(), s.packAfter
	return usage
}

// Damage implements disk.Health.
func (s *Store) Damage() uint64 { return s.sound.finding.Load() }

// LostRecords implements disk.Health.
func (s *Store) LostRecords() bool { return s.sound.lostRecords() }

// MarkDamaged implements disk.Health.
func (s *Store) MarkDamaged() {
	s.note.void()
	s.sound.note()
	s.metadata.submit(func() { s.attempt(s.removeSoundFile) })
}

// ClearDamage implements disk.Health.
func (s *Store) ClearDamage(finding uint64, done func()) {
	s.write(s.metadata, done, func() error { return s.clearDamage(finding) })
}
