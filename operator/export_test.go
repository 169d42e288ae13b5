package operator

import "time"

var ClockRefusal = clockRefusal

// ShiftClock makes the operator's time of day wrong by d.
func (op *Operator) ShiftClock(d time.Duration) {
	op.timeOfDay = func() time.Time { return time.Now().Add(d) }
}
