package history

import (
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A repairMeter measures repair for the status. All of its sums fade alike, over timing.RepairMemory.
type repairMeter struct {
	bytes, records float64
	// waited has the seconds for which repair has waited for each of api.RepairLimits.
	waited [len(api.RepairLimits)]float64
	// awaited is what it has waited for since notedAt, or "" if it has had nothing to copy.
	awaited          string
	notedAt, fadedAt time.Duration
}

func (m *repairMeter) add(bytes int, records uint64) {
	m.bytes += float64(bytes)
	m.records += float64(records)
}

// waitFor notes what repair waits for from now on.
func (m *repairMeter) waitFor(limit string, now time.Duration) {
	for i, name := range api.RepairLimits {
		if name == m.awaited {
			m.waited[i] += (now - m.notedAt).Seconds()
		}
	}
	m.awaited, m.notedAt = limit, now
	if now-m.fadedAt < timing.Sweep {
		return
	}
	left := math.Exp(-float64(now-m.fadedAt) / float64(timing.RepairMemory))
	m.fadedAt = now
	m.bytes *= left
	m.records *= left
	for i := range m.waited {
		m.waited[i] *= left
	}
}

// awaited says what keeps repair from its next fetch.
func (h *History) awaited(now time.Duration) string {
	switch r := &h.repair; {
	case !h.Repairing():
		return ""
	case now < r.readyAt && h.RepairBytesPerSecond != 0:
		return api.RepairLimitRate
	case now < r.readyAt || r.asking:
		return api.RepairLimitAppends
	case 2*r.writing > r.pages+len(r.packs):
		return api.RepairLimitDisk
	}
	return api.RepairLimitPeers
}

// DescribeRepair fills in what the node has yet to copy, and how that is going.
func (h *History) DescribeRepair(status *api.NodeStatus) {
	backlog, shards := h.RepairBacklog()
	status.RepairBacklog, status.RepairShards = backlog, uint32(shards)
	if backlog == 0 {
		return
	}
	if !h.Repairing() && h.RepairProblem() != "" {
		status.RepairLimitedBy = api.RepairLimitRoom
		return
	}
	m := &h.repair.meter
	status.RepairLimitedBy = api.RepairLimitPeers
	var seconds, longest float64
	for i, waited := range m.waited {
		seconds += waited
		if waited > longest {
			longest, status.RepairLimitedBy = waited, api.RepairLimits[i]
		}
	}
	// A repair that has stopped, or has only just begun, has no rate to go by.
	if m.records >= 1 && seconds >= timing.Sweep.Seconds() {
		status.RepairBytesPerSecond = uint64(m.bytes / seconds)
		status.RepairLeftMs = uint64(math.Ceil(1000 * float64(backlog) * seconds / m.records))
	}
}
