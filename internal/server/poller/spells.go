package poller

import (
	"time"

	"github.com/harborline/tideline/internal/server/stall"
)

// spellLength is short enough to tell a failover from the calm around it.
const spellLength = 20 * time.Millisecond

// A Spell is how one thread spent some rounds. What is left of its Length was sleep, or a wait for Go or for the host.
type Spell struct {
	// Protocol is set for the protocol thread, and not for a socket thread or the link thread.
	Protocol bool
	Length   time.Duration
	// Ran is the thread's CPU time, of which InTurns went on the owner's turns, and the rest on connections.
	Ran, InTurns time.Duration
	// Queued is how long it was ready, and the kernel ran others.
	Queued time.Duration
}

// ReportSpells has each thread that is at work call report after each spell. It must not block.
func (p *Poller) ReportSpells(report func(Spell)) { p.reportSpell.Store(&report) }

// spells gathers one thread's rounds.
type spells struct {
	current Spell
	queue   stall.QueueMeter
	// working is set if the last round was counted, and left the thread with some sets.
	working bool
}

// countSpell follows a round of some length, in which the thread ran for some time.
func (t *thread) countSpell(length, ran time.Duration) {
	report, s := t.poller.reportSpell.Load(), &t.spells
	if report == nil {
		return
	}
	if !s.working { // The round includes all the time for which the thread was not needed.
		s.queue.Take()
		s.working = len(t.sets) > 0
		return
	}
	s.working = len(t.sets) > 0
	s.current.Length += length
	s.current.Ran += ran
	busy := t.spent.reading + t.spent.peers + t.spent.turn + t.spent.writing
	s.current.InTurns += time.Duration(float64(ran) * float64(t.spent.turn) / float64(max(busy, ran, 1)))
	if s.current.Length >= spellLength || s.queue.Moved() {
		s.current.Queued += s.queue.Take()
	}
	if s.current.Length >= spellLength {
		s.current.Protocol = t == t.poller.protocol
		(*report)(s.current)
		s.current = Spell{}
	}
}
