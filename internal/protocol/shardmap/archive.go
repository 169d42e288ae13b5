package shardmap

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The map says what is in the archive, so the bucket coordinates nothing. Each change to a shard's
// archive has a number, which is in the name of every object that it uploads, and takes two steps.
// One node uploads a volume and stages it. Another reads it back, and accepts or rejects it.
//
// A change names only its own objects and those of the volumes that it found. So an object whose
// number is used up, and that no volume names, is garbage for good, however stale the map that says so.
// A copy of the cluster may still name it, though: see eras.go.

// An Object describes one in the bucket. Its name is made from all of these fields, so it is never overwritten with other contents.
type Object struct {
	_ struct{} `cbor:",toarray"`
	// Change is the number of the change that uploaded it.
	Change uint64
	Era    EraID
	// By is the node that did. Without it, a node with a directory of its own could read back its own upload of the same records.
	By NodeID
	// Range includes any offsets between its records that are lost or skipped.
	Range  record.Range
	Digest uint64
	Size   int64
}

// A Volume is some consecutive packs in the archive. Its Index lists them, and the streams in them.
type Volume struct {
	Index Object `cbor:"1,keyasint"`
	Packs int    `cbor:"2,keyasint"`
	// Bytes is the size of the packs.
	Bytes int64 `cbor:"3,keyasint"`
}

// A StagedVolume has been uploaded, and waits for another node to read it back. It replaces the volumes that it
// overlaps. If it ends inside one, which is how damage is cut off, then all later volumes go too.
type StagedVolume struct {
	Volume Volume `cbor:"1,keyasint"`
	By     NodeID `cbor:"2,keyasint"`
	// Mends is as in the step that staged it.
	Mends bool `cbor:"3,keyasint,omitempty"`
}

// Checked says that below To the archive has every record that any member had. That is
// of use only until the next recovery or fork, which may give up a purge. It needs api.ClusterVersion4.
type Checked struct {
	// History and ForkedIn name the last of those.
	History  uint64       `cbor:"1,keyasint,omitempty"`
	ForkedIn record.Epoch `cbor:"2,keyasint,omitempty"`
	// Round counts the times that the check had to begin again: for a disk that was put back, or for a
	// mended volume, which may have another history's packs.
	Round uint64        `cbor:"3,keyasint,omitempty"`
	To    record.Offset `cbor:"4,keyasint,omitempty"`
}

// supersedes reports whether a node's result is news, and not from an earlier round.
func (c Checked) supersedes(old Checked) bool {
	return c.Round == old.Round && (c.To > old.To || c.History != old.History || c.ForkedIn != old.ForkedIn)
}

// An Archive is one shard's part of the archive.
type Archive struct {
	// Volumes is in order, and has no gaps from the shard's ArchiveFloor on.
	Volumes []Volume `cbor:"1,keyasint,omitempty"`
	// NextChange is the number of the change that is staged, or may be.
	NextChange uint64        `cbor:"2,keyasint,omitempty"`
	Staged     *StagedVolume `cbor:"3,keyasint,omitempty"`
	// Evicted is where the records begin that the disks must keep.
	Evicted record.Offset `cbor:"4,keyasint,omitempty"`
	// Rejections counts the changes that could not be read back. Failing counts those since the last that could.
	Rejections int `cbor:"5,keyasint,omitempty"`
	Failing    int `cbor:"6,keyasint,omitempty"`
	// Foreign has the numbers of changes that a recovery or a new era skipped. Another cluster may have gone on with them.
	Foreign record.Ranges `cbor:"7,keyasint,omitempty"`
	// Shared is the first change whose objects may be deleted while the archive is held.
	Shared uint64 `cbor:"8,keyasint,omitempty"`
	// Final is set while writes are stopped. See finish.go.
	Final   Final   `cbor:"9,keyasint,omitzero"`
	Checked Checked `cbor:"10,keyasint,omitzero"`
}

