package dedup

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A write is unsettled until its producer's floor has passed it, and must be remembered for as long.
// A few long pipelines can have more than the table of producers holds. If their answers were then
// lost, the retries would end as unknown. So the writer makes them wait instead.

// shortPipeline is how many unsettled writes a producer may always have.
const shortPipeline = 64

// unsettled is a writer's account of the producers that are further than that above their floors.
type unsettled struct {
	byProducer map[uint64]*pipeline
	held       fairshare.Shares[uint64]
}

type pipeline struct {
	sequences []uint64
	wroteAt   time.Duration
}

// HasRoom reports whether a new write may be numbered now. The first that a session
// waits for always may, so that a floor which is held back elsewhere only slows the producer.
func (w *Writer) HasRoom(a Attempt) bool {
	u := &w.unsettled
	u.settle(a.Origin)
	// The table is cut to three quarters when it overflows, and half of that is kept for newest writes.
	room := w.Entries * 3 / 8
	return a.After == 0 || a.Sequence-a.Floor < shortPipeline || u.byProducer[a.Producer] == nil || u.held.Fits(a.Producer, 1, room)
}

func (u *unsettled) settle(o record.Origin) {
	if p := u.byProducer[o.Producer]; p != nil {
		settled, _ := slices.BinarySearch(p.sequences, o.Floor)
		p.sequences = p.sequences[settled:]
		if u.held.Add(o.Producer, -settled); len(p.sequences) == 0 {
			delete(u.byProducer, o.Producer)
		}
	}
}

// add counts a write that has been numbered, unless a crowd of producers has filled the account.
func (u *unsettled) add(o record.Origin, c *Config) {
	if o.Sequence-o.Floor < shortPipeline || u.held.Total() >= c.Entries {
		return
	}
	p := u.byProducer[o.Producer]
	if p == nil {
		if u.byProducer == nil {
			u.byProducer = map[uint64]*pipeline{}
		}
		p = new(pipeline)
		u.byProducer[o.Producer] = p
	}
	p.sequences, p.wroteAt = append(p.sequences, o.Sequence), c.Now()
	u.held.Add(o.Producer, 1)
}

// ForgetQuiet lets go of the producers that have stopped writing, whose floors will never rise.
func (w *Writer) ForgetQuiet(now time.Duration) {
	u := &w.unsettled
	for id, p := range u.byProducer {
		if now-p.wroteAt > timing.QuietProducer {
			u.held.Add(id, -len(p.sequences))
			delete(u.byProducer, id)
		}
	}
}
