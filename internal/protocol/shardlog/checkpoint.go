package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	checkpointFormat = 2
	// Checkpoints are encoded in the node's turns, so a sweep makes only about
	// checkpointBytesPerSweep of them. Each counts for a file's cost too.
	checkpointBytesPerSweep = 128 << 10
	checkpointFileCost      = 32 << 10
	// A checkpoint is due once checkpointRatio times its own size has been
	// applied, which bounds both its share of the disk's work and a restart's replay.
	checkpointRatio = 16
	// It is also due after a while, so that a quiet shard's horizon can move.
	longestUnsaved = 30 * time.Second
)

// A checkpoint is a shard's state at an offset.
type checkpoint struct {
	Format int           `cbor:"1,keyasint"`
	Next   record.Offset `cbor:"2,keyasint"`
	// Epoch was open when it was made. Only a map that has come that far can
	// tell which epoch each offset below Next is in.
	Epoch     record.Epoch  `cbor:"3,keyasint"`
	Producers []byte        `cbor:"4,keyasint"`
	App       []byte        `cbor:"6,keyasint"`
	Forked    record.Offset `cbor:"7,keyasint,omitempty"`
}

func (s *Shard) checkpoint() []byte {
	return codec.Append(nil, checkpoint{
		Format: checkpointFormat, Next: s.state.applied, Epoch: s.segment.Epoch, Forked: s.state.forked,
		Producers: s.state.producers.encode(), App: s.app.Checkpoint(),
	})
}

// saveIfDue reports whether it has started saving a checkpoint.
func (s *Shard) saveIfDue(now time.Duration) bool {
	st, saved := &s.state, s.log.Disk.Checkpointed(s.ID)
	if !st.loaded || st.saving || st.applied <= saved {
		return false
	}
	big := st.unsavedBytes >= max(s.log.CheckpointBytes, checkpointRatio*st.savedBytes)
	old := st.savedAt == 0 || now-st.savedAt >= min(longestUnsaved, s.log.Map.Settings.Retention/4)
	// The horizon can't pass a checkpoint, so one that holds it back is due too.
	if !big && !old && saved >= s.Info().Aged {
		return false
	}
	data := s.checkpoint()
	st.saving, st.savedAt, st.savedBytes, st.unsavedBytes = true, now, len(data), 0
	s.log.Disk.SaveCheckpoint(s.ID, st.applied, data, func() { st.saving = false })
	return true
}

// restore takes up a checkpoint, if it is sound and ahead of the state.
func (s *Shard) restore(data []byte) bool {
	var c checkpoint
	if codec.Decode(data, &c) != nil || c.Format != checkpointFormat || c.Epoch > s.segment.Epoch || c.Next <= s.state.applied {
		return false
	}
	producers, err := decodeProducers(c.Producers)
	if err != nil || !s.restoreApp(c.App) {
		return false
	}
	s.state.applied = c.Next
	s.commit, s.state.forked = max(s.commit, c.Next), c.Forked
	s.state.loaded, s.state.producers = true, producers
	s.state.savedAt, s.state.savedBytes, s.state.unsavedBytes = s.log.Now(), len(data), 0
	return true
}

func (s *Shard) restoreApp(data []byte) bool {
	err := s.app.Restore(data)
	if err != nil {
		s.log.Log.Error("unusable checkpoint", "shard", s.ID, "error", err)
	}
	return err == nil
}
