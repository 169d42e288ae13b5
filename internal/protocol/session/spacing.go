package session

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file has the sessions take part in exchanges, if their clients ask for that. See package exchange.

// lagPerSpacingDelay scales the wait of clients' requests to one of a ping. The former includes the gaps between rounds.
const lagPerSpacingDelay = 2

// TickSpacing measures the delay for the last step of time. A node that is stopping holds nothing back.
func (set *Set) TickSpacing(step time.Duration, relayedPackets int, stopping bool) {
	queueing := set.detector.Queueing()
	delays := exchange.Delays{All: max(queueing.Least, set.rationing.writeLag()/lagPerSpacingDelay)}
	delays.Dropping = queueing.Dropping
	set.spacing.Tick(step, delays, set.exchanges.TakePackets()+relayedPackets)
	if stopping {
		set.spacing = exchange.Spacing{}
	}
	set.exchanges.SetSpacing(set.spacing.Now())
	set.logSpacing()
}

// logSpacing logs a notable spacing, each doubling of it, and its end.
func (set *Set) logSpacing() {
	switch spacing := set.spacing.Now(); {
	case spacing >= max(timing.NotableSpacing, 2*set.loggedSpacing):
		set.loggedSpacing = spacing
		set.host.Log.Info("spacing clients' packets: the network or the CPUs are nearly full", "spacing", spacing)
	case spacing == 0 && set.loggedSpacing > 0:
		set.loggedSpacing = 0
		set.host.Log.Info("clients' packets are no longer spaced")
	}
}

// NotePackets counts some that no session has seen.
func (set *Set) NotePackets(count int) { set.exchanges.AddPackets(count) }

// Spacing returns the node's spacing, which only the Set may change.
func (set *Set) Spacing() *exchange.Spacing { return &set.spacing }

// ReleaseAnswers must follow a turn's last answer. What falls due later waits for the next turn or tick. Among
// hundreds of links one is always about to be due, and a turn for each would undo the pacing of turns.
func (set *Set) ReleaseAnswers(now time.Duration) { set.exchanges.Flush(now) }

func (s *Session) joinExchanges() {
	if conn, ok := s.conn.(exchange.Conn); ok {
		s.exchanges.Join(&s.set.exchanges, conn)
		s.relaying.spaced = true
	}
}
