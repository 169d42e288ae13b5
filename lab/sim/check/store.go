package check

import (
	"hash/crc32"
	"maps"
	"time"
)

// store checks what P2 rests on: all nodes apply one and the same Raft log. A fork is
// caught at its first entry, which may be seconds before it harms a record, if it ever does.
type store struct {
	*ledger
	entries map[uint64]storeEntry
}

type storeEntry struct {
	term uint64
	// sum is the checksum of the data, if applied is set. A map shows only the term.
	sum     uint32
	applied bool
	seen    time.Duration // When a node first had it.
}

// StoreApplied notes that some node has applied an entry of the epoch store's Raft log.
func (c *Checker) StoreApplied(index, term uint64, data []byte) {
	if c.Waived() {
		return
	}
	known, sum := c.store.committed(index, term), crc32.ChecksumIEEE(data)
	if known.applied && known.sum != sum {
		c.ledger.failf("P2", "entry %d of the epoch store was committed twice in term %d, with different contents", index, term)
	}
	known.sum, known.applied = sum, true
	c.store.entries[index] = known
}

// StorePublished notes that some node has taken up a map, which may have come from
// a snapshot or a peer instead of from its own log.
func (c *Checker) StorePublished(version, term uint64) {
	if !c.Waived() {
		c.store.committed(version, term)
	}
}

func (c *store) committed(index, term uint64) storeEntry {
	known, ok := c.entries[index]
	if !ok {
		known = storeEntry{term: term, seen: c.Now()}
		c.entries[index] = known
	}
	if known.term != term {
		c.failf("P2", "entry %d of the epoch store was committed in term %d, and again in term %d", index, known.term, term)
	}
	return known
}

func (c *store) forget(cutoff time.Duration) {
	maps.DeleteFunc(c.entries, func(_ uint64, e storeEntry) bool { return e.seen < cutoff })
}
