package shardlog

import (
	"errors"
	"time"

	"github.com/harborline/tideline/internal/codec"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/tally"
)

const (
	checkpointFormat = 2
	// Checkpoints are encoded on the node's thread, so a sweep makes only about
	// checkpointBytesPerSweep of them. Each counts for a file's cost too.
	checkpointBytesPerSweep = 128 << 10
	checkpointFileCost      = 32 << 10
	// A checkpoint is due once checkpointRatio times its own size has been
	// applied, which bounds both its share of the disk's work and a restart's replay.
	checkpointRatio = 16
	// It is also due after a while, so that a quiet shard's horizon can move.
	longestUnsaved = 30 * time.Second
)

// state is a replica's fold of the log: the App's part, and the producers.
type state struct {
	loaded    bool
	applied   record.Offset
	producers producers

	// busy is set while the state waits for a checkpoint or a page of records.
	// generation makes the answer void if the state was dropped meanwhile.
	busy       bool
	generation int
	// askedPeers is set once no peer had a better checkpoint, until catching up stalls or ends.
	askedPeers bool
	// stalled is why the last fetch in catching up got nothing, or nil.
	stalled error
	// forked is where the log ended when the state last skipped lost records, or 0.
	// Up to there, a copy of the state that was made before may differ from it.
	forked record.Offset

	saving                   bool
	savedAt                  time.Duration
	savedBytes, unsavedBytes int
}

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

// applyWindow applies the committed records that are in memory.
func (s *Shard) applyWindow() {
	for s.state.loaded && s.state.applied < s.commit && s.window.has(s.state.applied) {
		s.apply(s.window.at(s.state.applied))
	}
	s.settleFreshness()
}

func (s *Shard) apply(e record.Entry) {
	s.state.applied = e.Offset + 1
	s.state.unsavedBytes += len(e.Record) + recordOverhead
	s.state.producers.apply(e, s.log.RememberedWrites)
	s.app.Apply(e)
	if s.writer != nil {
		s.writer.settle(s.log, e)
	}
}

// catchUp takes the next step in bringing a replica's state up to its window:
// its own checkpoint, a peer's if it is far behind or records can't be had, and
// then records. A writer begins to serve when it gets there.
func (s *Shard) catchUp() {
	st := &s.state
	if !s.member || st.busy {
		return
	}
	s.applyWindow()
	switch behind := max(s.window.start, st.applied) - st.applied; {
	case !st.loaded:
		resume := s.suspend()
		s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) { resume(func() { s.loadOwn(data) }) })
	case behind == 0:
		st.askedPeers = false
		s.arrive()
	case !st.askedPeers && (behind > record.Offset(s.log.PageRecords) || st.stalled != nil || st.applied < s.Horizon() || s.givenUp(st.applied)):
		s.fetchCheckpoint()
	default:
		s.replay()
	}
}

// suspend marks the state busy. resume runs a step, unless the state has been
// dropped meanwhile, and goes on catching up.
func (s *Shard) suspend() (resume func(step func())) {
	s.state.busy = true
	generation := s.state.generation
	return func(step func()) {
		if generation != s.state.generation {
			return
		}
		loaded, applied, asked := s.state.loaded, s.state.applied, s.state.askedPeers
		step()
		s.state.busy = false
		// A step that got nowhere is tried again at the next sweep.
		if !loaded || s.state.applied > applied || s.state.askedPeers && !asked {
			s.catchUp()
		}
	}
}

func (s *Shard) loadOwn(data []byte) {
	if s.restore(data) {
		s.log.Count(tally.CheckpointLoaded)
		return
	}
	s.state.loaded, s.state.producers = true, newProducers(0)
}

func (s *Shard) fetchCheckpoint() {
	resume := s.suspend()
	s.log.fetchCheckpoint(s, func(data []byte, err error) {
		resume(func() {
			from, horizon := s.state.applied, s.Horizon()
			s.state.stalled = err
			switch {
			case s.restore(data):
				s.log.Count(tally.CheckpointFetched)
				s.state.savedAt = 0
			case errors.Is(err, errNowhere):
				s.state.askedPeers = true
				if from < horizon && !s.givenUp(from) {
					s.log.noteLoss(s.ID, record.Range{From: from, To: horizon})
				}
			default:
				// The log will do instead, unless a silent peer may have what it lacks.
				s.state.askedPeers = from >= horizon && !s.givenUp(from)
			}
		})
	})
}

// replay applies the next page of records from before the window.
func (s *Shard) replay() {
	from := s.state.applied
	resume := s.suspend()
	if s.givenUp(from) {
		resume(s.skipLoss)
		return
	}
	q := record.Query{Range: record.Range{From: from, To: s.window.start}, MaxRecords: s.log.PageRecords, MaxBytes: pageBytes}
	s.Read(q, func(page record.Page, err error) {
		resume(func() {
			s.state.askedPeers, s.state.stalled = s.state.askedPeers && err == nil, err
			for _, e := range page.Entries {
				if e.Offset == s.state.applied {
					s.apply(e)
				}
			}
		})
	})
}

// givenUp reports whether an operator has accepted the loss of an offset.
func (s *Shard) givenUp(offset record.Offset) bool { return s.Info().Lost.Reach(offset) > offset }

// skipLoss goes on past records that were given up. Only the writer does, and
// its followers take its checkpoint, so that they all agree on what is left.
func (s *Shard) skipLoss() {
	s.state.askedPeers = false
	if s.writer != nil {
		s.state.applied = min(s.Info().Lost.Reach(s.state.applied), s.window.start)
		s.state.producers = newProducers(s.state.applied)
		s.state.savedAt, s.state.forked = 0, s.segment.Start
		s.restoreApp(s.app.Checkpoint())
	}
}

// arrive tells the App, once in each epoch, that the state has caught up.
func (s *Shard) arrive() {
	// A writer whose state is past its epoch's start has been deposed.
	if s.caughtUp || !s.Ready() || s.writer != nil && s.state.applied != s.segment.Start {
		return
	}
	if s.caughtUp = true; s.writer != nil {
		s.log.asking.add(s)
	}
	s.app.Changed()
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

// dropState frees the state of a shard that this node is no longer a replica of.
func (s *Shard) dropState() {
	loaded := s.state.loaded
	s.state = state{generation: s.state.generation + 1, saving: s.state.saving}
	s.freshness.at, s.freshness.claim = 0, claim{}
	if loaded {
		s.restoreApp(nil)
	}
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
