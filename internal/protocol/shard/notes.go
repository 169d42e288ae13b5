package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file carries a writer's notes of silent leases (registry/notes.go) to a follower that takes over.
//
// A renewal is acknowledged once either follower has confirmed a later probe, and each probe says how often
// the notes have been voided. So a note is true if neither follower has been told a higher count than
// it has. The new writer is one of them, and asks the other, which answers only once it has left
// the epoch and only in the boot that followed it. Without that answer, the note is not used.
//
// lab/model/notes has a model of these rules. Change that first.

// notes is a shard's part in that.
type notes struct {
	// dueAt is when the writer next sends one.
	dueAt time.Duration
	// taken has the latest count that each of its followers is known to have.
	taken [shardmap.Copies - 1]peer.Voids
	// told is the highest count that this boot has been told, in the latest epoch that had any.
	told peer.Voids
	// last is the latest note that it has had as a follower, and other is that epoch's other follower.
	last  peer.Note
	other shardmap.Replica
	// askUntil is when a new writer stops asking the other, or 0 if it isn't asking.
	askUntil time.Duration
}

// voidsIn returns the highest count that this boot has been told in an epoch, unless it has forgotten that.
func (n *notes) voidsIn(at peer.At) (count uint64, known bool) {
	if n.told.At.Epoch == at.Epoch {
		return n.told.Count, true
	}
	return 0, n.told.At.Epoch < at.Epoch
}

// sweepNotes follows a sweep of the writer's leases.
func (s *shard) sweepNotes(now time.Duration) {
	n, h := &s.notes, s.set.host
	if now < n.askUntil {
		e := h.ToNode(n.other.Node, peer.Control)
		e.VoidsAsked = append(e.VoidsAsked, n.last.Voids.At)
	}
	if now < n.dueAt || !s.set.expiry.evidence.Crowds.AnyMissed() || !s.Serving() || h.Map.ClusterVersion() < api.ClusterVersion5 {
		return
	}
	n.dueAt = now + timing.NoteGap
	voids := peer.Voids{At: peer.At{Shard: s.ID, Epoch: s.Epoch()}, Count: s.registry.Leases.Voids()}
	note := peer.Note{Voids: voids, Leases: s.registry.Leases.Note()}
	if len(note.Leases) == 0 {
		return
	}
	for _, follower := range s.Info().Open().Replicas[1:] {
		e := h.ToNode(follower.Node, peer.Control)
		e.Notes = append(e.Notes, note)
	}
}

// announceVoids puts the counts beside a writer's probes, until both followers have them.
func (set *Set) announceVoids(e *peer.Envelope) {
	for _, probe := range e.ReadIndexes {
		s := set.shards[probe.At.Shard]
		if s.registry.Leases == nil || s.registry.Leases.Voids() == 0 {
			continue
		}
		if v := (peer.Voids{At: probe.At, Count: s.registry.Leases.Voids()}); s.notes.taken != [...]peer.Voids{v, v} {
			e.Voided = append(e.Voided, v)
		}
	}
}

// takeUpNote begins to ask whether a new writer's note is true.
func (s *shard) takeUpNote() {
	if s.notes.askUntil = 0; len(s.notes.last.Leases) > 0 && s.notes.last.Voids.At.Epoch+1 == s.Epoch() {
		s.notes.askUntil = s.set.host.Now() + timing.Grace
	}
}

// receiveNotes must come before the envelope's probes are confirmed.
func (set *Set) receiveNotes(e *peer.Envelope) {
	for _, v := range e.Voided {
		if int(v.At.Shard) >= len(set.shards) {
			continue
		}
		if told := &set.shards[v.At.Shard].notes.told; v.At.Epoch > told.At.Epoch || v.At.Epoch == told.At.Epoch && v.Count > told.Count {
			*told = v
		}
		answer := set.host.To(e.From.Addr, peer.Control)
		answer.VoidsTaken = append(answer.VoidsTaken, v)
	}
	for _, v := range e.VoidsTaken {
		if int(v.At.Shard) < len(set.shards) {
			set.shards[v.At.Shard].onVoidsTaken(e.From.Replica(), v)
		}
	}
	for _, note := range e.Notes {
		if int(note.Voids.At.Shard) < len(set.shards) {
			set.shards[note.Voids.At.Shard].onNote(e.From.Replica(), note)
		}
	}
	for _, at := range e.VoidsAsked {
		if int(at.Shard) >= len(set.shards) || set.shards[at.Shard].Epoch() <= at.Epoch {
			continue
		}
		if count, known := set.shards[at.Shard].notes.voidsIn(at); known {
			answer := set.host.To(e.From.Addr, peer.Control)
			answer.VoidsKnown = append(answer.VoidsKnown, peer.Voids{At: at, Count: count})
		}
	}
	for _, v := range e.VoidsKnown {
		if int(v.At.Shard) < len(set.shards) {
			set.shards[v.At.Shard].onVoidsKnown(e.From.Replica(), v)
		}
	}
}

func (s *shard) onVoidsTaken(from shardmap.Replica, v peer.Voids) {
	open := s.Info().Open()
	if i := slices.Index(open.Replicas[1:], from); i >= 0 && v.At.Epoch == open.Epoch {
		s.notes.taken[i] = v
	}
}

func (s *shard) onNote(from shardmap.Replica, note peer.Note) {
	open := s.Info().Open()
	if note.Voids.At.Epoch != open.Epoch || open.Epoch != s.Epoch() || from != open.Writer() || len(open.Replicas) != shardmap.Copies {
		return
	}
	followers := open.Replicas[1:]
	if i := slices.Index(followers, s.set.host.From.Replica()); i >= 0 {
		s.notes.last, s.notes.other, s.notes.askUntil = note, followers[1-i], 0
	}
}

func (s *shard) onVoidsKnown(from shardmap.Replica, theirs peer.Voids) {
	n := &s.notes
	note := n.last
	if n.askUntil == 0 || from != n.other || theirs.At != note.Voids.At {
		return
	}
	n.last, n.askUntil = peer.Note{}, 0
	own, known := n.voidsIn(theirs.At)
	if known && max(own, theirs.Count) <= note.Voids.Count && s.registry.Leases != nil && theirs.At.Epoch+1 == s.writingSince {
		s.registry.Leases.AdoptNote(note.Leases, s.set.host.Now())
	}
}
