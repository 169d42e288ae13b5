package report

import (
	"fmt"

	"github.com/harborline/tideline/lab/bench/history"
)

// Machines is what the bench's machines did as a whole. A figure that the system doesn't give is nil.
type Machines struct {
	StealCores        *float64 `json:"steal_cores,omitempty"`
	IdleCores         *float64 `json:"idle_cores,omitempty"`
	SegmentsPerAppend *float64 `json:"segments_per_append,omitempty"`
}

// machines adds up the Machine records of a run's parts, each as a rate.
type machines struct {
	known     bool
	perSecond [history.MachineFields]float64
}

func (m *machines) add(r *history.Record) {
	if len(r.Members) < history.MachineFields || r.Got <= r.Due {
		return
	}
	m.known = true
	for i := range m.perSecond {
		m.perSecond[i] += float64(r.Members[i]) / (r.Got - r.Due).Seconds()
	}
}

func (m *machines) report(appendsPerSecond float64) (out Machines) {
	if m.known {
		out.StealCores = new(ratio(m.perSecond[history.MachineSteal], 1e9))
		out.IdleCores = new(ratio(m.perSecond[history.MachineIdle], 1e9))
	}
	if segments := m.perSecond[history.MachineSegments]; segments > 0 && appendsPerSecond > 0 {
		out.SegmentsPerAppend = new(ratio(segments, appendsPerSecond))
	}
	return out
}

func (m Machines) describe() string {
	return fmt.Sprintf("%s cores idle, %s stolen; %s segments an append", orDash("%.1f", m.IdleCores), orDash("%.2f", m.StealCores), orDash("%.1f", m.SegmentsPerAppend))
}

// orDash writes a figure that may be unknown.
func orDash[T any](format string, value *T) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}
