package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// The simulated disk gives half a pack at a time, however much is asked for.
func TestRepairPaysOnlyForTheBytesThatItGets(t *testing.T) {
	config := sim.Config{PackRecords: 1}
	config.Tuning.RepairBytesPerSecond = 20_000
	s := begin(t, config)
	for range 200 {
		s.appendKilobyte(orders).Must()
	}
	_, _, emptied := s.cast()
	replaceDisks(emptied)
	began := s.Now()
	s.AwaitRepair()
	took := s.Now() - began
	s.expect(9*time.Second < took && took < 13*time.Second, "200 kB took %v at 20 kB/s", took)
}
