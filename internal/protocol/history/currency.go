package history

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
)

// currency says how recent a home's copy of a shard is, so that an operator knows what a recovery from it
// would lose (rule S1). It follows the read index, and costs no message of its own.
type currency struct {
	// syncedAt is a time by which the disk has every write that was acknowledged, or 0.
	syncedAt time.Duration
	// dueAt is what that becomes once the disk has all below dueFrom. A busy replica's disk is
	// never as far as its newest read index, so it waits for one at a time.
	dueAt   time.Duration
	dueFrom record.Offset
}

// noteWhole is for a moment at which the disk lacks none of the retained records below the replica's tail.
func (s *Shard) noteWhole() {
	c, p := &s.currency, s.replica.Progress()
	if !s.IsHome() {
		*c = currency{} // It may drop its copy.
		return
	}
	if !p.Ready || s.LacksCheckpoint() || p.Synced < c.dueFrom {
		return
	}
	c.syncedAt = c.dueAt
	c.dueAt, c.dueFrom = max(c.dueAt, p.FreshAt), p.Applied
	if p.Synced >= c.dueFrom {
		c.syncedAt = c.dueAt
	}
}

// Behind returns an age such that this node has synced every older write to the shard that was acknowledged.
// That is unknown on a node that is no home or has a damaged disk, and after a restart until the writer has confirmed it.
func (s *Shard) Behind() (age time.Duration, known bool) {
	if s.currency.syncedAt == 0 || !s.IsHome() || s.all.DiskDamaged() {
		return 0, false
	}
	return host.Padded(s.all.Now() - s.currency.syncedAt), true
}
