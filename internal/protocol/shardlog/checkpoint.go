package shardlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	checkpointFormat = 5
	// checkpointFraming is ample for what a checkpoint has beside its tables.
	checkpointFraming = 512
	// Checkpoints take CPU and disk time from appends, so a sweep begins only about
	// checkpointBytesPerSweep of them. Each counts for a file's cost too.
	checkpointBytesPerSweep = 128 << 10
	checkpointFileCost      = 32 << 10
	// A checkpoint is due once checkpointRatio times its own size has been
	// applied, which bounds both its share of the disk's work and a restart's replay.
	checkpointRatio = 16
)

// A checkpoint is a shard's state at an offset.
type checkpoint struct {
	Format int           `cbor:"1,keyasint"`
	Next   record.Offset `cbor:"2,keyasint"`
	// Epoch was open when it was made. Only a map that has come that far can
	// tell which epoch each offset below Next is in.
	Epoch    record.Epoch       `cbor:"3,keyasint"`
	Forked   record.Offset      `cbor:"7,keyasint,omitempty"`
	Index    history.EpochIndex `cbor:"8,keyasint"`
	ForkedIn record.Epoch       `cbor:"71,keyasint,omitempty"`
	dedup.Saved
	Sections   []Section `cbor:"73,keyasint,omitempty"`
	LatestTime int64     `cbor:"18,keyasint,omitempty"`
	// Undivided is all of the App's state, in a checkpoint from before there were sections.
	Undivided codec.Blob `cbor:"6,keyasint,omitempty"`
}

// A Section is one part of the App's state in a checkpoint. An undivided state has the empty name.
type Section struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Data codec.Blob
}

// checkpoint captures the state, and calls done once that is encoded. The largest state
// takes longer to encode or decode than a node may be silent, so neither is done in a turn.
func (s *Shard) checkpoint(done func(data []byte)) {
	c := checkpoint{
		Format: checkpointFormat, Next: s.state.applied, Epoch: s.segment.Epoch, Forked: s.state.forked, ForkedIn: s.state.forkedIn,
		Index: s.History.Index(), LatestTime: s.state.latestTime,
	}
	saveDedup, encodeApp := s.dedup.Capture(), s.app.Checkpoint()
	var data []byte
	s.log.Background(func() {
		c.Saved, c.Sections = saveDedup(), encodeApp()
		data = c.encode()
	}, func() { done(data) })
}

func (c *checkpoint) encode() []byte {
	// A buffer that had to grow would copy tens of megabytes several times.
	size := c.Saved.RoughBytes() + c.Index.Epochs.RoughBytes() + checkpointFraming
	for _, section := range c.Sections {
		size += len(section.Data)
	}
	return codec.Append(pages.Grow(nil, size), c)
}

// checkpointPeriod is how long changes may go without a checkpoint. Each has all pending timers,
// so a shard with many waits longer, unless its log has grown by several times their size.
func (s *Shard) checkpointPeriod() time.Duration {
	const bytesPerPeriod, mostPeriods, logRatio = 64 << 10, 20, 8
	lasting := s.app.LastingBytes()
	if s.state.unsavedBytes >= logRatio*lasting {
		return timing.CheckpointAfter
	}
	return timing.CheckpointAfter * time.Duration(min(1+lasting/bytesPerPeriod, mostPeriods))
}

