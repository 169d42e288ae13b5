package latency

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// heavyBytesPerSecond is the least history that a node must send, for its heaviest reader to be logged.
const heavyBytesPerSecond = 1 << 20

// readers finds who reads most of the history that a node sends, by the Boyer-Moore majority vote over bytes.
// The metrics show that there is a backfill, and can't have a label for whose it is.
type readers struct {
	// bytes have been sent since began.
	bytes int
	began time.Duration
	// The leader is a tenant's kind of flow, ahead by lead bytes. name is what it last read.
	op     Op
	tenant access.Tenant
	lead   int
	name   []byte
}

// ReadHistory counts a page of old records for a Read, a CatchUp or a Group.
func (m *Meter) ReadHistory(op Op, tenant access.Tenant, name string, bytes int) {
	if m == nil {
		return
	}
	r := &m.readers
	r.bytes += bytes
	if op == r.op && tenant == r.tenant {
		r.lead += bytes
	} else if r.lead -= bytes; r.lead < 0 {
		r.op, r.tenant, r.lead = op, tenant, -r.lead
	} else {
		return
	}
	r.name = append(r.name[:0], name...)
}

func (m *Meter) logReaders(now time.Duration) {
	r := &m.readers
	elapsed := now - r.began
	if r.bytes > 0 && elapsed < timing.SlowLogGap {
		return
	}
	if rate := int(float64(r.bytes) / elapsed.Seconds()); r.bytes > 0 && rate >= heavyBytesPerSecond {
		m.world.Log("sending much history", append([]any{"bytes_per_second", rate}, m.attributes(r.op, r.name, r.tenant)...)...)
	}
	*r = readers{began: now, name: r.name[:0]}
}
