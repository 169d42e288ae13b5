package flat

import "github.com/harborline/tideline/internal/prefetch"

// This file asks for the memory that encoding an answer is about to need. See package prefetch.

// prefetchedEntries bounds what is asked for of one delivery.
const prefetchedEntries = 16

// Prefetch implements prefetch.Target.
func (a *Ack) Prefetch(*prefetch.Queue) { prefetch.Value(a) }

// Prefetch implements prefetch.Target.
func (d *Delivery) Prefetch(q *prefetch.Queue) { prefetch.Visit(q, d, (*Delivery).prefetchList, 0) }

func (d *Delivery) firstEntries() []*Entry { return d.Entries[:min(len(d.Entries), prefetchedEntries)] }

func (d *Delivery) prefetchList(q *prefetch.Queue, _ uint64) {
	prefetch.Slice(d.firstEntries())
	prefetch.Later(q, d, (*Delivery).prefetchEntries, 0)
}

func (d *Delivery) prefetchEntries(q *prefetch.Queue, _ uint64) {
	for _, e := range d.firstEntries() {
		prefetch.Visit(q, e, func(e *Entry, _ *prefetch.Queue, _ uint64) { prefetch.Slice(e.Record) }, 0)
	}
}
