package health

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Pings miss a node that loses a few packets in a hundred. The links between nodes are busy, so TCP
// resends on them within milliseconds. But a client's connection is quiet, and there each loss
// stalls an append for a fifth of a second or more. So the kernel's own counts are compared too.

const (
	// A link is lossy above lossyShare, which is about where a loss reaches the 99th percentile.
	lossyShare = 0.005
	// leastLosses are needed for a verdict.
	leastLosses = 4
	// burstShare is the most of one step's packets that counts as lost. A brief cut is no lasting loss.
	burstShare = 0.05
	// fadedAway is the count below which no loss is left.
	fadedAway = 0.5
)

// A Loss follows how many packets are lost on the way to one node and back, compared with the others.
type Loss struct {
	// out is for the way there, and in what that node says of the way back. Both fade.
	out, in peer.Packets
	// losingFor is how much longer the last loss on the way there counts as recent, and
	// losingBack is set while one on the way back does. Large counts take far longer to fade.
	losingFor  time.Duration
	losingBack bool
	lossy      bool
	// freshFor is how much longer the last loss in either direction counts as fresh.
	freshFor time.Duration
}

// Fresh reports whether a packet has just been lost, either way.
func (l *Loss) Fresh() bool { return l.freshFor > 0 }

// Lossy reports whether the link loses far more than the others do, and still does.
func (l *Loss) Lossy() bool { return l.lossy && (l.losingFor > 0 || l.losingBack) }

// Report returns what to tell the other node of the way to it, which is nothing while none is lost.
func (l *Loss) Report() *peer.Packets {
	if l.losingFor <= 0 || l.out.Resent < fadedAway {
		return nil
	}
	return new(l.out)
}

// Measure notes what has been sent in a step of time, how much of that was sent again, and the other node's Report.
func (l *Loss) Measure(step time.Duration, sent, resent uint64, back *peer.Packets) {
	kept := 1 - float32(step)/float32(timing.PacketLossMemory)
	l.out.Sent = kept*l.out.Sent + float32(sent)
	l.out.Resent = kept*l.out.Resent + min(float32(resent), max(burstShare*float32(sent), 1))
	if l.losingFor = max(l.losingFor-step, 0); resent > 0 {
		l.losingFor = timing.PacketLossMemory
	}
	l.freshFor = max(l.freshFor-step, 0)
	if resent > 0 || (back != nil && back.Resent > l.in.Resent) {
		l.freshFor = timing.FreshLoss
	}
	switch l.losingBack = back != nil; {
	case l.losingBack:
		l.in = *back
	case kept*l.in.Resent < fadedAway:
		l.in = peer.Packets{}
	default: // After a loss on all links, the one that is reported last would otherwise be blamed.
		l.in.Sent, l.in.Resent = kept*l.in.Sent, kept*l.in.Resent
	}
}

func (l *Loss) total() (sent, resent float32) {
	return l.out.Sent + l.in.Sent, l.out.Resent + l.in.Resent
}

// CompareLosses judges each link against the others together. When all lose packets, none is blamed.
func CompareLosses(losses []*Loss) {
	var allSent, allResent float32
	for _, l := range losses {
		sent, resent := l.total()
		allSent, allResent = allSent+sent, allResent+resent
	}
	for _, l := range losses {
		sent, resent := l.total()
		if len(losses) < 2 || sent == 0 || sent >= allSent {
			l.lossy = false
			continue
		}
		others := (allResent - resent + 1) / (allSent - sent)
		limit := max(leastLosses, sent*max(lossyShare, lateFactor*others))
		l.lossy = resent > limit || (l.lossy && resent > limit/4)
	}
}
