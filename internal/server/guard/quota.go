package guard

import (
	"sync"
	"sync/atomic"
)

// A Quota is an amount that is taken and given back.
type Quota struct {
	limit int64
	used  atomic.Int64
}

// Take takes n, or nothing if there is not that much left.
func (q *Quota) Take(n int) bool {
	if q.used.Add(int64(n)) > q.limit {
		q.Give(n)
		return false
	}
	return true
}

// Give gives back what was taken.
func (q *Quota) Give(n int) { q.used.Add(-int64(n)) }

// A Share is the part of a quota that one connection holds.
type Share struct {
	quota *Quota

	mu     sync.Mutex
	size   int
	closed bool
}

// Share returns an empty share.
func (q *Quota) Share() *Share { return &Share{quota: q} }

// Resize fails if the quota has no room, or the share is closed.
func (s *Share) Resize(size int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return false
	case size <= s.size:
		s.quota.Give(s.size - size)
	case !s.quota.Take(size - s.size):
		return false
	}
	s.size = size
	return true
}

// Close gives the share back for good.
func (s *Share) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota.Give(s.size)
	s.size, s.closed = 0, true
}
