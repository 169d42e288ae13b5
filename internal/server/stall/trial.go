package stall

import "golang.org/x/sys/unix"

type Prio struct{ tid int }

// 1..20 nice; 21..40 nice with 2ms slice; 100+ RR; 50 batch
func (p *Prio) Follow(k int) {
	if k == 0 {
		return
	}
	tid := threadID()
	if tid == p.tid {
		return
	}
	if p.tid != 0 {
		unix.SchedSetAttr(p.tid, &unix.SchedAttr{Size: unix.SizeofSchedAttr}, 0)
	}
	p.tid = tid
	a := unix.SchedAttr{Size: unix.SizeofSchedAttr, Flags: 1}
	switch {
	case k >= 100:
		a.Policy, a.Priority = unix.SCHED_RR, uint32(k-99)
	case k > 20:
		a.Nice, a.Runtime = int32(20-k), 1500000
	default:
		a.Nice = int32(-k)
	}
	if err := unix.SchedSetAttr(0, &a, 0); err != nil {
		panic(err)
	}
}
