package load

import (
	"testing"
	"time"
)

func TestAnAppendThatIsSentLateKeepsItsDeadline(t *testing.T) {
	j := job{due: time.Minute}
	for late, want := range map[time.Duration]time.Duration{time.Millisecond: 0, 20 * time.Second: Timeout - 20*time.Second, Timeout: 1} {
		if got := j.timeLeft(j.due + late); got != want {
			t.Errorf("sent %v late, it has %v left, want %v", late, got, want)
		}
	}
}
