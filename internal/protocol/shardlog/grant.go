package shardlog

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Followers that can take over by themselves may have done so whenever their writer doesn't hear them. A writer that has lost
// both could then never go on with others. So it names a witness, whose word each side needs to end the epoch without the other.
// All of this is in memory: a grant matters only to a writer that has not restarted, and it names the witness's boot.

// grants is what a writer has let its followers do.
type grants struct {
	// latest has the number 0 if there is none. confirmed says which followers have confirmed it.
	latest    peer.Grant
	confirmed [shardmap.Copies - 1]bool
	// inForce is set from the first grant until a follower has confirmed the revocation.
	inForce bool
	// witnesses are those of the grants that the followers may still use, less any that the writer was first at.
	witnesses []shardmap.Replica
}

// mayBeUsed reports whether the followers may have taken over, or may yet.
func (g *grants) mayBeUsed() bool { return len(g.witnesses) > 0 }

// reviewGrant has a writer grant its followers the right to take over, and keep a witness that is well.
func (s *Shard) reviewGrant(sweep bool) {
	if s.writer == nil || !s.open() || len(s.segment.Replicas) < shardmap.Copies {
		return
	}
	if s.log.NoTakeovers || s.log.Map.ClusterVersion() < api.ClusterVersion4 {
		return
	}
	g := &s.writer.grants
	witness := s.log.cluster().Witness(s.segment, g.latest.Witness)
	if !g.latest.Revoked && (g.latest.Number == 0 || witness != g.latest.Witness) {
		g.inForce = true
		if !slices.Contains(g.witnesses, witness) {
			g.witnesses = append(g.witnesses, witness)
		}
		s.replaceGrant(peer.Grant{Witness: witness})
	} else if sweep {
		s.sendGrant()
	}
}

// revokeGrant runs beside a plan's way through the epoch store, so as a rule no append waits for the confirmation.
func (s *Shard) revokeGrant() {
	if s.writer.grants.latest.Revoked {
		s.sendGrant()
	} else {
		s.replaceGrant(peer.Grant{Revoked: true})
	}
}

func (s *Shard) replaceGrant(next peer.Grant) {
	g := &s.writer.grants
	next.At, next.Number = s.at(), g.latest.Number+1
	g.latest = next
	clear(g.confirmed[:])
	s.sendGrant()
}

func (s *Shard) sendGrant() {
	g := &s.writer.grants
	for i, f := range s.segment.Replicas[1:] {
		if g.inForce && !g.confirmed[i] && s.log.detector.View().Reachable(f.Node) {
			e := s.log.ToNode(f.Node, peer.Control)
			e.Grants = append(e.Grants, g.latest)
		}
	}
}

// onGrant takes a grant at a follower, and its confirmation at the writer.
func (s *Shard) onGrant(from peer.Sender, m peer.Grant) {
	if s.follower(from, m.At) != nil {
		s.onConfirmation(from, m)
		return
	}
	// A sealed follower may have used an earlier grant already. One that lacks the epoch is sent this one again.
	if !s.open() || m.At != s.at() || from.Replica() != s.segment.Writer() {
		return
	}
	if s.granted.At != m.At || s.granted.Number < m.Number {
		s.granted = m
	}
	e := s.log.To(from.Addr, peer.Control)
	e.Grants = append(e.Grants, m)
}

// onConfirmation rules out all earlier grants, since a takeover needs both followers.
func (s *Shard) onConfirmation(from peer.Sender, m peer.Grant) {
	g := &s.writer.grants
	if m != g.latest {
		return
	}
	g.confirmed[slices.Index(s.segment.Replicas[1:], from.Replica())] = true
	g.inForce = !m.Revoked
	g.witnesses = slices.DeleteFunc(g.witnesses, func(w shardmap.Replica) bool { return m.Revoked || w != m.Witness })
}

// hasGrant reports whether this follower may take part in a takeover. Its map must have the version that the writer's had.
func (s *Shard) hasGrant() bool {
	return s.granted.At == s.at() && !s.granted.Revoked && s.log.Map.ClusterVersion() >= api.ClusterVersion4
}

// claimForWriter has a writer that answers a seal try to be first at the witnesses, so that its next answer is enough.
func (s *Shard) claimForWriter() {
	if s.writer == nil {
		return
	}
	for _, witness := range s.writer.grants.witnesses {
		s.claim(witness, true)
	}
}

func (s *Shard) claim(witness shardmap.Replica, byWriter bool) {
	if witness.Node != 0 {
		e := s.log.ToNode(witness.Node, peer.Control)
		e.Claims = append(e.Claims, peer.Claim{At: s.at(), ByWriter: byWriter})
	}
}

// onClaim is all that a witness does. It gives no verdict on an epoch whose first claim it may have forgotten.
func (s *Shard) onClaim(from peer.Sender, m peer.Claim) {
	if m.At.Epoch > s.verdict.At.Epoch {
		s.verdict = m
	}
	if m.At == s.verdict.At {
		e := s.log.To(from.Addr, peer.Control)
		e.Verdicts = append(e.Verdicts, s.verdict)
	}
}

func (s *Shard) onVerdict(from peer.Sender, m peer.Claim) {
	switch {
	case m.At != s.at():
	case s.writer != nil && m.ByWriter:
		s.noteFirstAt(from.Replica())
	case !s.isAgreeing() || from.Replica() != s.agreement.grant.Witness:
	case m.ByWriter:
		s.giveUpAgreement()
	default:
		s.agreement.witnessed = true
	}
}

// noteFirstAt takes a witness's word that it will never side with the followers.
func (s *Shard) noteFirstAt(witness shardmap.Replica) {
	g := &s.writer.grants
	if !slices.Contains(g.witnesses, witness) {
		return
	}
	g.witnesses = slices.DeleteFunc(g.witnesses, func(w shardmap.Replica) bool { return w == witness })
	if r := s.recovery; r != nil && r.decidedAt == 0 && !g.mayBeUsed() {
		s.log.Count(coverage.WriterWitnessed)
		s.press(s.log.Now())
	}
}
