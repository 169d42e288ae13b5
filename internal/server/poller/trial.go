package poller

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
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

func init() {
	if us := knob("ALL", 0); us > 0 && len(os.Args) > 1 && os.Args[1] == "serve" {
		for range 2 {
			es, _ := os.ReadDir("/proc/self/task")
			for _, e := range es {
				tid, _ := strconv.Atoi(e.Name())
				unix.SchedSetAttr(tid, &unix.SchedAttr{Size: unix.SizeofSchedAttr, Runtime: uint64(us) * 1000}, 0)
			}
		}
	}
}
