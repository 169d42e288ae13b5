package session

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
)

// A read of history is a bulk flow, and one of a few events is not. Only the page tells them apart,
// so it is read first, and its answer then waits for the node's budget. The reader asks for no more meanwhile.

// smallRead is the most that a read may have in all, and still pass the bulk flows.
const smallRead = 32 << 10

// PageBytes returns how large a scan's page may be that could have so many.
func (s *Session) PageBytes(m *api.Scan, most int) int {
	least := 0
	switch bulk := &s.set.host.Bulk; {
	case !bulk.IsCautious():
		least = 2 * smallRead // A short history still comes in one page.
	case m.Limit != 0:
		least = smallRead
	}
	return max(s.set.host.Bulk.PageBytes(most), least)
}

// EndScanWith is EndScan for a scan that has read so many bytes. It calls answer in their turn,
// unless the session has closed by then. isLast says that the reader wants no more.
func (s *Session) EndScanWith(r *api.Request, bytes int, isLast bool, answer func()) {
	if bytes == 0 || isLast && bytes <= smallRead {
		s.EndScan()
		answer()
		return
	}
	s.Trace(r.Id).Enter(latency.Paced)
	s.set.host.Latency.ReadHistory(latency.Read, s.tenant, r.Scan.Filter.GetName(), bytes)
	held := min(2*bytes, api.ScanBytes) // The entries take about as much as their records.
	s.budget.Scans.Give(api.ScanBytes - held)
	s.set.host.Bulk.Ask(flow.Flow{Kind: flow.Reads, Tenant: s.tenant}, bytes, func(g flow.Grant) {
		s.budget.Scans.Give(held)
		if s.closed {
			g.DoneWithoutReading(0)
			return
		}
		g.Done(bytes)
		answer()
	})
}
