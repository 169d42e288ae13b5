package dedup

import "github.com/harborline/tideline/internal/protocol/record"

// A Reply says who is told an attempt's outcome. It is plain data, so that a pending
// write needs no closure. The zero Reply tells nobody.
type Reply struct {
	To Caller
	// The rest means nothing here, and is given back to To.
	Request uint64
	Shard   record.ShardID
	Events  uint32
}

// A Caller takes the outcomes of its attempts.
type Caller interface{ Answer(Reply, Outcome) }

// Call returns a Reply that calls done.
func Call(done func(Outcome)) Reply { return Reply{To: callback(done)} }

type callback func(Outcome)

func (done callback) Answer(_ Reply, o Outcome) { done(o) }

// Send tells the outcome.
func (r Reply) Send(o Outcome) {
	if r.To != nil {
		r.To.Answer(r, o)
	}
}
