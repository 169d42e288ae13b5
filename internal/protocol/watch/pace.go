package watch

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// Catching up can use any amount of CPU, here and at the clients, and it matters
// less than an acknowledgement or a renewal. So it has a rate. That grows while the
// node's turns come on time, and shrinks when they are late: the node then has too
// much to do or is waiting for a core, and every append waits with it.
const (
	// Rates are in bytes a timing.CatchUpStep. The least costs a node about a third of a core. It
	// is that high because watchers that gain on nothing would cost as much for ever.
	minRate = 96 << 10
	maxRate = 1 << 20
	growth  = 4 << 10

	// A subscription's pages start small and double while they come back full. So
	// the many that missed little can be read for together, and are soon done.
	minPageBytes = 32 << 10
	maxPageBytes = 192 << 10
	// searchBytes is the least that a read is charged.
	searchBytes = 8 << 10
	// A page that was read for another subscription is charged 1/sharedDiscount.
	sharedDiscount = 8
	// maxReads bounds the reads under way, which a slow disk would let pile up.
	maxReads = 64
)

// A pace says when the next catch-up read may start.
type pace struct {
	// extra is the rate above minRate.
	extra int
	// balance is the bytes that may be read now. It can be in debt by a page.
	balance int
	// stepped is when the last step began. If waiting is set, the next is expected on time.
	stepped time.Duration
	waiting bool
	// refused is set once a read has had to wait for bytes in this step.
	refused bool
	reads   int
}

// due returns when the next step should begin.
func (p *pace) due() time.Duration { return p.stepped + timing.CatchUpStep }

// advance begins a step, if one is due.
func (p *pace) advance(now time.Duration) (began bool) {
	elapsed := now - p.stepped
	if elapsed < timing.CatchUpStep {
		return false
	}
	switch {
	case !p.waiting:
	case elapsed > timing.CatchUpStep+timing.CatchUpTolerance:
		p.extra = p.extra * 3 / 4
	case p.refused: // A rate that isn't used says nothing about a higher one.
		p.extra = min(p.extra+growth, maxRate-minRate)
	}
	bytesIn := func(d time.Duration) int { return int(int64(minRate+p.extra) * int64(d) / int64(timing.CatchUpStep)) }
	p.balance = min(p.balance+bytesIn(min(elapsed, timing.CatchUpBurst)), bytesIn(timing.CatchUpBurst))
	p.stepped, p.waiting, p.refused = now, true, false
	return true
}

// rest says that nothing waits for the next step.
func (p *pace) rest() { p.waiting = false }

// admits reports whether a read that is waiting may start.
func (p *pace) admits() bool {
	p.refused = p.refused || p.balance <= 0
	return p.balance > 0 && p.reads < maxReads
}

// begin charges a read for all that it may get, and end gives back what it didn't.
func (p *pace) begin(limit int) {
	p.reads++
	p.balance -= limit
}

func (p *pace) end(limit, got int) {
	p.reads--
	p.balance += limit - max(got, searchBytes)
}

// share charges for a page that needed no read.
func (p *pace) share(bytes int) { p.balance -= max(bytes, searchBytes) / sharedDiscount }
