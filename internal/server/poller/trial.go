package poller

import (
	"os"
	"runtime"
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
	kTG      = time.Duration(knob("TG", 500)) * time.Microsecond
	kRG      = time.Duration(knob("RG", 1000)) * time.Microsecond
	kWG      = time.Duration(knob("WG", 0)) * time.Microsecond
	kPP = knob("PP",0)
kSP = knob("SP",0)
	kSpin = knob("SPIN",0)
kFix = knob("FIX",0)
	kRW      = knob("RW", 1)
	kHear    = knob("HEAR", 0)
	kSlice   = knob("SLICE", 0)
	kAll     = knob("ALL", 0)
	kNice    = knob("NICE", 0)
	kStretch = knob("STRETCH", 0)
	kShare   = float64(knob("SHARE", 80)) / 100
)

func setSlice(tid, us, nice int) {
	a := unix.SchedAttr{Size: unix.SizeofSchedAttr, Runtime: uint64(us) * 1000, Nice: int32(nice)}
	if err := unix.SchedSetAttr(tid, &a, 0); err != nil {
		panic(err)
	}
}

func init() {
	if kAll > 0 && len(os.Args) > 1 && os.Args[1] == "serve" {
		for range 2 {
			es, _ := os.ReadDir("/proc/self/task")
			for _, e := range es {
				tid, _ := strconv.Atoi(e.Name())
				setSlice(tid, kAll, kNice)
			}
		}
	}
}

func trialProtocol() {
	if kSlice > 0 {
		runtime.LockOSThread()
		setSlice(0, kSlice, kNice)
	}
}

func (p *Poller) Hurry() {
	if kHear > 0 {
		p.protocol.alarm.ring()
	}
	p.Wake()
}
