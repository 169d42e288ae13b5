package poller

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return v
	}
	return d
}

var (
	kGap   = time.Duration(knob("GAP", 500)) * 2 * time.Microsecond
	kPoll  = time.Duration(knob("POLL", 100)) * time.Microsecond
	kFix   = knob("FIX", 0)
	kShare = float64(knob("SHARE", 80)) / 100
	kFrom  = float64(knob("FROM", 25)) / 100
)
