package detector

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// A Link is the way to a partner, as an operator sees it.
type Link struct {
	Addr string
	peer.Outflow
	// RoundTrip is how long the last ping took, or how long one has been waited for if that is longer.
	RoundTrip time.Duration
}

// Links describes the way to each partner.
func (d *Detector) Links() (links []Link) {
	for _, member := range d.host.Map.Members {
		if member.ID == d.host.ID() || !d.isPartner(member.ID) {
			continue
		}
		w := &d.state(member.ID).work
		link := Link{Addr: member.Addr, Outflow: d.Outflow(member.Addr), RoundTrip: w.took}
		if w.awaited != 0 {
			link.RoundTrip = max(w.took, d.host.Now()-w.awaited)
		}
		links = append(links, link)
	}
	return links
}
