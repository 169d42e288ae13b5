package session

import "github.com/harborline/tideline/api"

// snapshotBytesPerTurn is how much of the registry one token may be sent in a turn, before
// the rest of its look-ups wait for the next. Each may have to be encoded afresh.
const snapshotBytesPerTurn = 8 << 20

// A Quota is part of the memory that a token may hold on this node, in bytes.
type Quota interface {
	// Take takes n, or nothing if there is not that much left.
	Take(n int) bool
	Give(n int)
}

// A Budget is what one session draws on.
type Budget struct {
	// Watches is charged for its subscriptions, and Scans for the reads that wait for a disk.
	// A read goes on when its session closes, and so it stays charged until it is done.
	Watches, Scans Quota
	// HasRoomForAnswer, if set, is false while the token has so much unread that large answers
	// should wait. Once one has been sent, the driver can only close the connection.
	HasRoomForAnswer func() bool
}

// unlimited is the Quota of a session that has been given no budget.
type unlimited struct{}

func (unlimited) Take(int) bool { return true }
func (unlimited) Give(int)      {}

// SetBudget bounds what the session makes the node hold. Call it before Handle.
func (s *Session) SetBudget(b Budget) { s.budget = b }

// hasRoomForAnswer reports whether a large answer may be made now. If not, it would only
// wait in memory behind those that have yet to be read.
func (s *Session) hasRoomForAnswer() bool {
	return !s.Congested() && !s.TokenIsStale() && (s.budget.HasRoomForAnswer == nil || s.budget.HasRoomForAnswer())
}

func (s *Session) takeScan() bool { return s.hasRoomForAnswer() && s.budget.Scans.Take(api.ScanBytes) }

// BeginScan charges the session for a read that waits for a disk, until EndScan. If its budget has no room, it answers r as busy and returns false.
func (s *Session) BeginScan(r *api.Request) bool {
	taken := s.takeScan()
	if !taken {
		s.Fail(r, api.Code_BUSY, tooManyScans)
	}
	return taken
}

// EndScan gives back what BeginScan has taken.
func (s *Session) EndScan() { s.budget.Scans.Give(api.ScanBytes) }

func (s *Session) hasRoomForSnapshot() bool {
	return s.set.snapshotBytes[s.tenant] < snapshotBytesPerTurn && s.hasRoomForAnswer()
}

// noteSnapshot counts an answer towards snapshotBytesPerTurn.
func (s *Session) noteSnapshot(r *api.Response) {
	if bytes := bytesIn(r.Snapshot); bytes > 0 {
		s.ChargeSnapshot(bytes)
	}
}

func bytesIn(pieces [][]byte) (bytes int) {
	for _, piece := range pieces {
		bytes += len(piece)
	}
	return bytes
}

// ChargeSnapshot counts bytes towards what the session's tenant may be sent of the registry in this turn. Send does so for a Response.Snapshot.
func (s *Session) ChargeSnapshot(bytes int) { s.set.snapshotBytes[s.tenant] += bytes }

func (s *Session) takeSubscriptions(shards int) bool {
	return s.budget.Watches.Take(shards * api.SubscriptionBytes)
}

func (s *Session) giveSubscriptions(shards int) {
	s.budget.Watches.Give(shards * api.SubscriptionBytes)
}
