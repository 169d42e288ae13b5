package session

import (
	"time"
"os"
"strings"
"fmt"

	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file has the sessions take part in exchanges, if their clients ask for that. See package exchange.

// lagPerSpacingDelay scales the wait of clients' requests to one of a ping. The former includes the gaps between rounds.
const lagPerSpacingDelay = 2

// TickSpacing measures the delay for the last step of time. A node that is stopping holds nothing back.
func (set *Set) TickSpacing(step time.Duration, relayedPackets int, stopping bool) {
	delay := max(set.detector.Queueing().Least, set.rationing.writeLag()/lagPerSpacingDelay)
	pk := set.exchanges.TakePackets()+relayedPackets
	delays := exchange.Delays{All: delay, ForCPU: set.detector.XQ()/2}
	if strings.Contains(xv, "old") { delays.ForCPU = 0 }
	set.spacing.Tick(step, delays, pk)
	if xlog != "" {
		xbuf = fmt.Appendf(xbuf, "%d %.1f %.1f %.1f %.1f %.1f %.1f %d %v\n", set.host.Now().Milliseconds()-3600000, step.Seconds()*1e3, set.detector.Queueing().Least.Seconds()*1e3, set.detector.Queueing().Own.Seconds()*1e3, set.rationing.writeLag().Seconds()*1e3, set.detector.XQ().Seconds()*1e3, set.spacing.Now().Seconds()*1e3, pk, set.IsRationing())
		if len(xbuf) > 2000 {
			f, _ := os.OpenFile(fmt.Sprint(xlog, ".", set.host.ID()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			f.Write(xbuf)
			f.Close()
			xbuf = xbuf[:0]
		}
	}
	if stopping || strings.Contains(xv, "off") {
		set.spacing = exchange.Spacing{}
	}
	set.exchanges.SetSpacing(set.spacing.Now())
	set.logSpacing()
}

func (set *Set) logSpacing() {
	switch spacing := set.spacing.Now(); {
	case spacing >= timing.NotableSpacing && !set.loggedSpacing:
		set.loggedSpacing = true
		set.host.Log.Info("spacing clients' packets: the network or the CPUs are nearly full", "spacing", spacing)
	case spacing == 0 && set.loggedSpacing:
		set.loggedSpacing = false
		set.host.Log.Info("clients' packets are no longer spaced")
	}
}

// NotePackets counts some that no session has seen.
func (set *Set) NotePackets(count int) { set.exchanges.AddPackets(count) }

// Spacing returns the node's spacing, which only the Set may change.
func (set *Set) Spacing() *exchange.Spacing { return &set.spacing }

// ReleaseAnswers must follow a turn's last answer. It returns when it must be called again, or 0.
func (set *Set) ReleaseAnswers(now time.Duration) time.Duration { return set.exchanges.Flush(now) }

func (s *Session) joinExchanges() {
	if conn, ok := s.conn.(exchange.Conn); ok {
		s.exchanges.Join(&s.set.exchanges, conn)
		s.relaying.spaced = true
	}
}

var xv, xlog = os.Getenv("XV"), os.Getenv("XLOG")
var xbuf []byte
