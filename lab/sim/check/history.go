package check

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// ageError is how much younger than it is a record may seem to a disk that got it
// by repair: the age that a peer states doesn't count the page's time on its way.
const ageError = time.Second

// copies is how many disks keep a record.
const copies = 3

// history checks L3, that no record goes early. The horizon passes a record only
// once it is older than the retention, or once the records that are at least as new have filled
// the limit on retained bytes of a home of its shard. Only records of that node's homes count, and
// each once. No disk drops a record before that, unless its node is no home and near its own limit, and three homes hold it.
type history struct {
	*ledger
	// stored has all that each disk has synced, if there is a limit on retained bytes.
	stored map[uint64][]*storedRun
	// spells has the shards that each disk's node has kept, in order of time.
	spells map[uint64][]spell
}

// A spell is a time in which a node kept the same shards, by its own map.
type spell struct {
	began time.Duration
	kept  []bool
}

// Keeps notes which shards the node with this disk keeps from now on.
func (c *Checker) Keeps(serial uint64, kept []bool) {
	h := c.history
	if spells := h.spells[serial]; len(spells) == 0 || !slices.Equal(spells[len(spells)-1].kept, kept) {
		h.spells[serial] = append(spells, spell{h.Now(), kept})
	}
}

type storedRun struct {
	serial uint64
	shard  record.ShardID
	// bytes leaves out the records that a later run has stored on the same disk again.
	bytes  uint64
	synced time.Duration
	// written is when its newest record was. That is before synced only for a backfill.
	written time.Duration
}

// Stored notes that a run takes room on the disk with this serial number. A backfilled
// run counts as being as old as its records, whatever age the protocol gave it.
func (c *Checker) Stored(serial uint64, run record.Run, backfilled bool) {
	h := c.history
	if h.waived || h.MaxBytes == 0 {
		return
	}
	stored := &storedRun{serial: serial, shard: run.Shard, synced: h.Now()}
	for i, r := range run.Records {
		stored.bytes += uint64(len(r))
		e := h.numbered[position{run.Shard, run.Epoch, run.First + record.Offset(i)}]
		if e == nil {
			continue // Forgotten, and so older than any record that is retained.
		}
		if before := slices.IndexFunc(e.stored, func(s *storedRun) bool { return s.serial == serial }); before >= 0 {
			e.stored[before].bytes -= uint64(len(r))
			e.stored = slices.Delete(e.stored, before, before+1)
		}
		e.stored = append(e.stored, stored)
		if backfilled {
			stored.written = max(stored.written, e.appended+ageError)
		} else {
			e.appended, stored.written = h.Now(), h.Now()
		}
	}
	h.stored[serial] = append(h.stored[serial], stored)
}

// Evicted notes that a map lets the disks give up a shard's records below an offset, since they are archived.
func (c *Checker) Evicted(shard record.ShardID, below record.Offset) {
	s := &c.history.shards[shard]
	s.evicted = max(s.evicted, below)
}

// Dropped checks a run that the disk with this serial number has deleted. atHomes has,
// for each home on another machine, the offsets of the run's epoch that it holds now.
// It is empty if the disk has had no cause to release records.
func (c *Checker) Dropped(serial uint64, run record.Run, atHomes []record.Ranges) {
	h := c.history
	if h.waived {
		return
	}
	horizon := max(h.shards[run.Shard].horizon, h.shards[run.Shard].evicted)
	spells := h.spells[serial]
	kept := len(spells) == 0 || spells[len(spells)-1].kept[run.Shard]
	for _, e := range h.between(run.Shard, max(run.First, horizon), min(run.End(), h.next(run.Shard))) {
		holders := 0
		for _, held := range atHomes {
			if held.Has(e.Offset) {
				holders++
			}
		}
		if e.Epoch == run.Epoch && (kept || holders < copies) {
			h.failf("L3", "a disk dropped %v, which %d other homes hold, and the horizon is only at %d", e, holders, horizon)
		}
	}
}

func (c *history) trimmed(shard record.ShardID, horizon record.Offset) {
	s := &c.shards[shard]
	if horizon <= s.horizon {
		return
	}
	c.commit(shard, horizon)
	var youngest *entry // Of those that are within the retention.
	for _, e := range c.between(shard, s.horizon, horizon) {
		e.trimmed = c.Now()
		if retention, hasQuota := c.retentionOf(e); !hasQuota && c.Now()-e.safe < retention {
			youngest = e
		}
	}
	s.horizon = horizon
	if youngest == nil {
		return
	}
	age := c.Now() - youngest.safe
	if c.MaxBytes == 0 {
		c.failf("L3", "%v was trimmed at the age of %v, and the retention is %v", youngest, age, c.Retention)
	}
	if most := c.mostKeptSince(shard, youngest.proposed); most <= c.MaxBytes {
		c.failf("L3", "%v was trimmed at the age of %v, though no home has over %d bytes that are as new, and the limit is %d",
			youngest, age, most, c.MaxBytes)
	}
}

// mostKeptSince returns the most bytes of history written since a time that a home of the shard has had.
func (c *history) mostKeptSince(shard record.ShardID, since time.Duration) (most uint64) {
	for serial, spells := range c.spells {
		for i, s := range spells {
			if over := i+1 < len(spells) && spells[i+1].began < since; !over && s.kept[shard] {
				most = max(most, bytesSince(c.stored[serial], s.kept, since))
			}
		}
	}
	return most
}

// bytesSince returns the size of the kept shards' runs that were written since a time. Repair dates a
// page by the record that follows it, so each shard may have one page of older records that passes for new.
func bytesSince(runs []*storedRun, kept []bool, since time.Duration) (bytes uint64) {
	misdated := make([]uint64, len(kept))
	for _, run := range runs {
		switch {
		case !kept[run.shard]:
		case run.written >= since:
			bytes += run.bytes
		case run.synced >= since:
			misdated[run.shard] = max(misdated[run.shard], run.bytes)
		}
	}
	for _, page := range misdated {
		bytes += page
	}
	return bytes
}
