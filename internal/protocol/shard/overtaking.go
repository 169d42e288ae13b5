package shard

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/giveway"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// A deletion that its caller has given up must not erase what was appended afterwards, so it says how far
// its client had seen the shard (clientcore/replace.go). But the state has no revision for a stream, a fence
// or a group, and a stream's last event may be in the archive, or lost.
//
// So the writer takes such a name for changed just now, and follows it from then on. The first attempt is
// overtaken, unless it has seen the whole log. The next has seen that refusal, and is judged exactly.
//
// A busy stream changes in every round trip. After a second refusal, other producers' writes to it
// therefore wait for the third attempt. A call that is merely late makes no further attempt, and holds up nothing.
// An instance's updates wait in the same way for a registration, which its machine judges.

// maxTargets bounds the names that a shard's writer follows.
const maxTargets = 4096

// A target is a name that an overtaken write wants to change.
type target struct {
	// producer made that write.
	producer uint64
	// Nothing has changed the name after revision, and no other producer has after othersRevision.
	revision, othersRevision uint64
	pause                    giveway.Pause
}

// A confirmer is a machine with writes that it refuses because what they ask for is so already. Their callers rely on that.
type confirmer interface {
	Confirms(w machine.Write) bool
}

func (w *write) confirms() bool {
	m, ok := w.machine.(confirmer)
	return ok && m.Confirms(w.Write)
}

// needsTarget reports whether the node must judge what w replaces, since its machine can't.
func (w *write) needsTarget() bool { return w.op.Unrevised && w.MaxRevision != nil }

// isOvertaken reports whether w's name may have changed since its client last saw the shard.
func (s *shard) isOvertaken(w *write) bool {
	if w.confirms() {
		delete(s.targets, w.targetKey()) // So the name counts as changed just now.
		return false
	}
	if !w.needsTarget() || *w.MaxRevision >= uint64(w.Offset) {
		return false
	}
	t := s.target(w)
	if t.revision <= *w.MaxRevision || w.Follows(t.producer) && t.othersRevision <= *w.MaxRevision {
		return false
	}
	return true
}

// noteOvertaken prepares for the next attempt at a write that has been overtaken.
func (s *shard) noteOvertaken(w *write) {
	if w.needsTarget() || w.Register != nil {
		t := s.target(w)
		t.producer, t.othersRevision = w.Producer, t.revision
		t.pause.Attempt(s.set.host.Now())
	}
}

func (w *write) targetKey() giveway.Key { return giveway.KeyOf(w.Write.Write) }

// target returns w's, which it begins to follow if need be.
func (s *shard) target(w *write) *target {
	if t := s.targets[w.targetKey()]; t != nil {
		return t
	}
	if s.targets == nil {
		s.targets = map[giveway.Key]*target{}
	} else if len(s.targets) >= maxTargets {
		// Not the oldest: if more calls than fit took turns, each would then be forgotten before its next attempt.
		for i, name := range slices.SortedFunc(maps.Keys(s.targets), giveway.Key.Compare) {
			if i%2 == 1 {
				delete(s.targets, name)
			}
		}
	}
	s.targets[w.targetKey()] = &target{revision: uint64(w.Offset), othersRevision: uint64(w.Offset)}
	return s.targets[w.targetKey()]
}

// touchTarget notes a write that is being numbered, and will be acknowledged.
func (s *shard) touchTarget(w *write) {
	switch t := s.targets[w.targetKey()]; {
	case t == nil:
	case len(w.Events) == 0 && w.needsTarget(), w.Register != nil: // A timer's event has no operation.
		delete(s.targets, w.targetKey())
	case len(w.Events) > 0 || w.Fence != nil || w.op.Unrevised || w.Command.GetOperation() == api.OpSetTimer:
		if t.revision = machine.Revision(w.Offset); w.Producer != t.producer {
			t.othersRevision = t.revision
		}
	}
}

// checkTarget holds back a write that would overtake another yet again. That one's own producer goes on, since it sends in order.
func (s *shard) checkTarget(w *write) verdict {
	if len(s.targets) == 0 {
		return admitted
	}
	t := s.targets[w.targetKey()]
	if t == nil || w.Producer == t.producer || !giveway.Waits(w.Write.Write) || t.pause.Left(s.set.host.Now()) <= 0 {
		return admitted
	}
	return turnAway(api.Code_RETRY, "what it writes to is about to be removed or replaced")
}
