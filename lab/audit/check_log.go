package main

import (
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

// deadlineSlack is how long after its deadline a busy client may take to fail a call.
const deadlineSlack = 5 * time.Second

// content is what a client sent of an entry: all but what the cluster assigns.
func content(e entry) entry {
	e.Shard, e.Epoch, e.Offset, e.standing = 0, 0, 0, standing{}
	if e.Type == client.Registered {
		e.Incarnation = 0
	}
	return e
}

// attributeFacts finds the write behind each fact.
func (c *checker) attributeFacts() {
	writes := map[entry]*op{}
	for o := range c.each(kindWrite, kindSetTimer) {
		for _, e := range o.Entries {
			writes[content(e)] = o
		}
	}
	stored := map[entry]*fact{}
	for _, f := range c.facts {
		if f.Type == client.Expired || f.flip {
			continue
		}
		sent := content(f.entry)
		if f.write = writes[sent]; f.write == nil {
			c.breach("P1d", "nobody sent %+v", f.entry)
		} else if f.write.Refused {
			c.breach("P1d", "%+v was refused at %v: %s", f.entry, f.write.Got, f.write.Error)
		}
		keyLost := f.write != nil && f.write.Key != "" && c.lossDuring(f.write)
		mayFireAgain := f.write != nil && f.write.Kind == kindSetTimer && len(c.losses) > 0
		if twin := stored[sent]; twin != nil && !keyLost && !mayFireAgain {
			c.breach("P1b", "stored twice: %+v and %+v", twin.entry, f.entry)
		}
		stored[sent] = f
	}
}

func (c *checker) checkOrder() {
	for _, facts := range c.shards {
		lastPipelined := map[string]*fact{}
		for i, f := range facts {
			if i > 0 && f.Epoch < facts[i-1].Epoch {
				c.breach("P2a", "%+v follows %+v", f.entry, facts[i-1].entry)
			}
			if f.sent() > f.known {
				c.breach("P1e", "%+v was sent at %v, but the shard was past it at %v", f.entry, f.sent(), f.known)
			}
			if f.write == nil {
				continue
			}
			c.checkBatch(f)
			if f.write.Pipelined && f.write.ok() {
				if last := lastPipelined[f.Name]; last != nil && last.sent() > f.sent() {
					c.breach("D1", "%+v overtook %+v", last.entry, f.entry)
				}
				lastPipelined[f.Name] = f
			}
		}
	}
}

// checkBatch wants each neighbour in a batch to be a neighbour in the log.
func (c *checker) checkBatch(f *fact) {
	batch := f.write.Entries
	at := slices.IndexFunc(batch, func(e entry) bool { return e.ID == f.ID })
	for i, e := range batch {
		if other := c.facts[position{f.Shard, f.Offset + uint64(i-at)}]; other == nil || other.ID != e.ID {
			c.breach("D2", "%+v is stored without %s, of the same batch", f.entry, e.ID)
		}
	}
}

func (c *checker) checkWrites() {
	outages := slices.Collect(c.each(kindOutage))
	writers := map[position]string{}
	for o := range c.each(kindWrite, kindRenew) {
		if o.Kind == kindWrite {
			c.noteWorst("the longest wait of a write", o.Got-o.Sent)
		}
		// A holder may note a successful renewal long after it.
		if (o.Kind == kindWrite || !o.ok()) && o.Got-o.Sent > callTimeout+deadlineSlack {
			c.breach("P4e", "a %s that was sent at %v ended at %v", o.Kind, o.Sent, o.Got)
		}
		if !o.ok() {
			continue
		}
		e := o.Entries[0]
		for _, outage := range outages {
			if outage.Sent < o.Sent && o.Got < outage.Got {
				c.breach("P4d", "a %s of %+v succeeded from %v to %v, with no quorum", o.Kind, e, o.Sent, o.Got)
			}
		}
		if o.Writer != "" {
			epoch := position{e.Shard, e.Epoch}
			if w, ok := writers[epoch]; ok && w != o.Writer {
				c.breach("P2b", "epoch %d of shard %d was written by %s and %s", e.Epoch, e.Shard, w, o.Writer)
			}
			writers[epoch] = o.Writer
		}
	}
	c.checkConditions()
}

func (c *checker) checkConditions() {
	ledgers := map[string][]*fact{}
	for _, facts := range c.shards {
		for _, f := range facts {
			if f.write == nil || f.write.IfNext == nil {
				continue
			}
			before := ledgers[f.Name]
			ledgers[f.Name] = append(before, f)
			if f.ID != f.write.Entries[0].ID {
				continue
			}
			var next uint64
			if n := len(before); n > 0 && (*f.write.IfNext > 0 || !c.mayBeTrimmed(before[n-1], f.known)) {
				next = before[n-1].Offset + 1
			}
			if next != *f.write.IfNext {
				c.breach("D3", "%+v had to follow offset %d, and follows %d", f.entry, int64(*f.write.IfNext)-1, int64(next)-1)
			}
		}
	}
	for o := range c.each(kindWrite) {
		if o.IfNext == nil || !o.failedWith(client.ErrConflict) {
			continue
		}
		facts := ledgers[o.Entries[0].Name]
		i := below(facts, *o.IfNext)
		rival := i < len(facts) && facts[i].sent() < o.Got
		if !rival && (i == 0 || !c.mayBeTrimmed(facts[i-1], o.Got)) {
			c.breach("D3", "%+v met a conflict at %v, with no rival", o.Entries[0], o.Got)
		}
	}
}

func (c *checker) mayBeTrimmed(f *fact, at time.Duration) bool { return at-f.sent() >= c.retention }