// ArchiveFlags is how a member was started.
type ArchiveFlags struct {
	On bool `cbor:"1,keyasint,omitempty"`
	// Local is how long the disks keep archived records, or 0 for the whole retention.
	Local time.Duration `cbor:"2,keyasint,omitempty"`
}

// An ArchiveReport is a node's flags, and the steps that it has taken.
type ArchiveReport struct {
	Node   NodeID        `cbor:"1,keyasint"`
	Flags  ArchiveFlags  `cbor:"2,keyasint"`
	Steps  []ArchiveStep `cbor:"3,keyasint,omitempty"`
	Boot   Boot          `cbor:"4,keyasint,omitempty"`
	Begin  *NewEra       `cbor:"5,keyasint,omitempty"`
	Finish *FinishReport `cbor:"6,keyasint,omitempty"`
}

// An ArchiveStep has one of Stage, Accept, Reject, Evict, Found, Checked and Recheck.
type ArchiveStep struct {
	Shard  record.ShardID `cbor:"1,keyasint"`
	Stage  *Volume        `cbor:"2,keyasint,omitempty"`
	Accept *Volume        `cbor:"3,keyasint,omitempty"`
	Reject *Volume        `cbor:"4,keyasint,omitempty"`
	Evict  record.Offset  `cbor:"5,keyasint,omitempty"`
	// Found is an object that a copy of the cluster has uploaded.
	Found *Object `cbor:"6,keyasint,omitempty"`
	// These need api.ClusterVersion4. Recheck is the Round to begin, and Mends, with Stage, begins one once that is accepted.
	Checked *Checked `cbor:"7,keyasint,omitempty"`
	Recheck uint64   `cbor:"8,keyasint,omitempty"`
	Mends   bool     `cbor:"9,keyasint,omitempty"`
}

// ArchiveFloor returns where the records begin that the archive keeps.
func (s *Shard) ArchiveFloor() record.Offset { return s.Base() }

// Archived returns the offsets that are in the archive, and have been read back.
func (s *Shard) Archived() record.Range {
	archived := record.Range{From: s.ArchiveFloor(), To: s.ArchiveFloor()}
	if n := len(s.Archive.Volumes); n > 0 {
		archived.To = max(archived.To, s.Archive.Volumes[n-1].Index.Range.To)
	}
	return archived
}

// OnDisksFrom returns where the records begin that the shard's homes must hold.
func (s *Shard) OnDisksFrom() record.Offset { return max(s.ArchiveFloor(), s.Archive.Evicted) }

// HasArchive reports whether any member has one.
func (m *Map) HasArchive() bool {
	return slices.ContainsFunc(m.Members, func(n Member) bool { return n.Archive.On })
}

// LocalRetention returns how long the disks keep archived records. It is 0, for
// the whole retention, unless every member can read the archive and was told to rely on it.
func (m *Map) LocalRetention() (longest time.Duration) {
	for _, n := range m.Members {
		if n.Archive.Local == 0 {
			return 0
		}
		longest = max(longest, n.Archive.Local)
	}
	return longest
}

// WantsStep reports whether a node's step would change the map.
func (m *Map) WantsStep(by NodeID, step ArchiveStep) bool {
	if !m.HasShard(step.Shard) {
		return false
	}
	s := m.Shards[step.Shard]
	a := &s.Archive
	judges := func(v *Volume) bool { return v != nil && a.Staged != nil && a.Staged.Volume == *v && a.Staged.By != by }
	stages := step.Stage != nil && a.Staged == nil && step.Stage.Index.Change == a.NextChange
	// Above Saved, a replica would need the bucket to rebuild its state, and appends would wait for that.
	evicts := step.Evict > a.Evicted && step.Evict <= min(s.Archived().To, s.Saved) && m.LocalRetention() > 0
	checks := step.Checked != nil && step.Checked.supersedes(a.Checked) || step.Recheck > a.Checked.Round
	return stages || judges(step.Accept) || judges(step.Reject) || evicts || checks || step.Found != nil && m.Eras.IsNews(*step.Found, *a)
}