// saveIfDue reports whether it has started saving a checkpoint.
func (s *Shard) saveIfDue(now time.Duration) bool {
	st, saved := &s.state, s.log.Disk.Checkpointed(s.ID)
	// An unusable checkpoint is replaced as soon as the state has come as far as it had.
	// So is any from before a fork, which the disk may have found again.
	replace := (st.unusableOwn != nil || st.savedFork < st.forkedIn) && st.applied >= saved
	if !st.loaded || s.tentative() || s.isAhead() || st.saving || (st.applied <= saved && !replace) {
		return false
	}
	big := st.unsavedBytes >= max(s.log.CheckpointBytes, checkpointRatio*st.savedBytes)
	old := st.savedAt == 0 || now-st.savedAt >= min(s.checkpointPeriod(), s.log.Map.Settings.Retention/4)
	// The horizon can't pass a checkpoint, so one that holds it back is due too. So is one
	// that lacks epochs which the map has forgotten, since the disk can't be read without them.
	if !big && !old && !replace && saved >= max(s.Info().FloorsDue(), s.Info().Start(), s.History.PurgeDue(), s.History.EvictionDue()) {
		return false
	}
	// After a fork, the unusable one may have what the state lacks.
	next, fork, retire := st.applied, st.forkedIn, st.unusableOwn != nil && st.forkedIn != 0
	st.saving, st.savedAt, st.unsavedBytes = true, now, 0
	s.checkpoint(func(data []byte) {
		st.savedBytes = len(data)
		save := func() {
			s.log.Disk.SaveCheckpoint(s.ID, next, data, func() { st.saving, st.unusableOwn, st.savedFork = false, nil, fork })
		}
		if retire {
			s.log.Disk.RetireCheckpoint(s.ID, save)
		} else {
			save()
		}
	})
	return true
}

// saved returns how far a replica's checkpoint has come, or 0 if it may not be one to start from.
func (s *Shard) saved() record.Offset {
	if s.state.unusableOwn != nil || s.state.savedFork < s.Info().Fork.Epoch {
		return 0
	}
	return s.log.Disk.Checkpointed(s.ID)
}

// copyCheckpointIfDue gets a checkpoint for a node that is no replica, and so makes none
// of its own. A home saves it, or it would not have a whole copy of the shard. And
// to repair or trim old records, it needs the epoch index that is in it. To purge, it needs the trims.
func (s *Shard) copyCheckpointIfDue() {
	if s.copyingCheckpoint || s.state.saving {
		return
	}
	needsIndex, needsTrims := s.History.IsHome() && !s.History.KnowsEpochs(), s.History.LacksTrims()
	info, own := s.Info(), s.log.Disk.Checkpointed(s.ID)
	switch {
	case s.History.LacksCheckpoint() && s.History.HasRoomToRepair(s.log.Disk.Usage()):
		s.copyCheckpoint(s.saveCopy)
	case needsIndex && own >= info.Start(), needsTrims && own >= max(info.Purged, info.Fork.At):
		s.loadIndex()
	case needsIndex, needsTrims: // A disk without room for a checkpoint gets some by purging.
		s.copyCheckpoint(nil)
	}
}

// copyCheckpoint takes the index of a peer's checkpoint, and then calls save, if that is not nil.
// After any failure, the next sweep tries again.
func (s *Shard) copyCheckpoint(save func(next record.Offset, data []byte)) {
	s.copyingCheckpoint = true
	f := s.checkpointFrom(s.Info().ReplayFrom())
	f.Kind, f.Wanted = flow.Repair, func() bool { return !s.isReplica }
	f.Done = func(data []byte, _ error) {
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, _ error) {
			s.copyingCheckpoint = false
			if !s.canCopy(c) {
				return
			}
			s.takeCopy(c)
			if save != nil {
				save(c.Next, data)
			}
		})
	}
	s.History.FetchCheckpoint(f, nil)
}

// canCopy reports whether there is a checkpoint, and this node may still use it without taking up its state.
func (s *Shard) canCopy(c *decodedCheckpoint) bool {
	return c != nil && !s.isReplica && c.Epoch <= s.segment.Epoch && !s.overruled(c)
}

func (s *Shard) takeCopy(c *decodedCheckpoint) {
	s.History.OfferIndex(c.Index)
	if c.ForkedIn >= s.Info().Fork.Epoch { // Otherwise the shard may have gone on without some of them.
		s.History.OfferTrims(c.Next, c.trims, c.forgotten)
	}
}

