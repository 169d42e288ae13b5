package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// oneReturn is how close together the shards that a node gets back must come to count
// as one return. Clients learn of a move only with the shard's next write.
const oneReturn = time.Second

// A term is one epoch of a shard, as the acknowledgements show it.
type term struct {
	epoch, writer uint64
	firstAck      time.Duration
}

// terms lists each shard's terms by rising epoch. An epoch in which nothing was
// acknowledged is missing.
type terms map[uint32][]term

func (t terms) addAck(r *history.Record) {
	known := t[r.Shard]
	// Nearly every acknowledgement is of the latest epoch.
	next := len(known)
	for next > 0 && known[next-1].epoch > r.Epoch {
		next--
	}
	if next > 0 && known[next-1].epoch == r.Epoch {
		known[next-1].firstAck = min(known[next-1].firstAck, r.Got)
		return
	}
	t[r.Shard] = slices.Insert(known, next, term{r.Epoch, r.Node, r.Got})
}

// A move is a shard's change of writer.
type move struct {
	at       time.Duration
	from, to uint64
	shard    uint32
}

// moves returns the changes of writer in all shards, the earliest first.
func (t terms) moves() (moves []move) {
	for shard, known := range t {
		for i := 1; i < len(known); i++ {
			if known[i].writer != known[i-1].writer {
				moves = append(moves, move{known[i].firstAck, known[i-1].writer, known[i].writer, shard})
			}
		}
	}
	slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.at, b.at) })
	return moves
}

// countMoves says how many shards a node lost and gained between two times, and
// how many times it began to gain shards after it had lost some.
func countMoves(moves []move, node uint64, from, to time.Duration) (lost, gained, returns int) {
	lostSinceGain, lastReturn := false, -history.Never
	for _, m := range moves {
		if m.at < from || m.at >= to {
			continue
		}
		switch node {
		case m.from:
			lost++
			lostSinceGain = true
		case m.to:
			gained++
			if lostSinceGain && m.at-lastReturn >= oneReturn {
				returns, lastReturn = returns+1, m.at
			}
			lostSinceGain = false
		}
	}
	return lost, gained, returns
}

// writers returns the NodeID and the address of each node, by index. Writers that the
// bench was never told of, as when an operator added one, follow without an address.
func (c *Collector) writers() (ids []uint64, addrs []string) {
	for _, addr := range c.members {
		ids, addrs = append(ids, history.NodeID(addr)), append(addrs, addr)
	}
	for i := range c.series.seconds {
		for id := range c.series.seconds[i].byWriter {
			if !slices.Contains(ids, id) {
				ids, addrs = append(ids, id), append(addrs, "")
			}
		}
	}
	return ids, addrs
}

// busiestAgainstMean compares the nodes' counts of calm appends. A node that wrote
// nothing still counts in the mean.
func (c *Collector) busiestAgainstMean() float64 {
	busiest, total := 0, 0
	for _, acked := range c.calmByWriter {
		busiest, total = max(busiest, acked), total+acked
	}
	nodes := max(len(c.calmByWriter), c.nodesAt(c.end))
	return ratio(float64(busiest*nodes), float64(total))
}
