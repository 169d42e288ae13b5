package dedup

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/hashtable"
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
	// numbered is the sequence of its last pending write, or 0.
	numbered uint64
	// unsettled has the sequences that were further than shortPipeline above the floor. The last was numbered soon after wroteAt.
	unsettled reuse.Queue[uint64]
	wroteAt   time.Duration
}

// activeProducers is a writer's account of those.
type activeProducers struct {
	byID hashtable.Table[activeProducer]
	// unsettled counts the sequences of them all.
	unsettled int
	sweptAt   time.Duration
}

// inactive stands for any other producer, and never changes.
var inactive activeProducer

func (a *activeProducers) find(id uint64) *activeProducer {
	return cmp.Or(a.byID.Get(id), &inactive)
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
	w.active.removeIfIdle(a.Producer, p)
	// The table is cut to three quarters when it overflows, and half of that is kept for newest writes.
	room := w.Entries * 3 / 8
	return a.After == 0 || api.SequencesAhead(a.Sequence, a.Floor) < shortPipeline || held == 0 || fairshare.Fits(held, w.active.unsettled, 1, room)
}

// add notes a write that has been numbered. It counts as unsettled unless a crowd of producers has filled the account to its limit.
func (a *activeProducers) add(o record.Origin, limit int) {
	p, _ := a.byID.Put(o.Producer)
	p.numbered = o.Sequence
	if api.SequencesAhead(o.Sequence, o.Floor) >= shortPipeline && a.unsettled < limit {
		p.unsettled.Push(o.Sequence)
		p.wroteAt = a.sweptAt
		a.unsettled++
	}
}

// settle notes that a producer's write is no longer pending.
func (a *activeProducers) settle(id, sequence uint64) {
	if p := a.byID.Get(id); p != nil && p.numbered == sequence {
		p.numbered = 0
		a.removeIfIdle(id, p)
	}
}

func (a *activeProducers) removeIfIdle(id uint64, p *activeProducer) {
	if p.numbered == 0 && p.unsettled.Len() == 0 {
		a.byID.Delete(id)
	}
}

// ForgetQuiet lets go of the producers that have stopped writing, whose floors will never rise.
func (w *Writer) ForgetQuiet(now time.Duration) {
	a := &w.active
	a.sweptAt = now
	w.pending.Shrink()
	a.byID.Shrink()
	var quiet []uint64
	for id, p := range a.byID.All() {
		if p.unsettled.Shrink(); p.unsettled.Len() > 0 && now-p.wroteAt > timing.QuietProducer {
			a.unsettled -= p.unsettled.Len()
			p.unsettled.Reset()
			quiet = append(quiet, id)
		}
	}
	for _, id := range quiet {
		a.removeIfIdle(id, a.byID.Get(id))
	}
}
