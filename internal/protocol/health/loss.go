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
)

// A Loss follows how many packets are lost on the way to one node and back, compared with the others.
type Loss struct {
	// Out is for the way there, and In what that node says of the way back. Both fade.
	Out, In peer.Packets
	lossy   bool
}

// Lossy reports whether the link loses far more than the others do.
func (l *Loss) Lossy() bool { return l.lossy }

// Measure notes what has been sent in a step of time, and how much of that was sent again.
func (l *Loss) Measure(step time.Duration, sent, resent uint64) {
	kept := 1 - float32(step)/float32(timing.PacketLossMemory)
	l.Out.Sent = kept*l.Out.Sent + float32(sent)
	l.Out.Resent = kept*l.Out.Resent + min(float32(resent), max(burstShare*float32(sent), 1))
}

func (l *Loss) total() (sent, resent float32) {
	return l.Out.Sent + l.In.Sent, l.Out.Resent + l.In.Resent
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