func (s *Shard) saveCopy(next record.Offset, data []byte) {
	if !s.state.saving && !s.isAhead() && next > s.log.Disk.Checkpointed(s.ID) {
		s.state.saving = true
		s.log.Disk.SaveCheckpoint(s.ID, next, data, func() { s.state.saving = false })
	}
}

// A decodedCheckpoint is ready to be taken up.
type decodedCheckpoint struct {
	checkpoint
	bytes                    int
	restoreDedup, restoreApp func()
	// trims and forgotten are for a node that doesn't take up the state.
	trims     map[string]record.Trim
	forgotten record.Floors
}

// decodeCheckpoint calls done with what data holds, or with why it can't be decoded.
// For no data, it calls done at once with neither.
func (s *Shard) decodeCheckpoint(data []byte, done func(*decodedCheckpoint, error)) {
	if data == nil {
		done(nil, nil)
		return
	}
	var c *decodedCheckpoint
	var err error
	app, table, trims := s.app, s.dedup, s.History.Trims
	s.log.Background(func() {
		if c, err = decodeCheckpoint(data, app, table); err != nil {
			return
		}
		if i := slices.IndexFunc(c.Sections, func(s Section) bool { return s.Name == api.StreamsMachine }); i >= 0 {
			c.trims, c.forgotten, _ = trims.AllIn(c.Sections[i].Data) // The App has just decoded it.
		}
	}, func() { done(c, err) })
}

func decodeCheckpoint(data []byte, app App, table *dedup.Table) (c *decodedCheckpoint, err error) {
	c = &decodedCheckpoint{bytes: len(data)}
	if err := codec.Decode(data, &c.checkpoint); err != nil {
		return nil, fmt.Errorf("decode checkpoint: %w", err)
	}
	if c.Format != checkpointFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads %d", c.Format, checkpointFormat)
	}
	if c.Index.End != c.Next || slices.Contains(c.Index.Epochs.Past, nil) {
		return nil, errors.New("its epoch index is incomplete")
	}
	if c.restoreDedup, err = table.Decode(c.Saved); err != nil {
		return nil, err
	}
	if c.Undivided != nil {
		c.Sections = []Section{{Data: c.Undivided}}
	}
	if c.restoreApp, err = app.Decode(c.Sections); err != nil {
		return nil, err
	}
	return c, nil
}

// restore takes up a checkpoint if there is one and it is ahead of the state, and reports whether it did.
func (s *Shard) restore(c *decodedCheckpoint) bool {
	if c == nil || c.Epoch > s.segment.Epoch || c.Next <= s.state.applied || s.overruled(c) {
		return false
	}
	c.restoreApp()
	s.state.applied = c.Next
	s.History.SetIndex(c.Index)
	s.commit, s.state.forked = max(s.commit, c.Next), c.Forked
	s.state.forkedIn, s.state.skippedTo = c.ForkedIn, 0
	s.state.loaded = true
	s.state.latestTime = c.LatestTime
	c.restoreDedup()
	s.state.savedAt, s.state.savedBytes, s.state.unsavedBytes = s.log.Now(), c.bytes, 0
	return true
}

// restoreApp is for no sections, or those that the App has just encoded.
func (s *Shard) restoreApp(sections []Section) {
	restore, err := s.app.Decode(sections)
	if err != nil {
		panic(fmt.Sprintf("shard %d can't decode the state that it has just encoded: %v", s.ID, err))
	}
	restore()
}

// loadIndex takes the index of this node's own checkpoint, or of a peer's if that can't be used.
func (s *Shard) loadIndex() {
	s.copyingCheckpoint = true
	s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, _ error) {
			s.copyingCheckpoint = false
			if s.canCopy(c) {
				s.takeCopy(c)
			} else if !s.isReplica {
				s.copyCheckpoint(nil)
			}
		})
	})
}
