package history

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
)

// currency says how recent a home's copy of a shard is, so that an operator knows what a recovery from it
// would lose (rule S1). It follows the read index, and costs no message of its own.
type currency struct {
	// synced is the latest moment of which the disk has every record, and due is the next. A busy
	// replica's disk is never as far as its newest read index, so it waits for one at a time.
	synced, due moment
	// saved and unsaved are the same for the disk's checkpoint.
	saved, unsaved moment
}

// A moment says that every write which was acknowledged by some time is below an offset. The zero value says nothing.
type moment struct {
	at    time.Duration
	below record.Offset
}

// noteWhole is for a time at which the disk lacks none of the retained records below the replica's tail.
func (s *Shard) noteWhole() {
	c, p := &s.currency, s.replica.Progress()
	if !s.IsHome() {
		*c = currency{} // It may drop its copy.
		return
	}
	if !p.Ready || s.LacksCheckpoint() || p.Synced < c.due.below {
		return
	}
	c.synced = c.due
	c.due = moment{max(c.due.at, p.FreshAt), p.Applied}
	if p.Synced >= c.due.below {
		c.synced = c.due
	}
	if s.all.Disk.Checkpointed(s.ID) >= c.unsaved.below {
		c.saved, c.unsaved = c.unsaved, c.synced
	}
}

// Behind returns an age such that a recovery from this node alone would have every older write to the shard that was acknowledged.
// That is unknown on a node that is no home or has a damaged disk, and after a restart until the writer has confirmed it.
func (s *Shard) Behind() (age time.Duration, known bool) {
	if !s.IsHome() || s.all.DiskDamaged() {
		return 0, false
	}
	c := &s.currency
	for _, m := range []moment{c.synced, c.unsaved, c.saved} {
		// Once the log can't be replayed from the checkpoint, the records beyond that don't count.
		if m.at != 0 && (!s.LacksCheckpoint() || s.all.Disk.Checkpointed(s.ID) >= m.below) {
			return host.Padded(s.all.Now() - m.at), true
		}
	}
	return 0, false
}
