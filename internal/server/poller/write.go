package poller

import "sync"

const (
	// A round writes to connsPerRound itself. In a burst it leaves the rest to couriers:
	// goroutines that write connsPerTake at a time, one for each connsPerCourier waiting.
	connsPerRound   = 128
	connsPerTake    = 8
	connsPerCourier = 64
	maxCouriers     = 4
	// Couriers also take a connection with bulkBytes to write, such as a page of
	// history, which would hold up the round as long as many others together.
	bulkBytes = 24 << 10
)

// A Batch is the connections that one turn has sent to.
type Batch struct {
	urgent, others []*Conn
	buffer         []byte
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Sent returns the connections that Send has been called on since the last call.
// Calls of Send and Sent must not overlap.
func (p *Poller) Sent() *Batch {
	b := p.sent
	p.sent = batches.Get().(*Batch)
	return b
}

// Write writes what the batch's connections have room for, and uses up the batch.
func (p *Poller) Write(b *Batch) {
	for _, c := range b.urgent {
		c.write(&b.buffer)
	}
	// The couriers get theirs first, so that they write while this round does.
	own := 0
	for i, c := range b.others {
		if own < connsPerRound && c.Backlog() < bulkBytes {
			b.others[own], b.others[i] = c, b.others[own]
			own++
		}
	}
	if own < len(b.others) {
		p.schedule(b.others[own:]...)
	}
	for _, c := range b.others[:own] {
		c.write(&b.buffer)
	}
	clear(b.urgent)
	clear(b.others)
	b.urgent, b.others = b.urgent[:0], b.others[:0]
	batches.Put(b)
}

// schedule leaves connections to the couriers.
func (p *Poller) schedule(conns ...*Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unwritten = append(p.unwritten, conns...)
	for p.couriers < threads(maxCouriers) && len(p.unwritten) > p.couriers*connsPerCourier {
		p.couriers++
		go p.runCourier()
	}
}

func (p *Poller) runCourier() {
	b := batches.Get().(*Batch)
	defer batches.Put(b)
	var taken [connsPerTake]*Conn
	for {
		p.mu.Lock()
		n := copy(taken[:], p.unwritten)
		clear(p.unwritten[:n])
		if p.unwritten = p.unwritten[n:]; n == 0 {
			p.couriers--
		}
		p.mu.Unlock()
		if n == 0 {
			return
		}
		for _, c := range taken[:n] {
			c.write(&b.buffer)
		}
	}
}
