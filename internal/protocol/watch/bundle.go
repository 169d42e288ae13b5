package watch

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// A Bundle is one subscription to several shards, as api.Subscribe's parts describe it. Each
// part is an ordinary Subscription in its shard's hub. They share their credit and their progress marks.
type Bundle struct {
	watches *Watches
	conn    Conn
	id      uint64
	credit  allowance
	parts   []Part
}

// A Part is the Conn with which a bundle subscribes to one of its shards.
type Part struct {
	Conn
	bundle *Bundle
	number uint32
	// sub is nil until the part has started.
	sub *Subscription
	// told is the last next that the subscriber was sent.
	told uint64
	// onEnd is nil once the part has ended.
	onEnd func()
}

// NewBundle returns a bundle of so many parts, of which none has started. onEnd is called as each ends.
func (w *Watches) NewBundle(conn Conn, id uint64, parts, credit int, onEnd func()) *Bundle {
	b := &Bundle{watches: w, conn: conn, id: id, credit: allowance{left: credit}, parts: make([]Part, parts)}
	for i := range b.parts {
		b.parts[i] = Part{Conn: conn, bundle: b, number: uint32(i + 1), onEnd: onEnd}
	}
	return b
}

// Len returns the number of parts that the bundle began with.
func (b *Bundle) Len() int { return len(b.parts) }

// Part returns the part with an index, counted from 0.
func (b *Bundle) Part(i int) *Part { return &b.parts[i] }

// Credit lets the parts send more.
func (b *Bundle) Credit(bytes int) {
	b.credit.left += bytes
	b.watches.feed(&b.credit)
}

// Cancel ends every part without a word.
func (b *Bundle) Cancel() {
	for i := range b.parts {
		b.parts[i].Cancel()
	}
}

// Mark sends one progress mark for all the parts that are current and alike. Any other gets a mark
// of its own, so that a shard which is behind or in trouble doesn't make the rest seem so.
func (b *Bundle) Mark() {
	var all *api.Response
	for i := range b.parts {
		p := &b.parts[i]
		s := p.sub
		if s == nil || s.over() || s.transferring {
			continue
		}
		s.settle()
		staleness, held := s.standing()
		if staleness > api.Micros(api.ProgressInterval) || all != nil && string(held) != all.ExpiryHeldReason {
			s.Mark()
			continue
		}
		if all == nil {
			all = &api.Response{Id: b.id, Advances: make([]uint64, len(b.parts))}
			all.SetExpiryHeld(held)
		}
		next := uint64(s.cursor())
		all.Advances[i], p.told, all.StalenessUs = 1+next-p.told, next, max(all.StalenessUs, staleness)
	}
	if all != nil {
		b.conn.Send(all)
	}
}

// Send implements Conn. An answer that would end a subscription ends only this part.
func (p *Part) Send(r *api.Response) {
	if p.Ended() {
		return
	}
	if r.Part, p.told = p.number, r.Next; r.Code != api.Code_OK {
		r.Code, r.PartEnded = api.Code_OK, r.Code
		p.Cancel()
	}
	p.Conn.Send(r)
}

func (p *Part) deliver(d *flat.Delivery, bytes int) {
	if !p.Ended() {
		d.Part, p.told = p.number, d.Next
		sendFlat(p.Conn, d, bytes)
	}
}

// Ended reports whether the part has ended, perhaps before it started.
func (p *Part) Ended() bool { return p.onEnd == nil }

// Cancel ends the part without a word.
func (p *Part) Cancel() {
	if p.Ended() {
		return
	}
	if p.sub != nil {
		p.sub.Cancel()
		// The client gives credit back only for what it gets, so the other parts would lack that of an unsent batch for good.
		p.bundle.Credit(p.sub.batchBytes)
	}
	p.onEnd()
	p.sub, p.onEnd = nil, nil
}
