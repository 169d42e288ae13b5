package sim

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim/check"
)

// checkForwarded implements node.World.Forwarded. A link sees an answer only when the forwarder
// passes it on, too late to tell whether it was true when it was made, and whether its node could know.
func (p *process) checkForwarded() (asked func(*api.Request), answered func(*api.Response)) {
	c, exchanges, subscribed := p.cluster, map[uint64]*check.Exchange{}, map[uint64]bool{}
	forget := func(id uint64) {
		delete(exchanges, id)
		delete(subscribed, id)
	}
	asked = func(r *api.Request) {
		switch {
		case r.Cancel:
			forget(r.Id)
		case !r.IsFlowControl() && r.To == p.machine.Addr:
			exchanges[r.Id], subscribed[r.Id] = c.checker.SentOn(r), r.Subscribe != nil
		}
	}
	answered = func(r *api.Response) {
		if x := exchanges[r.Id]; x != nil {
			c.observe(p)
			x.Answered(r, check.Speaker{Map: p.node.Map(), Confirmed: p.confirmed})
		}
		if !subscribed[r.Id] || r.Code != api.Code_OK {
			forget(r.Id)
		}
	}
	return asked, answered
}
