package shard

// While a shard's replicas don't answer, its renewals and reads wait for timing.ReadIndexTimeout,
// which is long enough for a caller to send gigabytes of them.

const (
	// maxConfirmingBytes bounds those of the node, and tokens share it. Each counts
	// for confirmingOverhead more than its size.
	maxConfirmingBytes = 64 << 20
	confirmingOverhead = 512
	// confirmingReserve may wait at each shard in any case, so that one which is stuck doesn't stop the others.
	confirmingReserve = 256
)

// confirm is AwaitReadIndex for a request of so many bytes. If there is no room for it, it fails at once.
func (s *shard) confirm(session *Session, bytes int, done func(ok bool)) {
	if !s.reserveWait(session, bytes) {
		done(false)
		return
	}
	s.AwaitReadIndex(func(ok bool) {
		s.releaseWait(session, bytes)
		done(ok)
	})
}

// reserveWait reports whether there is room for a request of so many bytes to wait, and if so takes it.
func (s *shard) reserveWait(session *Session, bytes int) bool {
	bytes += confirmingOverhead
	if s.confirming >= confirmingReserve && !s.set.confirming.Fits(session.Tenant(), bytes, maxConfirmingBytes) {
		return false
	}
	s.confirming++
	s.set.confirming.Add(session.Tenant(), bytes)
	return true
}

func (s *shard) releaseWait(session *Session, bytes int) {
	s.confirming--
	s.set.confirming.Add(session.Tenant(), -bytes-confirmingOverhead)
}
