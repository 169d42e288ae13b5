package machine

import (
	"iter"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file has what a Machine may do beyond answering requests: be watched, act by itself, and be backed up.

// A Watchable machine can be followed with the filters STATE and STATE_PREFIX. A watcher gets a
// snapshot, and then the data of each of the machine's commands whose name matches. So that data is
// public to those who may read the name, and must be enough to keep the snapshot current.
type Watchable interface {
	// Snapshot returns the committed state that a filter picks. Nobody modifies the result.
	Snapshot(record.Filter) [][]byte
}

// An Active machine also appends records of its own accord, as when a timer runs out.
type Active interface {
	// Lead says that this node has begun to serve as the writer of an epoch, and has applied all
	// earlier ones. Timers are no part of the state, so they start afresh. ForgetProposals ends the lead.
	Lead(Log)
	// Sweep is called about every timing.Sweep during the lead.
	Sweep(now time.Duration)
}

// A Log is a shard's, during one lead of one machine.
type Log interface {
	// Open reports whether the shard takes records now. It doesn't once it is sealed.
	Open() bool
	// Append numbers a command of the machine, which must then treat it as a proposal.
	// The log must be Open. Propose and Apply must not call it.
	Append(name string, data []byte) record.Offset
}

// A Durable machine's state is in backups.
type Durable interface {
	// Export yields the committed entries whose names come after one, in order of name. It sets their
	// Name, Data and Places. Several may have one name, and none may exceed api.MaxBatchBytes.
	Export(after string) iter.Seq[*api.BackupPart_State]
	// Import is Propose for an entry that Export made in another cluster, whose places have been moved.
	// It comes from a file, so it must be checked. Those of one name come in order.
	Import(Write, *api.BackupPart_State) Proposal
}
