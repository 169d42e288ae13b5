package detector

import "time"

// The suspicion timeout is for a cluster that stumbles. While everything is on time,
// a shorter silence is proof enough, and detection is most of an outage.

const (
	// A heartbeat may be late by lateBeats of its period, or by slack times the jitter.
	lateBeats = 2
	slack     = 2.5
	// jitterMemory is how long the jitter takes to fall to about a third.
	jitterMemory = 15 * time.Second
)

func (d *Detector) period() time.Duration { return d.suspicion / beatsPerSuspicion }

// timeout returns how long a near node may be silent, before any patience of its own.
func (d *Detector) timeout() time.Duration {
	return min(d.period()+max(lateBeats*d.period(), time.Duration(slack*float64(d.jitter))), d.suspicion)
}

// noteDelay takes how late a heartbeat or a tick was. Any node's counts for all of
// them, since they tend to share what delays them.
func (d *Detector) noteDelay(late time.Duration) {
	d.jitter = max(d.jitter, min(late, d.suspicion))
}

func (d *Detector) forgetDelays(step time.Duration) {
	d.jitter -= time.Duration(float64(d.jitter) * float64(step) / float64(jitterMemory))
}