func (m *Map) noteArchiving(r ArchiveReport) {
	i := m.index(r.Node)
	if i < 0 {
		return
	}
	if m.Members[i].Archive != r.Flags {
		m.Members = slices.Clone(m.Members)
		m.Members[i].Archive = r.Flags
	}
	m.noteBoot(r)
	if r.Finish != nil {
		m.noteFinish(r.Node, *r.Finish)
	}
	for _, step := range r.Steps {
		if !m.WantsStep(r.Node, step) {
			continue
		}
		s := m.edit(step.Shard)
		switch a := &s.Archive; {
		case step.Stage != nil:
			a.Staged = &StagedVolume{*step.Stage, r.Node, step.Mends}
		case step.Accept != nil:
			// If the uploader has left, the reader may be the same machine with a new disk, and
			// a directory that no other node sees. The records are then uploaded again.
			if m.index(a.Staged.By) >= 0 {
				s.takeVolume(*step.Accept)
			}
			if a.Staged.Mends {
				a.Checked = Checked{Round: a.Checked.Round + 1}
			}
			a.Staged, a.NextChange, a.Failing = nil, a.NextChange+1, 0
		case step.Reject != nil:
			a.Staged, a.NextChange, a.Failing, a.Rejections = nil, a.NextChange+1, a.Failing+1, a.Rejections+1
		case step.Found != nil:
			m.noteCopy(step.Found.Era)
		case step.Checked != nil:
			a.Checked = *step.Checked
		case step.Recheck != 0:
			a.Checked = Checked{Round: step.Recheck}
		default:
			a.Evicted = step.Evict
		}
	}
}

// takeVolume does nothing if v would cut off records that the disks have given up.
func (s *Shard) takeVolume(v Volume) {
	var volumes []Volume
	span := v.Index.Range
	for _, old := range s.Archive.Volumes {
		if old.Index.Range.To <= span.From {
			volumes = append(volumes, old)
		}
	}
	end := span.From
	if v.Packs > 0 {
		volumes, end = append(volumes, v), span.To
		for _, old := range s.Archive.Volumes {
			if old.Index.Range.From == end {
				volumes, end = append(volumes, old), old.Index.Range.To
			}
		}
	}
	if max(end, s.ArchiveFloor()) >= s.Archive.Evicted {
		s.Archive.Volumes = volumes
		s.dropExpiredVolumes()
	}
}

func (s *Shard) dropExpiredVolumes() {
	for a := &s.Archive; len(a.Volumes) > 0 && a.Volumes[0].Index.Range.To <= s.ArchiveFloor(); {
		a.Volumes = a.Volumes[1:]
	}
}

// holdsUpEviction reports whether the disks could give up more if the map knew of newer checkpoints.
func (m *Map) holdsUpEviction(s *Shard) bool {
	return s.Saved < s.Archived().To && m.LocalRetention() > 0
}

// forked returns the archive of a new history or era, whose changes are numbered above any that the old one may have made.
func (a Archive) forked(floor, history uint64) Archive {
	next := max(a.NextChange+raftMargin, floor) + scatter(history)
	a.Foreign = slices.Clone(a.Foreign).Add(record.Range{From: record.Offset(a.NextChange), To: record.Offset(next)})
	a.NextChange, a.Staged = next, nil
	return a
}

// WentOn reports whether the numbers of an era's changes show that some cluster finished one after this
// had left the era. The first that was skipped shows nothing: it may have been under way when every node stopped.
func (a Archive) WentOn(changes []uint64) bool {
	for _, skipped := range a.Foreign {
		var first record.Offset
		for _, change := range changes {
			if at := record.Offset(change); skipped.From < at && at < skipped.To {
				// Eras that finished no change share a range, and the later ones begin far into it.
				if first = cmp.Or(first, at); at != first || at-skipped.From < raftMargin {
					return true
				}
			}
		}
	}
	return false
}

// MayFollow reports whether a change's number is far enough above another's for its era to have begun after that was made.
func MayFollow(change, earlier uint64) bool { return change >= earlier+raftMargin }
