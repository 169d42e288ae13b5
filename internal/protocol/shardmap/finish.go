package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A bucket has no trace of the writes that were never uploaded, so a restore ends each shard in a loss. The exception is
// a shard whose snapshot has a final marker, which is uploaded only while the cluster refuses writes:
//
//  1. An operator stops the writes.
//  2. Every member has that on its disk, so no recovery can forget it.
//  3. The writer of the shard's open epoch finds the packs sound that the disks could still mend, and says where its writes end.
//  4. The archive reaches that end. Snapshots then carry the marker.
//
// Writes resume only once the bucket has an object that voids those markers. To delete them would not do,
// since an upload may arrive late. A marker counts only in the era in which it was uploaded.
// A copy of the disks may resume too. The cluster then finishes again under a new id, and takes no write meanwhile.
// All of this needs api.ClusterVersion4.
//
// lab/model/finish has a model of these rules. Change that first.

// A FinishState is how far the cluster has come in stopping its writes, or in resuming them.
type FinishState uint8

const (
	Writing FinishState = iota
	// Stopping lasts until every member has saved a map with the stop.
	Stopping
	Stopped
	// Resuming lasts until two nodes have voided the markers in the same bucket.
	Resuming
)

// A Finish is the last time that an operator stopped the writes.
type Finish struct {
	// ID is the version of the map in which they stopped, or 0 if they never have.
	ID    uint64      `cbor:"1,keyasint,omitempty"`
	State FinishState `cbor:"2,keyasint,omitempty"`
	// SavedBy has the members that have saved that map, while the state is Stopping.
	SavedBy []NodeID `cbor:"3,keyasint,omitempty"`
}

// RefusesWrites reports whether only the registry takes any.
func (f Finish) RefusesWrites() bool { return f.State != Writing }

// A FinishChange is an operator's order. After is the Finish.ID that the operator saw, so a late one does nothing.
type FinishChange struct {
	After  uint64 `cbor:"1,keyasint,omitempty"`
	Resume bool   `cbor:"2,keyasint,omitempty"`
}

// A FinishReport is a node's part in the Finish with an ID.
type FinishReport struct {
	ID uint64 `cbor:"1,keyasint"`
	// Saved says that the node's disk has the map of that version.
	Saved bool `cbor:"2,keyasint,omitempty"`
	// Ends has those of the shards that it writes.
	Ends []WritesEnd `cbor:"3,keyasint,omitempty"`
	// Marked has the shards whose final marker it has uploaded in the era MarkedIn.
	Marked   []record.ShardID `cbor:"4,keyasint,omitempty"`
	MarkedIn EraID            `cbor:"6,keyasint,omitempty"`
	// Voided says that it has voided the markers, in a bucket in which another node has too.
	Voided bool `cbor:"5,keyasint,omitempty"`
	// Spoiled says that another history has voided them, so the finish must begin again. It needs api.ClusterVersion5.
	Spoiled bool `cbor:"7,keyasint,omitempty"`
}

// A WritesEnd is a committed offset, from which an epoch has only records that no restore needs.
type WritesEnd struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Epoch record.Epoch   `cbor:"2,keyasint"`
	At    record.Offset  `cbor:"3,keyasint"`
}

// A Final is one shard's part of the Finish.
type Final struct {
	// Ended says that End is known, which is where the writes end.
	Ended bool          `cbor:"1,keyasint,omitempty"`
	End   record.Offset `cbor:"2,keyasint,omitempty"`
	// MarkedIn is the last era in which a final marker has been uploaded, or 0.
	MarkedIn EraID `cbor:"4,keyasint,omitempty"`
}

// FinalMarker returns the Finish.ID if the archive has every write that a shard has acknowledged or will, and otherwise 0.
func (m *Map) FinalMarker(s *Shard) uint64 {
	if m.Finish.State == Stopped && s.Archive.Final.Ended && s.PastVoid(s.Archived().To) >= s.Archive.Final.End {
		return m.Finish.ID
	}
	return 0
}

// Unmarked counts the shards that a restore may end in a loss.
func (m *Map) Unmarked() (shards int) {
	for _, s := range m.Shards {
		markedIn := s.Archive.Final.MarkedIn
		if markedIn == 0 || markedIn != m.Eras.Present() || m.FinalMarker(s) == 0 {
			shards++
		}
	}
	return shards
}

func (m *Map) changeFinish(c FinishChange) {
	switch {
	case c.After != m.Finish.ID:
	// Even Stopping may have markers: a recovery can go back to it from Stopped.
	case c.Resume && (m.Finish.State == Stopping || m.Finish.State == Stopped):
		m.Finish = Finish{ID: m.Finish.ID, State: Resuming}
	case !c.Resume && m.Finish.State == Writing:
		m.Finish = Finish{ID: m.Version, State: Stopping}
	}
}

func (m *Map) resumeWrites() {
	m.Finish = Finish{ID: m.Finish.ID}
	m.editArchives(func(a *Archive) { a.Final = Final{} })
}

func (m *Map) noteFinish(by NodeID, r FinishReport) {
	switch f := &m.Finish; {
	case r.ID != f.ID:
	case f.State == Stopping:
		if r.Saved && !slices.Contains(f.SavedBy, by) {
			f.SavedBy = append(slices.Clip(f.SavedBy), by)
		}
		if len(m.YetToStop()) == 0 {
			*f = Finish{ID: f.ID, State: Stopped}
		}
	case f.State == Stopped && r.Spoiled:
		m.resumeWrites()
		m.changeFinish(FinishChange{After: r.ID})
	case f.State == Stopped:
		for _, end := range r.Ends {
			// The writer of any later epoch knows of the stop, since every member does.
			if m.HasShard(end.Shard) && m.Shards[end.Shard].Open().Epoch == end.Epoch && !m.Shards[end.Shard].Archive.Final.Ended {
				m.edit(end.Shard).Archive.Final = Final{Ended: true, End: end.At}
			}
		}
		for _, id := range r.Marked {
			if m.HasShard(id) && r.MarkedIn == m.Eras.Present() {
				m.edit(id).Archive.Final.MarkedIn = r.MarkedIn
			}
		}
	case f.State == Resuming && r.Voided:
		m.resumeWrites()
	}
}

// YetToStop returns the addresses of the members that a stop of the writes waits for.
func (m *Map) YetToStop() (addrs []string) {
	for _, n := range m.Members {
		if m.Finish.State == Stopping && !slices.Contains(m.Finish.SavedBy, n.ID) {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}
