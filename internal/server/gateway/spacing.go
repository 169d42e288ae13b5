package gateway

import "time"

// While the node is short of packets or CPU, a pipeline of appends works in exchanges, as a session does
// (protocol/exchange). Its caller is told the spacing, and gets a message's outcomes together.

// fullOutcomes are worth a packet of their own.
const fullOutcomes = 256

// A gathering is the time for which a pipeline's outcomes wait for the others. Only the sender uses it.
type gathering struct {
	// over is nil unless some are waiting.
	over <-chan time.Time
}

// noteMessage follows each message of appends.
func (p *pipeline) noteMessage() {
	spacing := p.gateway.NoteMessage()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spacing = spacing
}

// goesOn reports whether the pipeline's results should wait. They never wait for longer than
// the spacing, since the appends that have none may be for a dead shard.
func (g *gathering) goesOn(p *pipeline) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.spacing == 0 || len(p.results) == 0 || len(p.results) >= min(p.requests, fullOutcomes) {
		return false
	}
	if g.over == nil {
		g.over = time.After(p.spacing)
	}
	return true
}
