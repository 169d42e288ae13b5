package watch

import "github.com/harborline/tideline/internal/access"

// Records times subscriptions can be any amount of work, and a node whose turn is long is
// taken for silent. So each token has an allowance for each turn. Subscriptions that it
// doesn't cover fall behind, and get the same records at the pace of catching up. That
// is work too, so beyond a second allowance it is left for later turns.
const (
	// workPerTurn is a few milliseconds. Adding a record to a batch counts as 1.
	workPerTurn = 1 << 18
	// batchWork is for beginning a batch, which will be a message.
	batchWork = 32
)

// A payer stands for the subscriptions of one tenant.
type payer struct {
	tenant        access.Tenant
	subscriptions int
	// work is what they have cost in turn.
	turn uint64
	work int
	// queue has those that are behind and have credit. Each gets a page, and goes to the back.
	// asked is set while the first waits for the budget.
	queue []*Subscription
	asked bool
}

func (w *Watches) join(tenant access.Tenant) *payer {
	p := w.payers[tenant]
	if p == nil {
		p = &payer{tenant: tenant}
		w.payers[tenant] = p
	}
	p.subscriptions++
	return p
}

func (w *Watches) leave(p *payer) {
	p.subscriptions--
	if p.subscriptions == 0 {
		delete(w.payers, p.tenant)
	}
}

// spend reports whether this turn's allowance covers one more record for s.
func (p *payer) spend(s *Subscription) bool {
	p.charge(s.hub.watches.turn, 1)
	if len(s.batch) == 0 {
		p.work += batchWork
	}
	return p.work <= workPerTurn
}

func (p *payer) charge(turn uint64, work int) {
	if p.turn != turn {
		p.turn, p.work = turn, 0
	}
	p.work += work
}

// exhausted reports whether the second allowance is spent too.
func (p *payer) exhausted(turn uint64) bool { return p.turn == turn && p.work > 2*workPerTurn }
