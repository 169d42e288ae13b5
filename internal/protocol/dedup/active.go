package dedup

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// A write is unsettled until its producer's floor has passed it, and must be remembered for as long.
// A few long pipelines can have more than the table of producers holds. If their answers were then
// lost, the retries would end as unknown. So the writer makes them wait instead.

// shortPipeline is how many unsettled writes a producer may always have.
const shortPipeline = 64

// An activeProducer has pending writes, or unsettled ones beyond a short pipeline.
type activeProducer struct {
	id uint64
	// numbered is the sequence of its last pending write, or 0.
	numbered uint64
	// unsettled has the sequences that were further than shortPipeline above the floor. The last was numbered soon after wroteAt.
	unsettled reuse.Queue[uint64]
	wroteAt   time.Duration
}

// activeProducers is a writer's account of those.
type activeProducers struct {
	byID map[uint64]*activeProducer
	// last is the one that was last found, since one write asks for it three times.
	last  *activeProducer
	spare []*activeProducer
	// unsettled counts the sequences of them all.
	unsettled int
	sweptAt   time.Duration
}

// inactive stands for any other producer, and never changes.
var inactive activeProducer

func (a *activeProducers) find(id uint64) *activeProducer {
	if a.last == nil || a.last.id != id {
		if a.last = a.byID[id]; a.last == nil {
			return &inactive
		}
	}
	return a.last
}

// HasRoom reports whether a new write may be numbered now. The first that a session
// waits for always may, so that a floor which is held back elsewhere only slows the producer.
func (w *Writer) HasRoom(a Attempt) bool {
	p := w.active.find(a.Producer)
	if p.unsettled.Len() == 0 {
		return true
	}
	for p.unsettled.Len() > 0 && *p.unsettled.At(0) < a.Floor {
		p.unsettled.Pop()
		w.active.unsettled--
	}
	held := p.unsettled.Len()
	w.active.removeIfIdle(p)
	// The table is cut to three quarters when it overflows, and half of that is kept for newest writes.
	room := w.Entries * 3 / 8
	return a.After == 0 || a.Sequence-a.Floor < shortPipeline || held == 0 || fairshare.Fits(held, w.active.unsettled, 1, room)
}

// add notes a write that has been numbered. It counts as unsettled unless a crowd of producers has filled the account to its limit.
func (a *activeProducers) add(o record.Origin, limit int) *activeProducer {
	p := a.find(o.Producer)
	if p == &inactive {
		p = a.activate(o.Producer)
	}
	p.numbered = o.Sequence
	if o.Sequence-o.Floor >= shortPipeline && a.unsettled < limit {
		p.unsettled.Push(o.Sequence)
		p.wroteAt = a.sweptAt
		a.unsettled++
	}
	return p
}

func (a *activeProducers) activate(id uint64) (p *activeProducer) {
	if last := len(a.spare) - 1; last >= 0 {
		p, a.spare = a.spare[last], a.spare[:last]
	} else {
		p = new(activeProducer)
	}
	if a.byID == nil {
		a.byID = map[uint64]*activeProducer{}
	}
	p.id, a.byID[id] = id, p
	return p
}

// maxSpareProducers is about how many a busy shard gains and loses between two commits.
const maxSpareProducers = 256

func (a *activeProducers) removeIfIdle(p *activeProducer) {
	if p.numbered != 0 || p.unsettled.Len() > 0 {
		return
	}
	delete(a.byID, p.id)
	p.unsettled.Reset()
	if a.last = nil; len(a.spare) < maxSpareProducers {
		a.spare = append(a.spare, p)
	}
}

// ForgetQuiet lets go of the producers that have stopped writing, whose floors will never rise.
func (w *Writer) ForgetQuiet(now time.Duration) {
	a := &w.active
	a.sweptAt = now
	w.pending.Shrink()
	for _, p := range a.byID {
		if p.unsettled.Shrink(); now-p.wroteAt > timing.QuietProducer {
			a.unsettled -= p.unsettled.Len()
			p.unsettled.Reset()
			a.removeIfIdle(p)
		}
	}
}
