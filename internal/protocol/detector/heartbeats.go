package detector

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// Beat sends heartbeats if they are due, or if there is news.
func (d *Detector) Beat(health peer.Health) {
	if health != d.own.Health {
		d.news, d.changed = true, true
	}
	if !d.news && d.clock-d.lastBeat < d.period() {
		return
	}
	d.news, d.lastBeat = false, d.clock
	beat := peer.Heartbeat{Sequence: d.own.Sequence + 1, MapVersion: d.host.Map.Version, Health: health}
	for _, member := range d.host.Map.Members {
		if member.ID != d.host.ID() && d.state(member.ID).suspected {
			beat.Unheard = append(beat.Unheard, member.ID)
		}
	}
	d.own = beat
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		// Two nodes' maps may differ, so it takes both of them to slow down.
		if member.ID == d.host.ID() || s.far && s.beat.Far && !s.owed && beat.Sequence%farSlowdown != 0 {
			continue
		}
		personal := beat
		personal.Echo, personal.Far, s.owed = peer.Echo{Boot: s.boot, Sequence: s.beat.Sequence}, s.far, false
		d.host.To(member.Addr, peer.Control).Heartbeat = &personal
	}
}

// Heard takes a member's heartbeat.
func (d *Detector) Heard(from peer.Sender, beat peer.Heartbeat) {
	s := d.state(from.Node)
	sameBoot := from.Boot == s.boot
	var echoed uint64
	if beat.Echo.Boot == d.host.From.Boot {
		echoed = beat.Echo.Sequence
	}
	if sameBoot && beat.Sequence <= s.beat.Sequence || !sameBoot && !s.yieldsTo(echoed) {
		s.owed = s.owed || !sameBoot // If it lives, it needs something to echo.
		return
	}
	if s.echoed = echoed; !sameBoot {
		s.boot, s.unfitAt = from.Boot, d.clock
	}
	silence := d.clock - s.heard
	onlySlow := sameBoot && silence < d.suspicion+s.patience+falseAlarm
	if onlySlow && d.settled(s) {
		d.noteDelay(silence - d.period())
	}
	if s.suspected {
		d.host.Log.Info("heard a suspected node", "peer", from.Addr, "restarted", !sameBoot)
		if onlySlow {
			s.patience, s.patienceAt = min(2*s.patience+d.suspicion/2, maxPatience), d.clock
		}
	}
	s.owed = s.owed || s.suspected || !sameBoot
	d.news = d.news || s.suspected || !sameBoot
	d.changed = d.changed || d.news || beat.Health != s.beat.Health || !slices.Equal(beat.Unheard, s.beat.Unheard)
	s.beat, s.suspected, s.heard, s.heardAt = beat, false, d.clock, d.host.Now()
}

// yieldsTo reports whether another boot, which has echoed this much, takes the
// place of the known one. Boots have no order, and a dead one's heartbeats may
// still be arriving, so it must prove that it lived later. That is waived only if
// the known one is silent and never proved anything either, or two nodes that
// each knew a dead boot of the other would never echo the living one.
func (s *state) yieldsTo(echoed uint64) bool {
	return s.boot == 0 || echoed > s.echoed || s.suspected && s.echoed == 0
}
