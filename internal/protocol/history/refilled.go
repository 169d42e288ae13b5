package history

import (
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

// The disk remembers which passes of refill.go have ended with nothing left to find, so that the next start needn't
// repeat them. To forget one only costs time. So one is taken back, and that is synced, before the disk gets new strays.

// A setback is the last time that a shard may have given up a trim or a floor: a recovery, and a fork of its state.
type setback struct {
	History  uint64       `cbor:"1,keyasint,omitempty"`
	ForkedIn record.Epoch `cbor:"2,keyasint,omitempty"`
}

// An endedPass has found nothing below an offset, and has asked every member.
type endedPass struct {
	After setback       `cbor:"1,keyasint"`
	To    record.Offset `cbor:"2,keyasint"`
}

// savedPasses is what the disk is given. It names the node, since the directory may pass to another.
type savedPasses struct {
	Node  uint64                       `cbor:"1,keyasint"`
	Ended map[record.ShardID]endedPass `cbor:"2,keyasint"`
}

// A passBook keeps the ended passes in step with the disk.
type passBook struct {
	ended         map[record.ShardID]endedPass
	dirty, saving bool
	// then has repair's next steps, which wait until the disk is in step.
	then []func()
}

func (h *History) loadPasses() {
	var saved savedPasses
	if codec.Decode(h.Disk.Refilled(), &saved) != nil || saved.Node != h.Disk.Identity().Node || saved.Ended == nil {
		saved.Ended = map[record.ShardID]endedPass{}
	}
	h.passes.ended = saved.Ended
}

func (h *History) savePasses() {
	switch b := &h.passes; {
	case b.saving:
	case b.dirty:
		b.dirty, b.saving = false, true
		h.Disk.SaveRefilled(codec.Append(nil, savedPasses{h.Disk.Identity().Node, b.ended}), func() {
			b.saving = false
			h.savePasses()
		})
	case len(b.then) > 0:
		then := b.then[0]
		b.then = b.then[1:]
		then()
		h.savePasses()
	}
}

// noteEndedPass has the disk remember the shard's pass, if no other is called for.
func (s *Shard) noteEndedPass() {
	if b := &s.all.passes; !s.awaitsRefill() && len(s.refill.unasked) == 0 && s.refill.next > 0 {
		b.ended[s.ID], b.dirty = endedPass{s.refill.after, s.refill.next}, true
		s.all.savePasses()
	}
}

// beforeCopying calls store once the disk may be given a peer's records from an offset on.
func (s *Shard) beforeCopying(from record.Offset, mayHaveStrays bool, store func()) {
	if _, end := s.lastSetback(); !mayHaveStrays || from >= end {
		store()
		return
	}
	s.refillable() // It may begin a pass, which must not forget what follows.
	s.refill.suspect, s.refill.changed = true, true
	b := &s.all.passes
	if _, ended := b.ended[s.ID]; ended {
		delete(b.ended, s.ID)
		b.dirty = true
	}
	b.then = append(b.then, store)
	s.all.savePasses()
}
